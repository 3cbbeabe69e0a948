"""A random ocean in the layout of a reanalysis: packed values, in one file per month."""

from pathlib import Path
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray

Array = NDArray[np.float64]

MONTHS = np.datetime64("2020-12") + np.arange(38)  # They cover 2021 to 2023.
WIDTH_DEGREES = 18
DEPTH_M = 3000
UNITS_AND_RESOLUTIONS = {
    "thetao": ("degC", 1e-3),
    "uo": ("m/s", 1e-4),
    "vo": ("m/s", 1e-4),
    "hfds": ("W/m2", 0.1),
}


def draw_field(generator: np.random.Generator, size: int, max_wave_count: int) -> Array:
    """Returns a smooth field [size][size] with a root mean square near 1."""
    counts = generator.uniform(0, max_wave_count, (2, 16, 1))
    phases = generator.uniform(0, 1, (2, 16, 1))
    waves = np.sin(2 * np.pi * (counts * np.linspace(0, 1, size) + phases))
    return np.asarray(waves[0].T @ waves[1] / 2)


def compute_depths_m(level_count: int) -> Array:
    fractions = (np.arange(level_count) + 0.5) / level_count
    return np.asarray(DEPTH_M * (0.2 + 0.8 * fractions) * fractions)


def write_inputs(directory: Path, size: int, level_count: int, seed: int) -> dict[str, Any]:
    """Returns the table model.inputs, for a grid of size x size x level_count cells."""
    generator = np.random.default_rng(seed)
    depths_m = compute_depths_m(level_count)
    degrees = np.linspace(0, WIDTH_DEGREES, size)
    surface_axes = {
        "lat": ("lat", 25 + degrees, {"units": "degrees_north"}),
        "lon": ("lon", 140 + degrees, {"units": "degrees_east"}),
    }
    floor_m = np.clip(DEPTH_M * (0.8 + 0.5 * draw_field(generator, size, 2)), 0, DEPTH_M)
    floor = (("lat", "lon"), floor_m, {"units": "m", "positive": "down"})
    xarray.Dataset({"deptho": floor}, surface_axes).to_netcdf(directory / "floor.nc")

    column_m = depths_m[:, None, None]
    profile = np.where(column_m < floor_m, np.exp(-column_m / 800), np.nan)
    for month in MONTHS:
        fields = {
            "thetao": 3 + profile * (16 + draw_field(generator, size, 3)),
            "uo": 0.15 * profile * draw_field(generator, size, 8),
            "vo": 0.15 * profile * draw_field(generator, size, 8),
            "hfds": 60 * profile[0] * draw_field(generator, size, 2),
        }
        days = (np.array([month, month + 1], "datetime64[D]") - np.datetime64("2020")).astype(float)
        time = ("time", [days.mean()], {"units": "days since 2020-01-01", "bounds": "time_bounds"})
        depth = ("depth", depths_m, {"units": "m", "positive": "down"})
        dataset = xarray.Dataset(
            {"time_bounds": (("time", "nv"), [days])},
            {"time": time, "depth": depth, **surface_axes},
        )
        for name, values in fields.items():
            units, resolution = UNITS_AND_RESOLUTIONS[name]
            dimensions = ("time", *("depth", "lat", "lon")[-values.ndim :])
            encoding = {"dtype": "int16", "scale_factor": resolution, "_FillValue": -32767}
            dataset[name] = (dimensions, values[None], {"units": units}, encoding)
        dataset.to_netcdf(directory / f"ocean-{month}.nc")

    series = {"path": str(directory / "ocean-*.nc")}
    return {
        "bathymetry": {"path": str(directory / "floor.nc"), "variable": "deptho"},
        "initial_temperature": {"path": str(directory / "ocean-2021-01.nc"), "variable": "thetao"},
        "surface_temperature": {**series, "variable": "thetao"},
        "boundary_temperature": {**series, "variable": "thetao"},
        "surface_heat_flux": {**series, "variable": "hfds", "positive": "down"},
        "eastward_velocity": {**series, "variable": "uo", "allow_adjustment": True},
        "northward_velocity": {**series, "variable": "vo"},
    }
