"""Input files that are misread. A refusal keeps the promise too."""

import subprocess

import numpy as np
import pytest
import xarray
from support.harness import format_toml
from support.netcdf_files import (
    STILL_LAYER,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
)
from support.scenarios import assert_promise, known_issue

AXES = {"lat": np.arange(30.0, 40), "lon": np.arange(-40.0, -28)}
MONTHS = (np.datetime64("2019-01") + np.arange(37)).astype("datetime64[h]")


@pytest.fixture
def solve_input(client, tmp_path):
    """Returns the temperatures [depth][y][x] after `step_count` steps, or None after a refusal."""

    def solve_dataset(dataset, inputs, step_count, **model):
        dataset.to_netcdf(tmp_path / "input.nc")
        job_path, result_path = tmp_path / "job.toml", tmp_path / "result.nc"
        job_path.write_text(
            format_toml({"steps": 1, "slices": 1, "model": model | {"inputs": inputs}})
        )
        process = client.run(
            "serial", job_path, "--step", step_count, "--output", result_path, exit_code=None
        )
        assert process.returncode in (0, 2), process.stderr
        print(process.stderr)
        return (
            None if process.returncode else xarray.load_dataset(result_path).temperature.values[0]
        )

    return solve_dataset


@known_issue("input-1")
@pytest.mark.parametrize(
    ("first_stamp", "date"),
    [("2019-01", "2019-03-16 12:00:00"), ("2019-01-10", "2019-01-12 12:00:00")],
    ids=["monthly", "daily"],
)
def test_end_stamped_means_without_bounds_apply_to_their_period(solve_input, first_stamp, date):
    """`date` is the centre of the period that ends at the stamp with index 3."""
    dataset = make_records(np.datetime64(first_stamp) + np.arange(6), 10 + np.arange(6))
    model = STILL_LAYER | {"start_date": date, "restoring_time_days": 1.0000001}
    temperature = solve_input(dataset, {"surface_temperature": make_input()}, 1, **model)
    assert_promise(temperature is None or np.allclose(temperature, 13, atol=0.01), temperature)


@known_issue("input-1")
def test_unmarked_five_day_means_apply_at_centre_of_their_period(solve_input):
    """xarray's resample stamps each mean at its start, and adds no attribute."""
    dataset = make_records(np.datetime64("2019-01-01") + 5 * np.arange(6), 10 + np.arange(6))
    model = STILL_LAYER | {"start_date": "2019-01-18 12:00:00", "restoring_time_days": 1.0000001}
    temperature = solve_input(dataset, {"surface_temperature": make_input()}, 1, **model)
    assert_promise(temperature is None or np.allclose(temperature, 13, atol=0.01), temperature)


@known_issue("input-1")
def test_means_that_are_marked_as_instants_apply_to_their_period(solve_input):
    """xarray's resample(time="MS").mean(keep_attrs=True) writes such a file."""
    stamps = np.datetime64("2019-01") + np.arange(6)
    dataset = make_records(stamps, 10 + np.arange(6), cell_methods="time: point")
    model = STILL_LAYER | {"start_date": "2019-03-16 12:00:00", "restoring_time_days": 1.0000001}
    temperature = solve_input(dataset, {"surface_temperature": make_input()}, 1, **model)
    assert_promise(temperature is None or np.allclose(temperature, 12, atol=0.01), temperature)


@known_issue("input-1")
def test_unmarked_annual_means_apply_at_centre_of_their_year(solve_input):
    dataset = make_records([f"{year}-06-16" for year in (2017, 2018, 2019)], [0, 20, 40])
    model = STILL_LAYER | {"start_date": "2018-07-02 12:00:00", "restoring_time_days": 1.0000001}
    temperature = solve_input(dataset, {"surface_temperature": make_input()}, 1, **model)
    assert_promise(temperature is None or np.allclose(temperature, 20, atol=0.1), temperature)


def compute_cdo_mean(directory, operators, stamps=MONTHS[:-1], months=range(1, 13)):
    """Averages unmarked monthly means, each of which equals its centre in days / 40."""
    centres_days = (MONTHS[:-1] - MONTHS[0] + np.diff(MONTHS) // 2).astype(float) / 24
    is_selected = np.isin(np.arange(36) % 12 + 1, months)
    dataset = make_records(stamps[is_selected], centres_days[is_selected] / 40)
    dataset.to_netcdf(directory / "months.nc")
    command = ["cdo", "-s", *operators.split(), "months.nc", "means.nc"]
    subprocess.run(command, cwd=directory, check=True)
    return xarray.load_dataset(directory / "means.nc", decode_times=False)


@known_issue("input-1")
@pytest.mark.parametrize(
    ("operators", "months"),
    [("yearmean", [6, 7, 8]), ("runmean,3 -seasmean", range(1, 13))],
    ids=["unrecorded-selection", "nested"],
)
def test_cdo_means_of_unmarked_months_apply_at_their_centres(
    solve_input, tmp_path, operators, months
):
    dataset = compute_cdo_mean(tmp_path, operators, months=months)
    model = STILL_LAYER | {"start_date": "2020-06-01", "restoring_time_days": 1.0000001}
    inputs = {"surface_temperature": make_input(max_gap_days=400)}
    temperature = solve_input(dataset, inputs, 1, **model)
    assert_promise(temperature is None or np.allclose(40 * temperature, 517, atol=2), temperature)


@known_issue("input-1")
@pytest.mark.parametrize(
    ("is_month_end", "has_bounds"), [(True, True), (False, False)], ids=["month-end", "lost-bounds"]
)
def test_cdo_mean_of_one_season_with_its_last_stamp_applies_at_its_centre(
    solve_input, tmp_path, monkeypatch, is_month_end, has_bounds
):
    """The history does not record CDO_TIMESTAT_DATE."""
    monkeypatch.setenv("CDO_TIMESTAT_DATE", "last")
    stamps = MONTHS[1:] - 24 if is_month_end else MONTHS[:-1] + 15 * 24
    if has_bounds:
        dataset = compute_cdo_mean(tmp_path, "seasmean", stamps, months=[6, 7, 8])
    else:
        dataset = compute_cdo_mean(tmp_path, "seasmean -selseas,JJA", stamps)
    model = STILL_LAYER | {"start_date": "2020-06-01", "restoring_time_days": 1.0000001}
    inputs = {"surface_temperature": make_input(max_gap_days=400)}
    temperature = solve_input(dataset if has_bounds else dataset[["thetao"]], inputs, 1, **model)
    assert_promise(temperature is None or np.allclose(40 * temperature, 517, atol=2), temperature)


@known_issue("input-1")
@pytest.mark.parametrize(
    ("operators", "is_month_end", "attributes", "has_bounds"),
    [
        ("runmean,2 -runmean,12", False, {"GRIB_stepType": "avgua"}, True),
        ("runmean,2 -runmean,12", True, {}, True),
        ("seasmean -selseas,DJF", False, {}, False),
        ("seasmean -selseas,DJF", True, {}, False),
    ],
    ids=["nested-era5", "nested-month-end", "season-month-start", "season-month-end"],
)
def test_cdo_means_of_off_centre_stamps_apply_at_their_centres(
    solve_input, tmp_path, operators, is_month_end, attributes, has_bounds
):
    """Each monthly mean equals its centre in days since 2017 / 50."""
    months = (np.datetime64("2017-01") + np.arange(61)).astype("datetime64[h]")
    centres_days = (months[:-1] - months[0] + np.diff(months) // 2).astype(float) / 24
    stamps = months[1:] - 24 if is_month_end else months[:-1]
    make_records(stamps, centres_days / 50, **attributes).to_netcdf(tmp_path / "months.nc")
    command = ["cdo", "-s", *operators.split(), "months.nc", "means.nc"]
    subprocess.run(command, cwd=tmp_path, check=True)
    dataset = xarray.load_dataset(tmp_path / "means.nc", decode_times=False)
    model = STILL_LAYER | {"start_date": "2019-06-10", "restoring_time_days": 1.0000001}
    inputs = {"surface_temperature": make_input(max_gap_days=400)}
    temperature = solve_input(dataset if has_bounds else dataset[["thetao"]], inputs, 1, **model)
    assert_promise(temperature is None or np.allclose(50 * temperature, 890, atol=2.5), temperature)


def assert_initial_date(solve_input, directory, dataset, expected_date):
    if solve_input(dataset, {"initial_temperature": make_input()}, 0) is not None:
        date = str(xarray.load_dataset(directory / "result.nc").time.values[0])
        error_days = (np.datetime64(date[:10]) - np.datetime64(expected_date)).astype(int)
        assert_promise(abs(error_days) <= 2, f"date={date}; expected {expected_date}")


@known_issue("input-1")
def test_single_cdo_mean_of_unmarked_months_is_dated_at_its_centre(solve_input, tmp_path):
    dataset = compute_cdo_mean(tmp_path, "timmean -selyear,2019")
    assert_initial_date(solve_input, tmp_path, dataset, "2019-07-02")


@known_issue("input-1")
def test_single_last_quarter_of_cdo_is_dated_at_its_centre(solve_input, tmp_path):
    """With CDO_SEASON_START=JAN, cdo gives October to December the stamp of the autumn season."""
    dataset = make_records(["2019-11-16"], [10])
    dataset.attrs["history"] = "cdo seltimestep,4 -yseasmean months.nc input.nc"
    assert_initial_date(solve_input, tmp_path, dataset, "2019-11-16")


def assert_applied_flux(solve_input, dataset, date, expected_flux_w_m2):
    model = STILL_LAYER | {"start_date": date, "dt_s": 600}
    start, end = (
        solve_input(dataset, {"surface_heat_flux": make_input()}, count, **model)
        for count in (0, 1)
    )
    if end is not None:
        flux_w_m2 = np.nanmean(end - start) * 10 * 4.1e6 / 600
        assert_promise(abs(flux_w_m2 - expected_flux_w_m2) < 1, f"flux_w_m2={flux_w_m2}")


@known_issue("input-4")
def test_unrecorded_sum_of_era5_months_is_not_read_as_one_day(solve_input):
    """xarray's product with the days of the month keeps the attributes, and writes no history."""
    attributes = {"units": "J m**-2", "positive": "down", "GRIB_stepType": "avgad"}
    stamps = np.datetime64("2019-01") + np.arange(6)
    dataset = make_records(stamps, [40 * 86400 * 30] * 6, **attributes)
    assert_applied_flux(solve_input, dataset.squeeze("depth", drop=True), "2019-04-16", 40)


@known_issue("input-4")
def test_unrecorded_mean_of_hourly_sums_is_not_read_as_six_hourly_sum(solve_input):
    """`cdo --no_history timselmean,6` hides the mean."""
    hours = np.datetime64("2019-01-01T00") + np.arange(49)
    attributes = {"units": "J m-2", "positive": "down", "cell_methods": "time: sum"}
    dataset = make_records(hours[3::6], [120 * 3600] * 8, [hours[:-1:6], hours[6::6]], **attributes)
    dataset.attrs |= {"CDO": "2.1", "history": "cdo selname,thetao all.nc sums.nc"}
    assert_applied_flux(solve_input, dataset.squeeze("depth", drop=True), "2019-01-02", 120)


@known_issue("input-4")
def test_small_running_totals_are_not_read_as_hourly_accumulations(solve_input):
    """Twelve growing hours without a forecast_period also are valid hourly values of ERA5."""
    flux_w_m2, hours = 20, np.arange(30, 42)
    stamps = np.datetime64("2019-01-01T00") + hours
    attributes = {
        "units": "J m**-2",
        "standard_name": "surface_upward_latent_heat_flux",
        "GRIB_stepType": "accum",
    }
    dataset = make_records(stamps, flux_w_m2 * 3600 * hours, **attributes).squeeze(
        "depth", drop=True
    )
    model = STILL_LAYER | {"start_date": "2019-01-02 11:30:00", "dt_s": 600}
    start, end = (
        solve_input(dataset, {"surface_heat_flux": make_input()}, count, **model)
        for count in (0, 1)
    )
    if end is not None:
        heat_capacity_j_m2_k = 10 * 4.1e6
        applied_flux_w_m2 = np.nanmean(end - start) * heat_capacity_j_m2_k / 600
        assert_promise(abs(applied_flux_w_m2 - flux_w_m2) < 0.1, f"flux_w_m2={applied_flux_w_m2}")


@known_issue("input-4")
def test_unrecorded_mean_of_six_hourly_sums_is_not_read_as_daily_sum(solve_input):
    """`cdo --no_history daymean` hides the mean, whose values are plausible as daily sums."""
    global_attributes = {"CDO": "2.1", "history": "cdo selname,thetao all.nc sums.nc"}
    hours = np.datetime64("2019-01-01T00") + np.arange(97)
    attributes = {"units": "J m-2", "positive": "down", "cell_methods": "time: sum"}
    dataset = make_records(
        hours[12::24], [300 * 6 * 3600] * 4, [hours[:-1:24], hours[24::24]], **attributes
    )
    dataset = dataset.squeeze("depth", drop=True).assign_attrs(global_attributes)
    model = STILL_LAYER | {"start_date": "2019-01-02 12:00:00", "dt_s": 600}
    start, end = (
        solve_input(dataset, {"surface_heat_flux": make_input()}, count, **model)
        for count in (0, 1)
    )
    if end is not None:
        applied_flux_w_m2 = np.nanmean(end - start) * 10 * 4.1e6 / 600
        assert_promise(abs(applied_flux_w_m2 - 300) < 1, f"flux_w_m2={applied_flux_w_m2}")


@known_issue("input-5")
@pytest.mark.parametrize(
    "missing_cells", [np.s_[:, 3:6, 1:3], np.s_[1, 3:6, 1:3]], ids=["column", "below-surface"]
)
def test_missing_values_at_a_coast_do_not_turn_water_into_land(solve_input, missing_cells):
    dataset = make_dataset(20, depth=(5.0, 15.0), **AXES)
    dataset.thetao[:, :, 0] = np.nan
    dataset["deptho"] = (
        ("lat", "lon"),
        200 * dataset.thetao.values[0],
        {"units": "m", "positive": "down"},
    )
    dataset.thetao[missing_cells] = np.nan
    inputs = {"initial_temperature": make_input(), "bathymetry": make_input("deptho")}
    temperature = solve_input(dataset, inputs, 0)
    assert_promise(
        temperature is None or np.isfinite(temperature[missing_cells]).all(),
        "cells above the sea floor are land",
    )


@known_issue("input-6")
def test_lost_bounds_of_even_levels_do_not_change_the_heat_content(tmp_path, client):
    """xarray drops the bounds of a selected variable, and keeps the attribute that names them."""
    dataset = make_dataset(np.reshape([20, 15, 5], (3, 1, 1)), depth=(5.0, 15.0, 25.0))
    dataset["limits"] = (("depth", "nv"), [[0, 10], [10, 20], [20, 27]])
    dataset.depth.attrs["bounds"] = "limits"
    expected = read_initial_state(tmp_path, dataset)[0].ocean_heat_content.item()
    dataset[["thetao"]].to_netcdf(tmp_path / "input.nc")
    arguments = ["serial", tmp_path / "job.toml", "--step", 0, "--output", tmp_path / "lost.nc"]
    if client.run(*arguments, exit_code=None).returncode != 2:
        actual = xarray.load_dataset(tmp_path / "lost.nc").ocean_heat_content.item()
        assert_promise(actual == expected, f"ocean_heat_content={actual}; expected {expected}")


@known_issue("input-9")
def test_given_currents_are_not_changed_by_over_half(solve_input):
    """The closed edges block the mean of a sheared eastward current."""
    dataset = make_dataset(AXES["lon"] + 50, **AXES)
    velocity_m_s = 0.1 + 0.3 * np.linspace(-1, 1, 10)[:, None] + np.zeros(dataset.thetao.shape)
    dataset["uo"] = (dataset.thetao.dims, velocity_m_s, {"units": "m/s"})
    inputs = {
        "initial_temperature": make_input(),
        "surface_temperature": make_input(),
        "eastward_velocity": make_input("uo"),
    }
    temperature = solve_input(dataset, inputs, 1, dt_s=600, horizontal_diffusivity_m2_s=0)
    if temperature is not None:
        cell_width_m = 6371e3 * np.radians(1) * np.cos(np.radians(35))
        applied_m_s = (dataset.thetao.values - temperature)[0, 5, 6] * cell_width_m / 600
        assert_promise(
            applied_m_s > velocity_m_s[0, 5, 6] / 2,
            f"velocity_m_s={applied_m_s}; expected {velocity_m_s[0, 5, 6]}",
        )
