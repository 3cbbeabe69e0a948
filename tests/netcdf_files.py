"""Input files for tests, and serial solves that read them."""

import re

import numpy as np
import xarray
from harness import Client, format_toml

AXIS_ATTRIBUTES = {
    "depth": {"units": "m", "positive": "down"},
    "lat": {"units": "degrees_north"},
    "lon": {"units": "degrees_east"},
}


def make_dataset(values, depth=(5.0,), lat=(40.0, 41.0), lon=(10.0, 11.0)):
    """Broadcasts `values` to thetao(depth, lat, lon), with time first if they have four axes."""
    axes = {"depth": depth, "lat": lat, "lon": lon}
    values = np.asarray(values, float) + np.zeros([len(axis) for axis in axes.values()])
    return xarray.Dataset(
        {"thetao": (("time", *axes)[-values.ndim :], values, {"units": "degC"})},
        {name: (name, np.array(axis), AXIS_ATTRIBUTES[name]) for name, axis in axes.items()},
    )


def make_input(variable="thetao", **keys):
    return {"path": "input.nc", "variable": variable} | keys


def solve_job(directory, model, *options, exit_code=0, **keys):
    """Returns the result, or None if the job is refused, and the warnings and errors."""
    job_path, result_path = directory / "job.toml", directory / "result.nc"
    job_path.write_text(format_toml({"steps": 1, "slices": 1, "model": model} | keys))
    process = Client().run(
        "serial", job_path, "--output", result_path, *options, exit_code=exit_code
    )
    # A solve that takes over 2 s also prints progress bars.
    messages = re.sub(r"(?m)^\w+ \[[#.]+\] \d+/\d+\n", "", process.stderr)
    return (None if exit_code else xarray.load_dataset(result_path)), messages


def read_initial_state(directory, dataset, input_keys=None, exit_code=0, **model):
    dataset.to_netcdf(directory / "input.nc")
    inputs = {"initial_temperature": make_input(**(input_keys or {}))}
    if "deptho" in dataset:
        inputs["bathymetry"] = make_input("deptho")
    model = {"dt_s": 1, "inputs": inputs} | model
    return solve_job(directory, model, "--step", 0, exit_code=exit_code)
