"""Which coordinate dates a record, and where in its interval the stamp lies."""

import subprocess

import netCDF4
import numpy as np
import pytest
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
)

MONTHS = (np.datetime64("2019-01") + np.arange(61)).astype("datetime64[h]")
MONTH_CENTRES = MONTHS[:-1] + np.diff(MONTHS) // 2
DAYS = MONTHS[0] + 24 * np.arange(400)
MEAN = {"cell_methods": "time: mean"}
INSTANTS = {"convention": "instants"}
HOUR_UNITS = {"units": "hours since 2019-01-01"}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def make_ramp(stamps, bounds=None, **attributes):
    return make_records(stamps, 10 + np.arange(len(stamps)), bounds, **attributes)


def read_refusal(solver, **keys):
    return solver.read_refusal({"surface_temperature": make_input(**keys)})


def read_start_date(directory, dataset, **keys):
    return str(read_initial_state(directory, dataset, keys)[0].time.values[0])


@pytest.mark.parametrize(("month_count", "first_month"), [(12, 0), (12, 6), (6, 0), (6, 3), (2, 0)])
def test_centred_means_of_several_months_need_a_key(solver, month_count, first_month):
    limits = MONTHS[first_month::month_count]
    stamps = limits[:-1] + np.diff(limits) // 2
    solver.write_input(make_ramp(stamps, [limits[:-1], limits[1:]], **MEAN)[["thetao"]])
    assert (
        solver.read_advised_forcing(
            f"{stamps[2]}:00",
            {"convention": "annual-means"} if (month_count, first_month) == (12, 0) else INSTANTS,
        )
        == 12
    )


@pytest.mark.parametrize(
    ("stamps", "attributes"),
    [
        (MONTHS[6::12] - 24, MEAN),
        (MONTHS[11::12] + 15 * 24, MEAN),
        (MONTHS[::12], {}),
        (MONTHS[3::3] - 24, {}),
        (MONTHS[3:9], {}),
        (DAYS[1:9], {}),
        (np.r_[DAYS[:4], DAYS[4:8] + 3], {}),
        (DAYS[[2, 33, 69, 99, 130]], {}),
    ],
)
def test_stamps_with_two_readings_need_the_key_time_stamp(solver, stamps, attributes):
    solver.write_input(make_ramp(stamps, **attributes))
    assert 'time_stamp = "end"' in read_refusal(solver)
    assert solver.read_forcing(f"{stamps[2]}:00", time_stamp="centre") == 12


@pytest.mark.parametrize("zone", ["+01:00", "+12:00", "-08:00"])
@pytest.mark.parametrize(
    ("stamps", "centre"),
    [
        (MONTHS[:12], "2019-06-16 00:00"),
        (MONTHS[1:13] - 1, "2019-06-16 00:00"),
        (DAYS[:9], "2019-01-06 12:00"),
    ],
)
def test_means_cover_the_months_and_days_of_their_time_zone(solver, zone, stamps, centre):
    dataset = make_ramp(stamps, **MEAN)
    dataset.time.attrs["units"] += f" 00:00 {zone}"
    solver.write_input(dataset)
    assert (
        solver.read_advised_forcing(
            f"{centre} {zone}",
            {"convention": "daily-means" if len(stamps) == 9 else "monthly-means"},
        )
        == 15
    )


@pytest.mark.parametrize("spacing_days", [29, 30, 31])
@pytest.mark.parametrize("first_day", [0, 9])
def test_equidistant_records_are_not_monthly(solver, spacing_days, first_day):
    stamps = DAYS[first_day::spacing_days]
    solver.write_input(make_ramp(stamps))
    assert 'time_stamp = "end"' in read_refusal(solver)
    assert 'time_stamp = "end"' in read_refusal(solver, time_index=[3, 4])
    assert solver.read_forcing(f"{stamps[9]}:00", time_stamp="centre") == 19
    assert solver.read_forcing(f"{stamps[9] + 12 * spacing_days}:00", time_stamp="start") == 19


@pytest.mark.parametrize(("unit", "unit_s"), [("seconds", 1), ("minutes", 60)])
@pytest.mark.parametrize("data_type", ["f4", "f8"])
@pytest.mark.parametrize(
    ("stamps", "centres"),
    [
        (DAYS[:30], ["2019-01-03 12:00", "2019-01-04 12:00"]),
        (MONTHS[:12], ["2019-03-16 12:00", "2019-04-16"]),
    ],
)
def test_float_rounding_does_not_move_records(solver, unit, unit_s, data_type, stamps, centres):
    seconds = (stamps - np.datetime64("1900-01-01T00:00:00")).astype(float)
    times = np.float32(seconds / unit_s).astype(data_type)
    solver.write_input(
        make_ramp(stamps).assign_coords(time=("time", times, {"units": f"{unit} since 1900-1-1"}))
    )
    assert [
        solver.read_forcing(
            centre, convention="daily-means" if len(stamps) == 30 else "monthly-means"
        )
        for centre in centres
    ] == [12, 13]


def test_instants_away_from_the_centre_of_their_bounds_need_a_key(solver, tmp_path):
    dataset = make_ramp(MONTHS[1:7], [MONTHS[:6], MONTHS[1:7]], cell_methods="time: point")
    assert read_start_date(tmp_path, dataset, time_index=2, **INSTANTS) == "2019-04-01 00:00:00"
    assert solver.read_advised_forcing("2019-04-01", INSTANTS) == 12


@pytest.mark.parametrize("position", ["middle", "last"])
def test_cdo_mean_of_instants_is_not_an_instant(solver, tmp_path, position):
    solver.write_input(
        make_records(DAYS[:90], np.arange(1, 91) / 2, cell_methods="time: point"), "daily.nc"
    )
    command = ["cdo", "-s", "--timestat_date", position, "monmean", "daily.nc", "input.nc"]
    subprocess.run(command, cwd=tmp_path, check=True)
    keys = {"convention": "monthly-means"} if position == "last" else {}
    assert solver.read_advised_forcing("2019-02-15", keys) == pytest.approx(23, abs=0.3)


@pytest.mark.parametrize("form", ["no history", "merged", "no attributes", "no bounds"])
def test_processed_cdo_mean_of_instants_needs_time_stamp(solver, tmp_path, form):
    dataset = make_records(DAYS[:90], np.arange(1, 91) / 2, cell_methods="time: point")
    solver.write_input(dataset, "daily.nc")
    mean = "--timestat_date first monmean daily.nc"
    commands = {
        "merged": [
            f"{mean} monthly.nc",
            "--no_history --timestat_date first setname,other -monmean daily.nc other.nc",
            "merge other.nc monthly.nc input.nc",
        ],
        "no bounds": ["settaxis,2019-01-01,00:00:00,1mon -monmean daily.nc input.nc"],
    }.get(form, [f"--no_history {mean} input.nc"])
    for command in commands:
        subprocess.run(["cdo", "-s", "-L", *command.split()], cwd=tmp_path, check=True)
    if form == "no attributes":
        with netCDF4.Dataset(tmp_path / "input.nc", "a") as file:
            for name in file.ncattrs():
                file.delncattr(name)
    assert 'time_stamp = "end"' in read_refusal(solver)
    assert solver.read_forcing("2019-02-15", time_stamp="start") == pytest.approx(23, abs=0.3)


def test_six_hourly_means_need_a_key(solver):
    dataset = make_ramp(DAYS[0] + 6 * np.arange(8))
    dataset.time.attrs["avg_period"] = "0000-00-00 06:00:00"
    solver.write_input(dataset)
    assert 'time_stamp = "end"' in read_refusal(solver)
    assert solver.read_forcing("2019-01-01 09:00", time_stamp="start") == 11


@pytest.mark.parametrize("name", ["valid_time", "/hourly/valid_time", "../hourly/valid_time"])
def test_dimension_of_a_group_does_not_take_the_coordinate_of_the_root(solver, tmp_path, name):
    solver.write_input(make_ramp(MONTHS[:2]))
    with netCDF4.Dataset(tmp_path / "input.nc", "a") as dataset:
        group = dataset.createGroup("hourly")
        group.createDimension("time", 48)
        group.createVariable("valid_time", "f8", "time").setncatts(HOUR_UNITS)
        group["valid_time"][:] = np.arange(48)
        variable = group.createVariable("sst", "f8", ("time", "lat", "lon"))
        variable.setncatts({"units": "degC", "coordinates": name})
        variable[:] = np.ones((48, 2, 2)).cumsum(axis=0)
    assert solver.read_forcing("2019-01-01 07:00", variable="/hourly/sst") == 8


@pytest.mark.parametrize("coordinates", ["month time", "time month"])
def test_scalar_date_precedes_a_scalar_month(tmp_path, coordinates):
    dataset = make_ramp(["2019-07-03T12"]).isel(time=0).assign_coords(month=7)
    dataset.thetao.encoding["coordinates"] = coordinates
    assert read_start_date(tmp_path, dataset, **INSTANTS) == "2019-07-03 12:00:00"


def test_contradictory_scalar_dates_need_start_date(tmp_path):
    dataset = make_dataset(10).assign_coords(a=((), 36, HOUR_UNITS), b=((), 60, HOUR_UNITS))
    assert "start_date = " in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    read_initial_state(tmp_path, dataset, start_date="2019-01-02")


def test_dated_coordinate_precedes_a_record_index(solver):
    dataset = make_ramp(MONTHS[9:21] + 14 * 24).swap_dims(time="time_counter")
    dataset["time_counter"] = ("time_counter", np.arange(1, 13), {"axis": "T"})
    solver.write_input(dataset)
    assert solver.read_forcing("2020-06-16") == 18


def test_instants_of_nemo_lie_at_time_instant(solver):
    dataset = make_ramp(DAYS[:5] + 12, cell_methods="time: point").rename(time="time_counter")
    instants = ("time_counter", dataset.time_counter.values + 12, HOUR_UNITS)
    solver.write_input(dataset.assign_coords(time_instant=instants))
    assert solver.read_forcing("2019-01-03", **INSTANTS) == 11


@pytest.mark.parametrize("form", ["period", "periods", "period dimension", "valid", "valid 2D"])
def test_forecast_lies_at_its_valid_time(solver, tmp_path, form):
    dataset = make_ramp(DAYS[:9] + 12)
    dataset.time.attrs["standard_name"] = "forecast_reference_time"
    period = {"units": "hours", "standard_name": "forecast_period"}
    stepped = dataset.expand_dims("step").assign_coords(step=("step", [72], period))
    valid_hours = dataset.time.values + 72
    dataset = {
        "period": dataset.assign_coords(period=((), 72, period)),
        "periods": dataset.assign_coords(period=("time", [72] * 9, period)),
        "period dimension": stepped,
        "valid": dataset.assign_coords(valid_time=("time", valid_hours, HOUR_UNITS)),
        "valid 2D": stepped.assign_coords(valid_time=(("step", "time"), [valid_hours], HOUR_UNITS)),
    }[form]
    solver.write_input(dataset)
    assert solver.read_forcing("2019-01-05 12:00") == 11
    for index in (1, [1]):
        assert (
            read_start_date(tmp_path, dataset.isel(time=index), **INSTANTS) == "2019-01-05 12:00:00"
        )


@pytest.mark.parametrize(
    ("attributes", "year_days"),
    [
        ({"calendar_type": "NOLEAP"}, 365),
        ({"calendar_type": "THIRTY_DAY_MONTHS"}, 360),
        ({"month_lengths": np.diff(MONTHS[:13]).astype(int) // 24}, 365),
        ({"month_lengths": [30] * 12, "calendar": "model"}, 360),
        ({"month_lengths": [29] * 12}, 348),
    ],
)
def test_calendar_in_another_attribute_is_used_or_refused(solver, attributes, year_days):
    attributes = attributes | {"units": "days since 1900-01-01"}
    times = 119 * year_days + np.arange(9) + 0.5
    solver.write_input(make_ramp(DAYS[:9]).assign_coords(time=("time", times, attributes)))
    if year_days == 348:
        assert "month_lengths" in read_refusal(solver)
    else:
        assert solver.read_forcing("2019-01-03 12:00") == pytest.approx(12, abs=0.1)


@pytest.mark.parametrize("clock", [" 1200", "T1200Z", " 1300 +0100", " 600"])
def test_clock_time_without_a_colon_is_not_a_time_zone(solver, clock):
    dataset = make_ramp(DAYS[0] + np.arange(30))
    dataset.time.attrs["units"] += clock
    solver.write_input(dataset)
    if clock == " 600":
        assert "units=" in read_refusal(solver)
    else:
        assert solver.read_forcing("2019-01-01 15:00") == 13


def test_yearly_files_with_the_history_of_a_climatology_stay_dated(solver):
    stamps = DAYS[0] + 36 + 72 * np.arange(243)
    for index, part in enumerate([stamps[:122], stamps[122:]]):
        dataset = make_records(part, [10 + 5 * index] * len(part))
        solver.write_input(dataset.assign_attrs(history="cdo ymonmean a b"), f"sst_{index}.nc")
    assert {
        solver.read_forcing(f"2019-06-1{day}", path="sst_*.nc", **INSTANTS) for day in range(3)
    } == {10}


def test_file_name_in_the_history_does_not_mark_a_climatology(solver):
    solver.write_input(
        make_ramp(MONTHS[12:24]).assign_attrs(history="cdo remapbil,ymonmean.nc a b")
    )
    assert "repeat = false" in read_refusal(solver)
    assert "cover the run" in read_refusal(solver, repeat=False, convention="monthly-means")


def test_daily_climatology_may_start_in_a_leap_year(solver):
    starts = np.delete(np.datetime64("1992-01-01T00") + 24 * np.arange(366), 59)
    solver.write_input(make_records(starts + 12, 10 + np.arange(365) / 10, [starts, DAYS[1:366]]))
    assert solver.read_advised_forcing("2030-02-28 12:00", {"repeat": True}) == 15.8


@pytest.mark.parametrize(
    ("spacing_hours", "operator"),
    [
        (24, "inttime,2019-01-01,00:00:00,1mon"),
        (48, "inttime,2019-01-01,00:00:00,1day"),
        (48, "intntime,2"),
        (6, "selhour,0"),
        (6, "select,hour=0"),
        (6, "seltimestep,1/400/4"),
        (24, "select,day=1"),
        (24, "seltimestep,1,32,60,91"),
        (24, "seltimestep,1/90/1"),
        (24, "seltimestep,30,31,32,33,34"),
        (24, "selday,1"),
        (24, "selday,1/31"),
    ],
)
def test_records_that_cdo_sampled_need_a_key(solver, tmp_path, spacing_hours, operator):
    hours = np.arange(0, 100 * 24, spacing_hours)
    solver.write_input(
        make_records(np.datetime64("2019-01-01T00") + hours, 10 + hours / 240), "all.nc"
    )
    subprocess.run(["cdo", "-s", operator, "all.nc", "input.nc"], cwd=tmp_path, check=True)
    assert solver.read_advised_forcing("2019-02-01", INSTANTS) == pytest.approx(13.1, abs=0.01)


@pytest.mark.parametrize("day", ["06-16", "06-29", "07-04T12:00", "07-15"])
def test_annual_means_with_off_centre_stamps_need_a_key(solver, day):
    solver.write_input(make_ramp([f"{year}-{day}" for year in (2017, 2018, 2019)], **MEAN))
    assert 'time_stamp = "end"' in read_refusal(solver)
    assert solver.read_forcing(f"2018-{day}", time_stamp="centre") == 11
    assert solver.read_advised_forcing("2018-07-02 12:00", {"convention": "annual-means"}) == 11
