"""Input files that are misread because a correct file has, or could have, the same content."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Client, write_job
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_first_record,
    read_flux,
    read_initial_state,
    write_basin,
    write_daily_forcing,
    write_flux,
)
from support.scenarios import assert_promise, known_issue

AXES = {"lat": np.arange(40.0, 44), "lon": np.arange(10.0, 22)}
FLUX_KEYS = {"units": "W/m2", "positive": "down", "land_value": 0}
MONTHS = np.arange("2018-10", "2019-08", dtype="datetime64[M]").astype("datetime64[D]")


@pytest.fixture
def solver(tmp_path: Path) -> CommandSolver:
    return CommandSolver(tmp_path)


def read_coastal_fluxes(solver: CommandSolver, values: np.ndarray) -> np.ndarray:
    """The job's first two columns are land."""
    flux = solver.write_input(make_dataset(values, **AXES), **FLUX_KEYS)
    inputs = write_basin(solver, np.where(AXES["lon"] < 12, np.nan, 10), **AXES)
    return read_flux(solver, inputs | {"surface_heat_flux": flux})


@known_issue("input-1")
def test_trailing_mean_applies_at_its_centre(solver: CommandSolver) -> None:
    dataset = make_records(MONTHS + 15, np.arange(10, 20))
    solver.write_input(dataset.rolling(time=3).mean(keep_attrs=True).isel(time=slice(2, None)))
    temperature = solver.read_forcing("2019-03-16")
    assert_promise(abs(temperature - 15) < 0.1, temperature)


@known_issue("input-11")
def test_land_of_minus_one_beside_cold_water_needs_a_key(tmp_path: Path) -> None:
    dataset = make_dataset(np.where(AXES["lon"] < 12, -1, AXES["lon"] / 10), **AXES)
    messages = read_initial_state(tmp_path, dataset, exit_code=None)[1]
    assert_promise("missing_value" in messages, "the land is water at -1 degC")


@known_issue("input-100")
def test_single_zero_fill_value_in_cold_water_needs_a_key(tmp_path: Path) -> None:
    axis = np.arange(0.5, 40)
    dataset = make_dataset(1, lat=axis, lon=axis)
    dataset.thetao[0, 10, 10] = 0
    messages = read_initial_state(tmp_path, dataset, exit_code=None)[1]
    assert_promise("missing_value" in messages, "the island is water at 0 degC")


@known_issue("input-120")
def test_land_in_the_open_water_is_no_flux_of_zero(solver: CommandSolver) -> None:
    fluxes = read_coastal_fluxes(solver, np.where(AXES["lon"] < 15, 0, -200))
    assert_promise((fluxes[2:] == -200).all(), fluxes)


@known_issue("input-124")
def test_own_monthly_mean_of_hourly_energies_is_no_era5_product(solver: CommandSolver) -> None:
    dataset = make_records(MONTHS, [3600 * 240] * len(MONTHS), units="J m-2")
    flux = read_flux(solver, write_flux(solver, dataset, convention="era5-monthly-flux"))[0]
    assert_promise(flux == 240, flux)


@known_issue("input-230")
def test_weekly_mean_among_daily_means_applies_at_its_centre(solver: CommandSolver) -> None:
    days = np.r_[0:20, 26, 33, 40:60]
    centres = days - np.diff(days, prepend=-1) / 2
    dataset = make_records(np.datetime64("2019-01-01") + days, centres / 2)
    solver.write_input(dataset)
    temperature = solver.read_forcing("2019-01-30", time_stamp="end", max_gap_days=8)
    assert_promise(abs(temperature - 29 / 2) < 0.1, temperature)


@known_issue("input-231")
def test_floor_above_the_bathymetry_is_dry_in_polar_water(tmp_path: Path) -> None:
    dataset = make_dataset(0.2, depth=[5.0, 15], **AXES)
    dataset.thetao[1, 2, 5] = 0
    dataset["deptho"] = (
        xarray.full_like(dataset.thetao[0], 20).assign_attrs(units="m").drop_vars("depth")
    )
    result, _ = read_initial_state(tmp_path, dataset, {"land_value": 0, "max_dry_fraction": 0.5})
    temperature = result.temperature[0, 1, 2, 5].item()
    assert_promise(np.isnan(temperature), temperature)


@known_issue("input-232")
def test_night_reaches_a_bay_beside_a_wider_coast(solver: CommandSolver) -> None:
    axes = {"lat": np.arange(40.0, 45), "lon": np.arange(10.0, 40)}
    is_water = ((axes["lon"] >= 19) & (axes["lon"] < 38)) | (axes["lat"][:, None] == 42)
    sunlight = np.maximum(0, 10 * (axes["lon"] - 13))
    values = np.where(is_water & (axes["lon"] < 39), sunlight, 0)
    flux = solver.write_input(make_dataset(values, **axes), **FLUX_KEYS)
    inputs = write_basin(solver, np.where(is_water, 10, np.nan), **axes)
    surface = solver.compute_surface(inputs | {"surface_heat_flux": flux}, dt_s=4100)
    assert_promise(abs(surface[2, 0] - 10) < 1e-7, 1e4 * (surface[2] - 10))


@known_issue("input-233")
def test_mean_of_januaries_without_years_in_its_history_starts_in_january(tmp_path: Path) -> None:
    dataset = make_records(["2000-07-17"], [10]).assign_attrs(history="ncra all.nc input.nc")
    result, _ = read_initial_state(tmp_path, dataset, {"convention": "monthly-means"})
    assert_promise(result.time.values[0].month == 1, result.time.values)


@known_issue("input-311")
def test_land_beside_a_small_flux_of_one_sign_is_no_flux_of_zero(solver: CommandSolver) -> None:
    fluxes = read_coastal_fluxes(solver, np.where(AXES["lon"] < 13, 0, 20 * (AXES["lon"] - 12)))
    assert_promise(fluxes[2] == 20, fluxes)


@known_issue("wrong-1154")
def test_dark_sea_gets_no_sunlight_from_a_few_lit_cells(solver: CommandSolver) -> None:
    rows = np.arange(10)[:, None] + np.zeros(6)
    forcing = ("surface_heat_flux", rows % 9 == 0, np.stack([np.where(rows == 0, 12, 0)] * 2), 61)
    fluxes = read_first_record(solver, write_daily_forcing(solver, *forcing, land_value=0))
    assert_promise(np.abs(fluxes[9]).max() < 1e-3, fluxes[9])


@known_issue("wrong-1250")
def test_mean_of_last_days_that_leap_days_have_moved_starts_in_its_month(tmp_path: Path) -> None:
    history = "ncra t_201901.nc t_202001.nc t_202101.nc input.nc"
    dataset = make_records(["2020-02-01T02"], [10]).assign_attrs(history=history)
    result, _ = read_initial_state(tmp_path, dataset, {"convention": "monthly-means"})
    assert_promise(result.time.values[0].month == 1, result.time.values)


def assert_job_is_accepted(directory: Path, model: dict[str, object], expected_cause: str) -> None:
    job_path = write_job(directory / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=None)
    assert process.returncode == 0 or expected_cause in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)


def assert_record_needs_no_start_date(directory: Path, stamp: str, history: str) -> None:
    make_records([stamp], [10]).assign_attrs(history=history).to_netcdf(directory / "input.nc")
    inputs = {"initial_temperature": make_input(convention="monthly-means")}
    assert_job_is_accepted(directory, {"inputs": inputs}, "start_date")


@known_issue("input-1252")
def test_one_record_at_noon_of_a_last_day_keeps_its_date(tmp_path: Path) -> None:
    history = "ncra -d time,2,2 t_2019.nc input.nc"
    assert_record_needs_no_start_date(tmp_path, "2019-03-31T12", history)


@known_issue("input-1282")
def test_one_record_that_cdo_has_selected_keeps_its_date(tmp_path: Path) -> None:
    history = "ncra one.nc input.nc\ncdo seltimestep,3 all.nc one.nc"
    assert_record_needs_no_start_date(tmp_path, "2019-03-05", history)


@known_issue("wrong-1280")
def test_sea_that_is_lit_on_a_later_day_is_no_land(solver: CommandSolver) -> None:
    rows = np.arange(10)[:, None] + np.zeros(6)
    records = np.stack([np.where(rows == 0, 12, 0), np.where(rows == 0, 12, 5)])
    forcing = ("surface_heat_flux", rows % 9 == 0, records, 61)
    inputs = write_daily_forcing(solver, *forcing, land_value=0, convention="daily-means")
    assert_job_is_accepted(solver.directory, STILL_LAYER | {"inputs": inputs}, "frozen or dark")


@known_issue("wrong-1281")
def test_sea_that_freezes_on_a_later_day_is_no_land(solver: CommandSolver) -> None:
    is_water = np.arange(6) + np.zeros((5, 1)) > 0
    records = np.reshape([2, 1, 0], (-1, 1, 1)) + np.zeros((5, 6))
    inputs = write_daily_forcing(solver, "surface_temperature", is_water, records, 60, land_value=0)
    assert_job_is_accepted(solver.directory, STILL_LAYER | {"inputs": inputs}, "sea is frozen")
