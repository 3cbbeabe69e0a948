"""Plots the heat content of the members in results/, and writes heat-content.png."""

import json
from pathlib import Path

import matplotlib.pyplot as plt
import xarray

members = [xarray.open_dataset(path) for path in sorted(Path("results").glob("study-???.nc"))]
heat = xarray.concat([member.ocean_heat_content for member in members], "member")
heat = heat.convert_calendar("standard")  # From the model's 365-day calendar.
anomaly = heat - heat.mean("member")

figure, (upper, lower) = plt.subplots(2, sharex=True, figsize=(8, 6), layout="constrained")
for index, member in enumerate(members):
    diffusivity = json.loads(member.attrs["job"])["model"]["vertical_diffusivity_m2_s"]
    style = {"label": f"{diffusivity:.0e} m²/s"} if index < 5 else {"linestyle": ":"}
    heat[index].plot(ax=upper, color=f"C{index % 5}", **style)
    anomaly[index].plot(ax=lower, color=f"C{index % 5}", **style)
upper.legend(title="Vertical diffusivity")
upper.set(title="Monthly-mean heat content, 0 to 750 m", xlabel="", ylabel="J")
lower.set(title="Difference from the ensemble mean", xlabel="", ylabel="J")
figure.savefig("heat-content.png")
