"""Input files for tests, and solves that read them."""

import re

import numpy as np
import parareal
import pytest
import xarray

from support.harness import BINARY_DIRECTORY, Client, format_toml
from support.input_advice import select_choices

AXIS_ATTRIBUTES = {
    "depth": {"units": "m", "positive": "down"},
    "lat": {"units": "degrees_north"},
    "lon": {"units": "degrees_east"},
}
# One 10 m level without exchange, in daily steps. 2020 is a leap year in the files.
STILL_LAYER = {
    "dt_s": 86400,
    "start_date": "2019-01-01",
    "restoring_time_days": 1e12,
    "peak_current_m_s": 0,
    "horizontal_diffusivity_m2_s": 0,
    "region": {"levels_m": [5]},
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
    return (None if process.returncode else xarray.load_dataset(result_path)), messages


def read_initial_state(directory, dataset, input_keys=None, exit_code=0, **model):
    dataset.to_netcdf(directory / "input.nc")
    inputs = {"initial_temperature": make_input(**(input_keys or {}))}
    if "deptho" in dataset:
        inputs["bathymetry"] = make_input("deptho")
    model = {"dt_s": 1, "inputs": inputs} | model
    return solve_job(directory, model, "--step", 0, exit_code=exit_code)


def make_records(stamps, values, bounds=None, **attributes):
    """thetao with one value for each ISO date. `bounds` holds the starts and the ends."""

    def encode_dates(dates):
        return (np.array(dates, "datetime64[s]") - np.datetime64("2019-01-01")).astype(float) / 3600

    dataset = make_dataset(np.reshape(values, (-1, 1, 1, 1)))
    dataset["time"] = ("time", encode_dates(stamps), {"units": "hours since 2019-01-01"})
    dataset.thetao.attrs |= attributes
    if bounds is not None:
        dataset["limits"] = (("time", "nv"), encode_dates(bounds).T)
        dataset.time.attrs["bounds"] = "limits"
    return dataset


class CommandSolver:
    """Solves STILL_LAYER with the files in `directory`, by `parareal serial`."""

    def __init__(self, directory):
        self.directory = directory

    def write_input(self, dataset, name="input.nc", **keys):
        dataset.to_netcdf(self.directory / name)
        return make_input(path=name, **keys)

    def compute_surface(self, inputs, steps=1, **model):
        """Returns the last temperatures [y][x]."""
        result, _ = solve_job(self.directory, STILL_LAYER | model | {"inputs": inputs}, steps=steps)
        return result.temperature.values[-1, 0]

    def read_refusal(self, inputs, steps=1, **model):
        model = STILL_LAYER | model | {"inputs": inputs}
        return solve_job(self.directory, model, steps=steps, exit_code=2)[1]

    def read_forcing(self, date, **keys):
        """Returns surface_temperature at `date`, to which one step restores the layer."""
        inputs = {"surface_temperature": make_input(**keys)}
        surface = self.compute_surface(inputs, start_date=date, restoring_time_days=1.0000001)
        return round(surface[0, 0], 3)

    def read_advised_forcing(self, date, advised_keys, **keys):
        """Also checks that the job without `advised_keys` gets a refusal that offers them."""
        if advised_keys:
            refusal = self.read_refusal(
                {"surface_temperature": make_input(**keys)}, start_date=date
            )
            select_choices(refusal, **advised_keys)
        return self.read_forcing(date, **keys, **advised_keys)


class PythonSolver(CommandSolver):
    """The same on a cluster, through the Python client."""

    def __init__(self, directory, cluster):
        super().__init__(directory)
        self.client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")

    def submit_job(self, inputs, steps, model):
        inputs = {
            name: keys | {"path": self.directory / keys["path"]} for name, keys in inputs.items()
        }
        model = STILL_LAYER | model | {"inputs": inputs}
        return self.client.submit_job({"steps": steps, "slices": 1, "model": model})

    def compute_surface(self, inputs, steps=1, **model):
        run = self.submit_job(inputs, steps, model)
        run.wait_until_complete()
        with run.open_dataset(self.directory / f"{run.run_id}.result") as result:
            return result.temperature.values[-1, 0]

    def read_refusal(self, inputs, steps=1, **model):
        with pytest.raises(parareal.RefusedError) as refusal:
            self.submit_job(inputs, steps, model)
        return str(refusal.value)


def write_basin(solver, values=10, **axes):
    """The inputs of a layer that only further inputs change."""
    keys = solver.write_input(make_dataset(values, **axes), "initial.nc")
    return {"initial_temperature": keys, "surface_temperature": keys}


def read_flux(solver, inputs, date="2019-01-01"):
    surface = solver.compute_surface(inputs, start_date=date, dt_s=4100)
    return np.round((surface[0] - 10) * 1e4, 3)


def read_advised_flux(solver, inputs, date="2019-01-01", **advised_keys):
    select_choices(solver.read_refusal(inputs, start_date=date), **advised_keys)
    return read_flux(
        solver, inputs | {"surface_heat_flux": inputs["surface_heat_flux"] | advised_keys}, date
    )[0]


def write_flux(solver, dataset, **keys):
    return write_basin(solver) | {"surface_heat_flux": solver.write_input(dataset, **keys)}


def write_daily_forcing(
    solver: CommandSolver,
    name: str,
    is_water: np.ndarray,
    records: np.ndarray,
    latitude: float,
    **keys: object,
) -> dict[str, object]:
    """Returns a basin with daily `records` [time][y][x], which have land_value or 0 on land."""
    axes = {"lat": latitude + np.arange(len(is_water)), "lon": 10.0 + np.arange(is_water.shape[1])}
    dataset = make_dataset(np.where(is_water, records, keys.get("land_value", 0))[:, None], **axes)
    dataset["time"] = ("time", np.arange(len(records)), {"units": "days since 2019-1-1"})
    keys = {"convention": "instants", "allow_missing": True} | keys
    if name == "surface_heat_flux":
        keys |= {"units": "W/m2", "positive": "down"}
    basin = write_basin(solver, np.where(is_water, 10, np.nan), **axes)
    return basin | {name: solver.write_input(dataset, **keys)}


def read_first_record(solver: CommandSolver, inputs: dict[str, object]) -> np.ndarray:
    """Returns the first record of write_daily_forcing as the model applies it."""
    if "surface_heat_flux" not in inputs:
        return solver.compute_surface(inputs, restoring_time_days=1.0000001)
    return (solver.compute_surface(inputs, dt_s=4100) - 10) * 1e4
