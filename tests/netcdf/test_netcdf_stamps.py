"""Which coordinate dates a record, and where in its interval the stamp lies."""

import subprocess

import netCDF4
import numpy as np
import pytest
import xarray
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
def test_centred_means_of_an_even_month_count_stay_at_their_stamps(
    solver, month_count, first_month
):
    limits = MONTHS[first_month::month_count]
    stamps = limits[:-1] + np.diff(limits) // 2
    solver.write_input(make_ramp(stamps, [limits[:-1], limits[1:]], **MEAN)[["thetao"]])
    assert solver.read_forcing(f"{stamps[2]}:00") == 12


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
    assert "set time_stamp" in read_refusal(solver)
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
    assert solver.read_forcing(f"{centre} {zone}") == 15


@pytest.mark.parametrize("spacing_days", [29, 30, 31])
@pytest.mark.parametrize("first_day", [0, 9])
def test_equidistant_records_are_not_monthly(solver, spacing_days, first_day):
    stamps = DAYS[first_day::spacing_days]
    solver.write_input(make_ramp(stamps))
    assert "set time_stamp" in read_refusal(solver)
    assert "set time_stamp" in read_refusal(solver, time_index=[3, 4])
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
    assert [solver.read_forcing(centre) for centre in centres] == [12, 13]


def test_instants_with_bounds_stay_at_their_stamps(solver, tmp_path):
    dataset = make_ramp(MONTHS[1:7], [MONTHS[:6], MONTHS[1:7]], cell_methods="time: point")
    assert read_start_date(tmp_path, dataset, time_index=2) == "2019-04-01 00:00:00"
    assert solver.read_forcing("2019-04-01") == 12


@pytest.mark.parametrize("position", ["middle", "last"])
def test_cdo_mean_of_instants_is_not_an_instant(solver, tmp_path, position):
    solver.write_input(
        make_records(DAYS[:90], np.arange(1, 91) / 2, cell_methods="time: point"), "daily.nc"
    )
    command = ["cdo", "-s", "--timestat_date", position, "monmean", "daily.nc", "input.nc"]
    subprocess.run(command, cwd=tmp_path, check=True)
    if position == "last":
        assert "set time_stamp" in read_refusal(solver)
    keys = {"time_stamp": "end"} if position == "last" else {}
    assert solver.read_forcing("2019-02-15", **keys) == pytest.approx(23, abs=0.3)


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
    assert "set time_stamp" in read_refusal(solver)
    assert solver.read_forcing("2019-02-15", time_stamp="start") == pytest.approx(23, abs=0.3)


def test_subdaily_avg_period_declares_a_mean(solver):
    dataset = make_ramp(DAYS[0] + 6 * np.arange(8))
    dataset.time.attrs["avg_period"] = "0000-00-00 06:00:00"
    solver.write_input(dataset)
    assert "set time_stamp" in read_refusal(solver)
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
    assert read_start_date(tmp_path, dataset) == "2019-07-03 12:00:00"


def test_contradictory_scalar_dates_need_start_date(tmp_path):
    dataset = make_dataset(10).assign_coords(a=((), 36, HOUR_UNITS), b=((), 60, HOUR_UNITS))
    assert "set model.start_date" in read_initial_state(tmp_path, dataset, exit_code=2)[1]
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
    assert solver.read_forcing("2019-01-03") == 11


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
        assert read_start_date(tmp_path, dataset.isel(time=index)) == "2019-01-05 12:00:00"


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
    assert {solver.read_forcing(f"2019-06-1{day}", path="sst_*.nc") for day in range(3)} == {10}


def test_file_name_in_the_history_does_not_mark_a_climatology(solver):
    solver.write_input(
        make_ramp(MONTHS[12:24]).assign_attrs(history="cdo remapbil,ymonmean.nc a b")
    )
    assert "cover the run" in read_refusal(solver)


def test_daily_climatology_may_start_in_a_leap_year(solver):
    starts = np.delete(np.datetime64("1992-01-01T00") + 24 * np.arange(366), 59)
    solver.write_input(make_records(starts + 12, 10 + np.arange(365) / 10, [starts, DAYS[1:366]]))
    assert solver.read_forcing("2030-02-28 12:00") == 15.8


@pytest.mark.parametrize(
    ("spacing_hours", "operator", "is_refused"),
    [
        (24, "inttime,2019-01-01,00:00:00,1mon", True),
        (48, "inttime,2019-01-01,00:00:00,1day", True),
        (48, "intntime,2", True),
        (6, "selhour,0", True),
        (6, "select,hour=0", True),
        (6, "seltimestep,1/400/4", True),
        (24, "select,day=1", True),
        (24, "seltimestep,1,32,60,91", True),
        (24, "seltimestep,1/90/1", False),
        (24, "seltimestep,30,31,32,33,34", False),
        (24, "selday,1", True),
        (24, "selday,1/31", False),
    ],
)
def test_records_that_cdo_sampled_need_time_stamp(
    solver, tmp_path, spacing_hours, operator, is_refused
):
    hours = np.arange(0, 100 * 24, spacing_hours)
    solver.write_input(
        make_records(np.datetime64("2019-01-01T00") + hours, 10 + hours / 240), "all.nc"
    )
    subprocess.run(["cdo", "-s", operator, "all.nc", "input.nc"], cwd=tmp_path, check=True)
    if is_refused:
        assert "time_stamp" in solver.read_refusal({"surface_temperature": make_input()})
        assert solver.read_forcing("2019-02-01", time_stamp="centre") == pytest.approx(
            13.1, abs=0.01
        )
    else:
        assert solver.read_forcing("2019-02-01 12:00") == pytest.approx(13.1, abs=0.01)


def write_monthly_means(solver, stamps=MONTHS[:36], time_attributes=None, **attributes):
    """Each mean equals its centre in days / 40."""
    centres_days = (MONTH_CENTRES[:36] - MONTHS[0]).astype(float) / 24
    dataset = make_records(stamps, centres_days / 40, **attributes)
    dataset.time.attrs |= time_attributes or {}
    dataset.to_netcdf(solver.directory / "months.nc", unlimited_dims=["time"])


def write_cdo_mean(solver, operators, **keys):
    write_monthly_means(solver, **keys)
    command = ["cdo", "-s", *operators.split(), "months.nc", "input.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)


@pytest.mark.parametrize(
    "operators",
    [
        "seasmean",
        "yearmonmean",
        "timselmean,2",
        "runmean,2",
        "runmean,12",
        "yearmean -seasmean",
        "--timestat_date last yearmean",
        "yearmonmean -settbounds,month",
        "runmean,3 -settbounds,month",
    ],
)
def test_cdo_mean_of_era5_months_includes_its_last_month(solver, operators):
    write_cdo_mean(solver, operators, GRIB_stepType="avgua")
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)


@pytest.mark.parametrize(
    ("operators", "attributes"),
    [
        ("runmean,3", {}),
        ("yearmean", {}),
        ("runmean,3 -seasmean", {"GRIB_stepType": "avgua"}),
        ("yearmean", {"time_attributes": {"avg_period": "0000-01-00 00:00:00"}}),
    ],
)
def test_cdo_bounds_that_may_omit_a_month_are_refused(solver, operators, attributes):
    write_cdo_mean(solver, operators, **attributes)
    assert "settbounds,month" in read_refusal(solver)
    assert 40 * solver.read_forcing("2019-09-08", time_stamp="centre") == pytest.approx(265, abs=1)


@pytest.mark.parametrize(
    "operators",
    ["yearmonmean", "seasmean", "timselmean,3", "runmean,3", "seasmean -settbounds,month"],
)
def test_cdo_mean_of_month_end_stamps_includes_its_first_month(solver, operators):
    write_cdo_mean(solver, operators, stamps=MONTHS[1:37] - 24)
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)


def test_cdo_mean_of_selected_month_end_stamps_is_refused(solver):
    write_cdo_mean(solver, "yearmean -selmon,6/8", stamps=MONTHS[1:37] - 24)
    assert "settbounds,month" in read_refusal(solver)


@pytest.mark.parametrize(
    "operators",
    [
        "yearmean -selmon,6/8",
        "yearmonmean -selmon,6,7,8",
        "seasmean -selseas,JJA",
        "selseas,JJA -seasmean",
        "seasmean -selmon,12,1,2",
        "--timestat_date last seasmean -selseas,JJA",
    ],
)
@pytest.mark.parametrize("stamps", [MONTHS[:36], MONTHS[1:37] - 24], ids=["start", "end"])
def test_cdo_bounds_that_omit_a_selected_month_are_refused(solver, operators, stamps):
    write_cdo_mean(solver, operators, stamps=stamps)
    assert "settbounds,month" in read_refusal(solver)
    write_cdo_mean(solver, f"{operators} -settbounds,month", stamps=stamps)
    assert 40 * solver.read_forcing("2020-06-01", max_gap_days=400) == pytest.approx(517, abs=1)


@pytest.mark.parametrize("day", ["07-02", "07-02T12:00", "07-03"])
def test_centred_annual_means_stay_at_their_stamps(solver, day):
    solver.write_input(make_ramp([f"{year}-{day}" for year in (2019, 2020, 2021)], **MEAN))
    assert solver.read_forcing(f"2020-{day}") == 11


def remove_time_bounds(solver):
    dataset = xarray.load_dataset(solver.directory / "input.nc", decode_times=False)
    solver.write_input(dataset[["thetao"]])


@pytest.mark.parametrize(
    ("operators", "is_refused"),
    [
        ("timselmean,3", True),
        ("seasmean", True),
        ("runmean,12", True),
        ("runmean,3", False),
        ("--timestat_date first timselmean,3", False),
        ("settaxis,2019-01-01,00:00:00,3mon -timselmean,3", False),
    ],
)
def test_cdo_mean_of_era5_months_without_bounds_needs_known_stamps(solver, operators, is_refused):
    write_cdo_mean(solver, operators, GRIB_stepType="avgua")
    remove_time_bounds(solver)
    if is_refused:
        assert "keep the bounds" in read_refusal(solver)
    else:
        assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)


@pytest.mark.parametrize("operators", ["timselmean,3", "timselmean,6", "seasmean"])
def test_cdo_mean_of_centred_era5_months_needs_no_bounds(solver, operators):
    write_cdo_mean(solver, operators, stamps=MONTH_CENTRES[:36], GRIB_stepType="avgua")
    remove_time_bounds(solver)
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)


@pytest.mark.parametrize("operators", ["seasmean", "timselmean,2", "timselmean,3", "runmean,12"])
@pytest.mark.parametrize("stamps", [MONTHS[:36], MONTHS[1:37] - 24], ids=["start", "end"])
def test_off_centre_cdo_mean_of_unmarked_months_needs_its_bounds(solver, operators, stamps):
    write_cdo_mean(solver, f"{operators} -settbounds,month", stamps=stamps)
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)
    remove_time_bounds(solver)
    assert "keep the bounds" in read_refusal(solver)


@pytest.mark.parametrize(
    ("operators", "stamps"),
    [
        ("timselmean,2", MONTH_CENTRES[:36]),
        ("seasmean", MONTH_CENTRES[:36]),
        ("timselmean,6", MONTH_CENTRES[:36]),
        ("runmean,3", MONTHS[1:37] - 24),
        ("--timestat_date last timselmean,3", MONTHS[1:37] - 24),
    ],
)
def test_cdo_mean_of_unmarked_months_with_known_stamps_needs_no_bounds(solver, operators, stamps):
    write_cdo_mean(solver, operators, stamps=stamps)
    remove_time_bounds(solver)
    assert 40 * solver.read_forcing("2020-06-01", max_gap_days=400) == pytest.approx(517, abs=1.5)


@pytest.mark.parametrize("position", ["first", "last"])
@pytest.mark.parametrize("operators", ["seasmean -selseas,JJA", "selseas,JJA -seasmean"])
def test_off_centre_cdo_mean_of_one_season_needs_its_bounds(solver, position, operators):
    write_cdo_mean(solver, f"--timestat_date {position} {operators}", stamps=MONTH_CENTRES[:36])
    assert 40 * solver.read_forcing("2020-06-01", max_gap_days=400) == pytest.approx(517, abs=1)
    remove_time_bounds(solver)
    assert "has no time bounds" in read_refusal(solver)


@pytest.mark.parametrize("stamps", [MONTH_CENTRES[:36], MONTHS[1:37] - 24], ids=["centre", "end"])
def test_two_even_running_means_need_their_bounds(solver, stamps):
    write_cdo_mean(solver, "runmean,2 -runmean,12", stamps=stamps)
    remove_time_bounds(solver)
    assert "keep the bounds" in read_refusal(solver)


@pytest.mark.parametrize("operator", ["ensmean", "divc,2 -add"])
def test_even_running_means_of_two_operands_need_their_bounds(solver, operator):
    write_cdo_mean(solver, "copy", GRIB_stepType="avgua")
    (solver.directory / "input.nc").rename(solver.directory / "operand.nc")
    operands = ["-runmean,12", "operand.nc"] * 2
    command = ["cdo", "-s", *operator.split(), *operands, "input.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)
    remove_time_bounds(solver)
    assert "keep the bounds" in read_refusal(solver)


def test_odd_running_mean_of_an_even_one_needs_its_bounds(solver):
    write_cdo_mean(solver, "runmean,3 -runmean,12")
    remove_time_bounds(solver)
    assert "keep the bounds" in read_refusal(solver)


def test_cdo_selection_after_lost_bounds_of_settbounds_is_refused(solver):
    write_cdo_mean(solver, "settbounds,month", GRIB_stepType="avgua")
    remove_time_bounds(solver)
    (solver.directory / "input.nc").rename(solver.directory / "months.nc")
    command = ["cdo", "-s", "yearmean", "-selmon,6/8", "months.nc", "input.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)
    assert "omit one month" in read_refusal(solver)


def test_cdo_mean_after_settbounds_keeps_its_bounds(solver):
    operators = "yearmean -selmon,6/8 -settbounds,month"
    write_cdo_mean(solver, operators, stamps=MONTH_CENTRES[:36], GRIB_stepType="avgua")
    assert 40 * solver.read_forcing("2020-06-01", max_gap_days=400) == pytest.approx(517, abs=1)


def test_nco_mean_of_era5_months_needs_the_key_time_stamp(solver):
    """The file is synthetic, with the stamps and the history of `ncra`."""
    stamps = MONTHS[0] + (MONTHS[:36] - MONTHS[0]).reshape(-1, 6).mean(axis=1)
    dataset = make_ramp(stamps, GRIB_stepType="avgua")
    solver.write_input(dataset.assign_attrs(history="ncra --mro -d time,0,,6,6 in.nc input.nc"))
    assert "first-of-month records" in read_refusal(solver)
    assert solver.read_forcing(f"{stamps[1]}:00", time_stamp="centre") == 11


@pytest.mark.parametrize("operators", ["selmon,7", "select,month=7"])
def test_cdo_selection_of_one_month_stays_at_its_stamps(solver, operators):
    write_cdo_mean(solver, operators, stamps=MONTH_CENTRES[:36], **MEAN)
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=1)


def test_single_cdo_mean_of_era5_months_is_steady(solver):
    write_cdo_mean(solver, "timmean", GRIB_stepType="avgua")
    assert 40 * solver.read_forcing("2019-09-08") == pytest.approx(548, abs=1)


@pytest.mark.parametrize(
    ("stamps", "operators", "summer_centre"),
    [
        (["02-28", "05-31", "08-31", "11-30"], "yseasmean", "07-17"),
        (["12-31", "05-31", "08-31", "11-30"], "yseasmean", "07-17"),
        (["02-01", "05-01", "08-01", "11-01"], "-yseasavg", "07-17"),
        (["03-31", "06-30", "09-30", "12-31"], "yseasmean", "08-16"),
        # The next five have CDO_SEASON_START=JAN.
        (["03-16", "06-16", "09-16", "11-16"], "yseasmean", "08-16"),
        (["03-01", "06-01", "09-01", "11-01"], "yseasmean", "08-16"),
        (["02-15", "06-16", "09-16", "11-16"], "yseasmean", "08-16"),
        (["02-15", "05-16", "08-16", "11-16"], "yseasmean -seasmean", "08-16"),
        (["02-01", "05-01", "08-01", "11-01"], "yseasmean -seasmean", "08-16"),
        (["02-15", "05-16", "08-16", "11-16"], "--timestat_date last yseasmean -seasmean", "07-17"),
        (["01-15", "04-15", "07-15", "10-15"], "yseasmean -seasmean", "07-15"),
        (["02-15", "05-15", "08-15", "11-15"], "settaxis,2019-02-15,0,3mon -yseasmean", "08-15"),
    ],
)
def test_cdo_seasonal_climatology_applies_at_centres_of_seasons(
    solver, stamps, operators, summer_centre
):
    """The file is synthetic because cdo 2.1.1 intermittently writes invalid stamps for it."""
    dataset = make_ramp([f"2019-{stamp}" for stamp in stamps])
    solver.write_input(dataset.assign_attrs(history=f"cdo {operators} days.nc input.nc"))
    assert solver.read_forcing(f"2021-{summer_centre}") == 12


def test_single_cdo_season_or_quarter_needs_start_date(tmp_path):
    dataset = make_ramp(["2019-03-16T12"]).assign_attrs(history="cdo seltimestep,1 -yseasmean a b")
    assert "set model.start_date" in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    result, _ = read_initial_state(tmp_path, dataset, start_date="2019-02-15")
    assert str(result.time.values[0]) == "2019-02-15 00:00:00"


@pytest.mark.parametrize("day", ["06-16", "06-29", "07-04T12:00", "07-15"])
def test_annual_means_with_off_centre_stamps_need_the_key_time_stamp(solver, day):
    solver.write_input(make_ramp([f"{year}-{day}" for year in (2017, 2018, 2019)], **MEAN))
    assert "set time_stamp" in read_refusal(solver)
    assert solver.read_forcing(f"2018-{day}", time_stamp="centre") == 11
