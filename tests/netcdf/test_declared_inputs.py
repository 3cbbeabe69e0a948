"""No date, depth, packing or key that a file or a job declares is dropped."""

from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from parareal._arrays import store_input_arrays
from support.harness import write_job
from support.input_advice import parse_advice, select_choices
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
    solve_job,
    write_basin,
    write_flux,
)

DAILY = {"convention": "daily-means"}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def add_unnamed_scalar(dataset, name, value, **attributes):
    """As ncwa leaves it: no attribute `coordinates` names the variable."""
    return dataset.assign({name: ((), value, attributes)})


def make_series(values, times, name="time", **attributes):
    dataset = make_dataset(np.reshape(values, (-1, 1, 1, 1))).rename(time=name)
    return dataset.assign_coords({name: (name, times, attributes)})


def test_unnamed_scalar_time_dates_the_initial_state(tmp_path):
    dataset = add_unnamed_scalar(make_dataset(10), "time", 196.0, units="days since 2021-01-01")
    select_choices(
        read_initial_state(tmp_path, dataset, exit_code=2)[1], start_date="2021-07-16 00:00:00"
    )
    result, _ = read_initial_state(tmp_path, dataset, DAILY)
    assert str(result.time.values[0]) == "2021-07-16 12:00:00"


def test_time_key_of_an_undated_initial_state_needs_a_start_date(tmp_path):
    assert "start_date" in read_initial_state(tmp_path, make_dataset(10), DAILY, exit_code=2)[1]


def test_first_step_with_a_dated_initial_state_needs_a_start_date(tmp_path):
    make_records(["2019-07-16"], [10]).to_netcdf(tmp_path / "input.nc")
    model = {"dt_s": 600, "inputs": {"initial_temperature": make_input(**DAILY)}}
    message = solve_job(tmp_path, model, exit_code=2, first_step=5)[1]
    select_choices(message, start_date="2019-07-16 12:00:00")
    result, _ = solve_job(tmp_path, model | {"start_date": "2019-07-16"}, first_step=5)
    assert str(result.time.values[0]) == "2019-07-16 01:00:00"


def test_unnamed_scalar_depth_is_no_surface(solver):
    dataset = make_dataset(4).isel(depth=0, drop=True)
    dataset.thetao.attrs["cell_methods"] = "depth: mean"
    dataset = add_unnamed_scalar(dataset, "depth", 1000.0, units="m", positive="down")
    inputs = {"surface_temperature": solver.write_input(dataset)}
    assert "covers the surface" in solver.read_refusal(inputs)


@pytest.mark.parametrize("name", ["surface_temperature", "boundary_temperature"])
def test_first_level_at_100_m_is_no_surface(solver, name):
    deep_levels = solver.write_input(make_dataset(16, depth=[100.0, 500, 1000]))
    message = solver.read_refusal(write_basin(solver) | {name: deep_levels})
    assert "covers the surface" in message or "covers depth 70" in message


def test_modulo_does_not_locate_a_mean(solver):
    attributes = {"units": "days since 1900-01-01", "calendar": "noleap", "modulo": " "}
    solver.write_input(make_series([5, 15, 25, 15], [0, 90, 181, 273], **attributes))
    forcing = solver.read_advised_forcing("2021-08-16 12:00:00", {"time_stamp": "start"})
    assert forcing == pytest.approx(25, abs=0.1)


def test_lead_months_are_no_calendar_months(solver):
    dataset = make_series(np.arange(1, 13), np.arange(1, 13), "leadtime", units="months")
    assert "lead time" in solver.read_refusal({"surface_temperature": solver.write_input(dataset)})


def test_stamps_outside_stale_bounds_need_a_key(solver):
    days = np.datetime64("2019-01-01T00") + 24 * np.arange(10)
    solver.write_input(make_records(days + 33, np.arange(2, 12), [days, days + 24]))
    assert solver.read_advised_forcing("2019-01-05 12:00:00", DAILY) == 5


@pytest.mark.parametrize("time_index", [29, 57])
def test_initial_state_of_360_days_lies_at_its_own_forcing(solver, time_index):
    days = np.arange(90) + 0.5
    dataset = make_series(days / 10, days, units="days since 2001-01-01", calendar="360_day")
    inputs = {"surface_temperature": solver.write_input(dataset)}
    model = {"inputs": inputs | {"initial_temperature": make_input(time_index=time_index)}}
    [[choice]] = parse_advice(solve_job(solver.directory, model, exit_code=2)[1])
    forcing = solver.read_forcing(choice.keys["start_date"])
    assert forcing == pytest.approx(days[time_index] / 10, abs=1e-3)


def test_initial_state_of_360_days_is_compared_with_a_data_set(cluster, solver):
    days = np.arange(90) + 0.5
    dataset = make_series(days / 10, days, units="days since 2001-01-01", calendar="360_day")
    names = []
    for name, table in (
        ("surface_temperature", solver.write_input(dataset)),
        ("initial_temperature", make_input(time_index=57)),
    ):
        model = {"inputs": {name: table}}
        path = write_job(solver.directory / f"{name}.toml", steps=1, slices=1, model=model)
        names.append(f"360-day-{name}")
        cluster.run("input", "import", path, "--name", names[-1])
    model = {"inputs": {"data_set": names}}
    path = write_job(solver.directory / "job.toml", steps=1, slices=1, model=model)
    [[choice]] = parse_advice(cluster.run("inputs", path, exit_code=2).stderr)
    assert choice.keys["start_date"].startswith("2001-02-26")


def test_integer_packing_is_exact(tmp_path):
    dataset = make_dataset(0)
    dataset["thetao"] = dataset.thetao.astype("i4") + np.int32([1_600_000_010, 1_600_000_020])
    dataset.thetao.attrs = {"units": "degC", "add_offset": np.int32(-1_600_000_000)}
    result, _ = read_initial_state(tmp_path, dataset)
    np.testing.assert_array_equal(result.temperature[0, 0, 0], [10, 20])


@pytest.mark.parametrize("scale", [0.001, -0.001])
def test_array_has_the_valid_range_of_its_packed_file(tmp_path, scale):
    make_dataset(0, lon=[10.0, 11, 12, 13]).drop_vars("thetao").to_netcdf(tmp_path / "packed.nc")
    with netCDF4.Dataset(tmp_path / "packed.nc", "a") as file:
        variable = file.createVariable("thetao", "i2", ("depth", "lat", "lon"))
        variable[:] = np.broadcast_to([-2001, -2000, 9000, 9001], variable.shape)
        variable.setncatts(
            {"units": "degC", "scale_factor": np.float32(scale), "add_offset": np.float32(10)}
        )
        variable.valid_range = np.int16([-2000, 9000])
    entry = {"data": xarray.load_dataset(tmp_path / "packed.nc").thetao, "use_valid_range": True}
    with store_input_arrays({"model": {"inputs": {"initial_temperature": entry}}}) as job:
        table = job["model"]["inputs"]["initial_temperature"]
        inputs = {"initial_temperature": table | {"path": str(table["path"])}}
        result, _ = solve_job(tmp_path, {"dt_s": 1, "inputs": inputs}, "--step", 0)
    np.testing.assert_array_equal(result.sea_mask[0, 0], [0, 1, 1, 0])


@pytest.mark.parametrize(
    ("key", "value"), [("convention", "monthly-means"), ("time_stamp", "end"), ("period_s", 3600)]
)
def test_bathymetry_has_no_time_keys(solver, key, value):
    floor = solver.write_input(make_dataset(100), units="m", **{key: value})
    assert f"bathymetry.{key}" in solver.read_refusal({"bathymetry": floor})


def test_period_of_a_flux_in_watts_is_refused(solver):
    dataset = make_dataset(100)
    dataset.thetao.attrs = {"units": "W/m2", "positive": "down"}
    assert "has no effect" in solver.read_refusal(write_flux(solver, dataset, period_s=3600))


def test_day_of_year_beside_a_reference_time_is_no_lead_time(solver: CommandSolver) -> None:
    dataset = make_series(np.arange(1, 366) / 10, np.arange(1, 366), "dayofyear")
    solver.write_input(dataset.assign_coords(reftime=np.datetime64("2001-01-01", "ns")))
    assert solver.read_forcing("2021-01-20 12:00:00") == 2


@pytest.mark.parametrize(
    ("day", "history", "is_annual_mean"),
    [
        (182.6, "ncwa -a time months.nc input.nc", True),
        (182.5, "ncwa -a time -d time,182 days.nc input.nc", False),
        (196.5, "ncwa -a time july.nc input.nc", False),
    ],
)
def test_unnamed_time_of_year_gives_no_date_without_a_key(
    tmp_path: Path, day: float, history: str, is_annual_mean: bool
) -> None:
    attributes = {"units": "days since 0001-01-01", "calendar": "noleap", "modulo": " "}
    dataset = add_unnamed_scalar(make_dataset(10), "time", day, **attributes)
    dataset.thetao.attrs["cell_methods"] = "time: mean"
    dataset.attrs["history"] = history
    result, message = read_initial_state(tmp_path, dataset, exit_code=0 if is_annual_mean else 2)
    if is_annual_mean:
        assert str(result.time.values[0]) == "0001-01-01 00:00:00"
    else:
        select_choices(message, start_date="0001-01-01")
        result, _ = read_initial_state(tmp_path, dataset, {"convention": "monthly-means"})
        assert result.time.values[0].month == 7


def test_months_of_one_year_repeat_only_with_a_key(solver):
    dataset = make_dataset(np.arange(10, 22).reshape(-1, 1, 1, 1)).rename(time="month")
    solver.write_input(dataset.assign_coords(month=np.arange(1, 13), year=2010))
    assert solver.read_advised_forcing("2019-03-16", {"repeat": True}) == pytest.approx(12, abs=0.1)


def test_time_key_of_a_variable_without_dates_is_refused(solver):
    inputs = {"surface_temperature": solver.write_input(make_dataset(10), time_stamp="end")}
    assert 'time_stamp = "end" has no effect' in solver.read_refusal(inputs)


def test_axes_with_other_names_have_one_reading(tmp_path):
    dataset = make_dataset([[[10, 11]], [[12, 13]]], depth=(5.0, 15))
    expected = read_initial_state(tmp_path, dataset)[0]
    dataset.depth.attrs = {"units": "meters"}
    dataset = dataset.rename(depth="depth_std").swap_dims(lat="latitude", lon="longitude")
    result = read_initial_state(tmp_path, dataset.reset_coords())[0]
    xarray.testing.assert_equal(result.temperature, expected.temperature)


def write_snapshots(solver: CommandSolver) -> xarray.Dataset:
    """Writes input.nc: the daily snapshots of a layer that warms."""
    basin = write_basin(solver)
    basin["surface_temperature"] = solver.write_input(make_dataset(20), "air.nc")
    model = STILL_LAYER | {"restoring_time_days": 4, "inputs": basin}
    solve_job(solver.directory, model, steps=5, output={"snapshots": "day"})
    path = (solver.directory / "result.nc").rename(solver.directory / "input.nc")
    return xarray.load_dataset(path)


def test_unmodified_snapshots_need_no_key(solver: CommandSolver) -> None:
    snapshot = write_snapshots(solver).isel(time=2)
    date = snapshot.time.item().strftime("%Y-%m-%d")
    assert solver.read_forcing(date, variable="temperature") == round(
        snapshot.temperature[0, 0, 0].item(), 3
    )
    model = {"dt_s": 1, "inputs": {"initial_temperature": make_input("temperature", time_index=2)}}
    assert solve_job(solver.directory, model, "--step", 0)[0].time[0] == snapshot.time


@pytest.mark.parametrize("path", ["input.nc", "input*.nc"])
def test_modified_snapshots_need_a_key(solver: CommandSolver, path: str) -> None:
    """With the wildcard, the first file is unmodified."""
    write_snapshots(solver)
    modified_path = solver.directory / path.replace("*", "_later")
    modified_path.write_bytes((solver.directory / "input.nc").read_bytes())
    with netCDF4.Dataset(modified_path, "a") as dataset:
        dataset["time"][:] += len(dataset["time"]) * 86400
    inputs = {"surface_temperature": make_input("temperature", path=path)}
    select_choices(solver.read_refusal(inputs, start_date="2019-01-08"), convention="instants")
