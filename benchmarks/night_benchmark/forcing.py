"""Generates daily currents and hourly surface forcing, and imports them as a data set."""

import argparse
import math
import shutil
import time
from pathlib import Path
from typing import Any

from night_benchmark.client import Client, Document
from night_benchmark.jobs import format_table

START_DATE = "2019-01-01"
STEPS_PER_DAY = 144
CELL_SIZE_DEGREES = 0.05
DEPTH_M = 3000
MAX_FILE_VALUE_COUNT = 1 << 22
# By input: the prefix of its files, its variable and that variable's units.
FIELDS = {
    "initial_temperature": ("initial", "thetao", "degC"),
    "eastward_velocity": ("daily", "uo", "m/s"),
    "northward_velocity": ("daily", "vo", "m/s"),
    "surface_temperature": ("hourly", "sst", "degC"),
    "surface_heat_flux": ("hourly", "hfds", "W m-2"),
}


def compute_field(variable: str, day: Any, z: Any, y: Any, x: Any) -> Any:
    """Drifting eddies, seasons, weather and a diurnal cycle. The coordinates are from 0 to 1."""
    import numpy as np

    season = np.sin(2 * np.pi * day / 365)
    weather = np.sin(2 * np.pi * day / 5.3 + 3 * x) + np.sin(2 * np.pi * day / 8.9 + 2 * y)
    if variable == "thetao":
        return 4 + (14 - 4 * y) * np.exp(-5 * z) + 0 * (x + day)
    if variable == "sst":
        return 18 - 4 * y + 6 * season + weather
    if variable == "hfds":
        return 80 * season + 200 * np.sin(2 * np.pi * day) + 20 * weather

    def compute_stream_function(y: Any, x: Any) -> Any:
        eddies = np.sin(9 * x + 0.05 * day) * np.sin(9 * y)
        return 0.04 * np.sin(np.pi * x) * np.sin(np.pi * y) * (1 + eddies)

    y_offset, x_offset = (-1e-4, 0) if variable == "uo" else (0, 1e-4)
    difference = compute_stream_function(y + y_offset, x + x_offset) - compute_stream_function(y, x)
    return difference / 1e-4 * np.exp(-4 * z)


def write_file(path: Path, prefix: str, days: list[float], grid: list[int]) -> None:
    import netCDF4  # The other nights need only the standard library.
    import numpy as np

    nx, ny, nz = grid
    y, x = ((np.arange(count) + 0.5) / count for count in (ny, nx))
    z = (np.arange(nz) + 0.5) / nz
    z = 0.2 * z + 0.8 * z**3
    axes = {
        "time": (f"days since {START_DATE}", np.array(days)),
        "depth": ("m", DEPTH_M * z),
        "latitude": ("degrees_north", 25 + CELL_SIZE_DEGREES * ny * y),
        "longitude": ("degrees_east", -60 + CELL_SIZE_DEGREES * nx * x),
    }
    omitted_name = {"initial": "time", "hourly": "depth"}.get(prefix)
    axes = {name: axis for name, axis in axes.items() if name != omitted_name}
    attributes = {"time": {"calendar": "noleap"}, "depth": {"positive": "down"}}
    with netCDF4.Dataset(path, "w") as dataset:
        for name, (units, coordinates) in axes.items():
            dataset.createDimension(name, len(coordinates))
            dataset.createVariable(name, "f8", name)[:] = coordinates
            dataset[name].setncatts({"units": units} | attributes.get(name, {}))
        for field_prefix, name, units in FIELDS.values():
            if field_prefix == prefix:
                variable = dataset.createVariable(name, "f4", tuple(axes))
                variable.setncatts({"units": units, "cell_methods": "time: point"})
                variable[:] = compute_field(name, *np.ix_(np.array(days), z, y, x)).reshape(
                    variable.shape
                )


def write_files(directory: Path, day_count: int, grid: list[int]) -> None:
    directory.mkdir(exist_ok=True)
    column_count = grid[0] * grid[1]
    for prefix, days, record_value_count in (
        ("initial", [0.0], 1),
        ("daily", [index + 0.5 for index in range(day_count)], column_count * grid[2]),
        ("hourly", [index / 24 for index in range(24 * day_count + 1)], column_count),
    ):
        count = max(1, MAX_FILE_VALUE_COUNT // record_value_count)
        for index in range(0, len(days), count):
            path = directory / f"{prefix}-{index:06}.nc"
            write_file(path, prefix, days[index : index + count], grid)


def make_file_inputs(is_steady: bool) -> dict[str, Document]:
    inputs: dict[str, Document] = {}
    for name, (prefix, variable, _) in FIELDS.items():
        inputs[name] = {"path": f"forcing/{prefix}-*.nc", "variable": variable}
        if is_steady and prefix != "initial":
            inputs[name]["time_index"] = 0
    inputs["eastward_velocity"]["max_adjustment"] = 1
    inputs["surface_heat_flux"] |= {"positive": "down", "convention": "instants"}
    return inputs


def get_data_set_name(options: argparse.Namespace) -> str:
    return f"night-{'x'.join(map(str, options.grid))}-{options.steps}"


def make_forcing_keys(options: argparse.Namespace) -> Document:
    """Returns keys of a job's [model] table."""
    inputs: Document = {"data_set": get_data_set_name(options)}
    if options.forcing == "steady":
        inputs = make_file_inputs(is_steady=True)
    return {"start_date": START_DATE, "inputs": inputs}


def prepare_forcing(options: argparse.Namespace, client: Client, directory: Path) -> Document:
    """Returns the figures of the import, if there is one. It precedes the night."""
    if options.forcing == "steady":
        write_files(directory / "forcing", 1, options.grid)
    if options.forcing != "daily":
        return {}
    day_count = max(2, math.ceil(options.steps / STEPS_PER_DAY))
    write_files(directory / "forcing", day_count, options.grid)
    path = directory / "forcing.toml"
    path.write_text(f"[model.inputs]\n{format_table(make_file_inputs(is_steady=False), [])}")
    start_time_s = time.monotonic()
    (status,) = client.call("input", "import", path, "--name", get_data_set_name(options))
    duration_s = time.monotonic() - start_time_s
    shutil.rmtree(directory / "forcing")
    sizes = {key: status[key] for key in ("blob_count", "size_bytes")}
    return {"forcing": {"day_count": day_count, "import_duration_s": duration_s} | sizes}


def format_forcing(report: Document) -> str:
    forcing = report["forcing"]
    text = (
        f"forcing      {forcing['day_count']} days in {forcing['blob_count']} blobs with"
        f" {forcing['size_bytes'] / 1e6:.0f} MB, imported in {forcing['import_duration_s']:.1f} s"
    )
    if parts := report.get("input_parts"):
        text += (
            f"; the nodes fetched {parts['fetched_bytes'] / 1e6:.0f} MB,"
            f" and solves waited for {parts['wait_count']} parts"
        )
    return text
