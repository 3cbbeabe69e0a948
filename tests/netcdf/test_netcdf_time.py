"""Calendars, means and start dates of NetCDF input, against cftime and files that cdo writes."""

import random
import subprocess

import cftime
import numpy as np
import pytest
import xarray
from support.netcdf_files import make_dataset, make_input, read_initial_state, solve_job

CALENDARS = ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]
MONTHLY_VALUES = np.array([10, 9, 10, 12, 15, 18, 21, 22, 20, 17, 14, 12])
UNITS = "days since 1950-01-01"
# One 10 m level that each step restores fully: the state after a step is the forcing at its start.
RESTORED_LAYER = {
    "dt_s": 86400,
    "restoring_time_days": 1.0000001,
    "peak_current_m_s": 0,
    "horizontal_diffusivity_m2_s": 0,
    "region": {"levels_m": [5]},
}


def make_series(times, values, bounds=None, bounds_key="bounds", **attributes):
    dataset = make_dataset(np.reshape(values, (-1, 1, 1, 1)))
    dataset["time"] = ("time", np.array(times, float), {"units": UNITS} | attributes)
    if bounds is not None:
        dataset["limits"] = (("time", "nv"), np.transpose(bounds).astype(float))
        dataset.time.attrs[bounds_key] = "limits"
    return dataset


def list_month_starts(year, calendar="standard", count=13):
    dates = [
        cftime.datetime(year + i // 12, i % 12 + 1, 1, calendar=calendar) for i in range(count)
    ]
    return cftime.date2num(dates, UNITS).astype(float)


def read_daily_forcing(directory, **input_keys):
    model = RESTORED_LAYER | {"inputs": {"surface_temperature": make_input(**input_keys)}}
    result, stderr = solve_job(directory, model, "--every", 1, steps=365)
    return result.temperature.values[-365:, 0, 0, 0], stderr


def assert_monthly_forcing(directory, **input_keys):
    """Each of MONTHLY_VALUES lies at the centre of its month, and there is no warning."""
    starts = list_month_starts(1950, "noleap")
    expected = np.interp(range(365), (starts[1:] + starts[:-1]) / 2, MONTHLY_VALUES, period=365)
    forcing, stderr = read_daily_forcing(directory, **input_keys)
    assert forcing == pytest.approx(expected, abs=1e-3)
    assert stderr == ""


def read_start_date(directory, dataset, **input_keys):
    result, stderr = read_initial_state(directory, dataset, input_keys)
    assert stderr == ""
    return str(result.time.values[0])


@pytest.mark.filterwarnings("ignore::cftime.CFWarning")
@pytest.mark.parametrize("calendar", CALENDARS)
def test_start_date_equals_that_of_cftime_from_any_origin(tmp_path, calendar):
    generator = random.Random(calendar)
    for origin_year in (-4712, -1, 1, 300, 1500, 1582, 1600, 1900, 2100):
        unit = generator.choice(["seconds", "minutes", "hours", "days"])
        zone = generator.choice(["", "Z", " +05:30", " -08:00"])
        units = f"{unit} since {origin_year:04}-{generator.randint(1, 12):02}-20 06:30:15{zone}"
        limits = ((1, 3000), (1, 12), (15, 28), (0, 23))
        date = cftime.datetime(*(generator.randint(*pair) for pair in limits), calendar=calendar)
        dataset = make_series([cftime.date2num(date, units)], [10], units=units, calendar=calendar)
        assert read_start_date(tmp_path, dataset, convention="instants") == str(date), units


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
@pytest.mark.parametrize("stamp", ["first day", "day 15", "last day", "end"])
@pytest.mark.parametrize(
    ("bounds_key", "last_year"), [(None, 1992), ("bounds", 1992), ("climatology", 2021)]
)
def test_monthly_mean_lies_at_centre_of_month(tmp_path, calendar, stamp, bounds_key, last_year):
    starts = list_month_starts(last_year, calendar)
    times = {
        "first day": starts[:-1],
        "day 15": starts[:-1] + 14,
        "last day": starts[1:] - 1,
        "end": starts[1:],
    }[stamp]
    bounds = [list_month_starts(1992, calendar)[:-1], starts[1:]] if bounds_key else None
    dataset = make_series(times, MONTHLY_VALUES, bounds, bounds_key, calendar=calendar)
    dataset.to_netcdf(tmp_path / "input.nc")
    if stamp == "end" and not bounds_key:
        model = {"inputs": {"surface_temperature": make_input(repeat=True)}}
        assert 'time_stamp = "end"' in solve_job(tmp_path, model, exit_code=2)[1]
        assert_monthly_forcing(tmp_path, time_stamp="end", repeat=True)
    elif bounds_key == "climatology":
        assert_monthly_forcing(tmp_path)
    elif bounds_key or stamp == "day 15":
        assert_monthly_forcing(tmp_path, repeat=True)
    else:
        assert_monthly_forcing(tmp_path, repeat=True, convention="monthly-means")


@pytest.mark.parametrize("month_count", [24, 43])
@pytest.mark.parametrize("has_bounds", [False, True])
def test_ymonmean_of_cdo_keeps_its_seasons(tmp_path, month_count, has_bounds):
    starts = list_month_starts(1991, count=month_count + 1)
    bounds = [starts[:-1], starts[1:]] if has_bounds else None
    dataset = make_series(starts[:-1], np.resize(MONTHLY_VALUES, month_count), bounds)
    dataset.to_netcdf(tmp_path / "series.nc")
    subprocess.run(["cdo", "-s", "ymonmean", "series.nc", "input.nc"], cwd=tmp_path, check=True)
    assert_monthly_forcing(
        tmp_path, repeat=True, **({} if has_bounds else {"convention": "monthly-means"})
    )


@pytest.mark.parametrize(
    ("operator", "days", "amplitude"),
    [
        ("ydaymean", np.arange(365), 1),
        ("seasmean -seltimestep,1/365", np.array([14, 105, 197, 288]), 0.9),
    ],
)
def test_daily_and_seasonal_means_of_cdo_keep_their_phase(tmp_path, operator, days, amplitude):
    def compute_wave(time_days):
        return np.sin(2 * np.pi * time_days / 365.25 + 0.5)

    starts = np.arange(334.0, 334 + 1461)
    dataset = make_series(starts, 10 + compute_wave(starts + 0.5), [starts, starts + 1])
    dataset.to_netcdf(tmp_path / "series.nc")
    subprocess.run(
        ["cdo", "-s", *operator.split(), "series.nc", "input.nc"], cwd=tmp_path, check=True
    )
    keys = {"repeat": True} | ({"convention": "daily-means"} if operator == "ydaymean" else {})
    forcing, stderr = read_daily_forcing(tmp_path, **keys)
    assert forcing[days] == pytest.approx(10 + amplitude * compute_wave(days), abs=0.02)
    assert stderr == ""


@pytest.mark.parametrize(
    ("name", "times", "attributes"),
    [
        ("month", np.arange(1, 13), {"units": ""}),
        ("date", 20210101 + 100 * np.arange(12), {"units": ""}),
        ("sst_time", 15 + 30 * np.arange(12), {"units": "days", "cycle_length": 360.0}),
        ("T", 600.5 + np.arange(12), {"units": "months since 1960-01-01", "calendar": "360"}),
        ("valid_time", 365 / 12 * np.arange(12), {}),
    ],
)
def test_other_monthly_axes_give_the_same_forcing(tmp_path, name, times, attributes):
    dataset = make_series(times, MONTHLY_VALUES, **attributes).rename(time=name)
    dataset.to_netcdf(tmp_path / "input.nc")
    keys = {} if name in ("month", "sst_time") else {"repeat": True}
    if name in ("date", "valid_time"):
        keys["time_stamp"] = "start"
    assert_monthly_forcing(tmp_path, **keys)


def test_instants_stay_at_their_stamps(tmp_path):
    dataset = make_series(list_month_starts(2021)[:-1], MONTHLY_VALUES)
    assert (
        read_start_date(tmp_path, dataset, time_index=6, convention="monthly-means")
        == "2021-07-16 12:00:00"
    )
    expected = "2021-07-01 00:00:00"
    assert read_start_date(tmp_path, dataset, time_index=6, time_stamp="centre") == expected
    dataset.thetao.attrs["cell_methods"] = "time: point"
    assert "start_date = " in read_initial_state(tmp_path, dataset.isel(time=6), exit_code=2)[1]
    assert read_start_date(tmp_path, dataset.isel(time=6), convention="instants") == expected


@pytest.mark.parametrize("stamp", [200, 365 + 15])
def test_stale_time_bounds_need_the_key_time_stamp(tmp_path, stamp):
    dataset = make_series([stamp], [10], [[0], [31]])
    assert "lies outside its bounds" in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    expected = str(cftime.num2date(stamp, UNITS))
    assert read_start_date(tmp_path, dataset, time_stamp="centre") == expected


def test_undecodable_initial_date_needs_start_date(tmp_path):
    dataset = make_series([3], [10], units="days")
    assert "start_date = " in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    assert read_initial_state(tmp_path, dataset, start_date="2000-05-01")[1] == ""


@pytest.mark.parametrize(
    ("model_keys", "job_keys", "expected_date", "expected_value"),
    [
        ({}, {}, "2021-07-17 12:00:00", 21),
        ({"start_date": "1999-05-16T14:00+02:00"}, {}, "1999-05-17 12:00:00", 15),
        ({"time_offset_s": -61 * 86400}, {}, "2021-05-17 12:00:00", 15),
        ({"start_date": "0001-01-01"}, {"first_step": 45}, "0001-02-16 00:00:00", 9),
    ],
)
def test_forcing_and_output_follow_the_start_date(
    tmp_path, model_keys, job_keys, expected_date, expected_value
):
    make_series(list_month_starts(2021)[:-1], MONTHLY_VALUES).to_netcdf(tmp_path / "input.nc")
    inputs = {
        "surface_temperature": make_input(repeat=True, convention="monthly-means"),
        "initial_temperature": make_input(time_index=6, convention="monthly-means"),
    }
    result, _ = solve_job(tmp_path, RESTORED_LAYER | model_keys | {"inputs": inputs}, **job_keys)
    assert str(result.time.values[0]) == expected_date
    assert result.temperature.values == pytest.approx(expected_value, abs=1e-3)


def test_start_date_shifts_generated_forcing_like_first_step(client, tmp_path):
    model = {"grid": [8, 6, 3], "weather": True}
    expected, _ = solve_job(tmp_path, model, steps=200, first_step=181 * 144)
    job_path = tmp_path / "dated.toml"
    job_path.write_text(
        "steps = 200\nslices = 1\n[model]\ngrid = [8, 6, 3]\nweather = true\n"
        "start_date = 2030-07-01"
    )
    client.run("serial", job_path, "--output", tmp_path / "dated.nc")
    result = xarray.load_dataset(tmp_path / "dated.nc")
    np.testing.assert_array_equal(result.temperature, expected.temperature)


@pytest.mark.parametrize("date", ["2020-02-29", "16-07-2021", "July", "0000-01-01", 2021])
def test_invalid_start_date_is_refused(tmp_path, date):
    assert "model.start_date=" in solve_job(tmp_path, {"start_date": date}, exit_code=2)[1]
