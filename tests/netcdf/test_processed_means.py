"""Means that cdo, NCO and xarray wrote apply at their centres, directly or with an advised key."""

import shlex
import subprocess

import numpy as np
import pytest
import xarray
from support.input_advice import select_choices
from support.netcdf_files import CommandSolver, make_input, make_records, read_initial_state

MONTHS = (np.datetime64("2019-01") + np.arange(37)).astype("datetime64[h]")
MONTH_CENTRES = MONTHS[:-1] + np.diff(MONTHS) // 2
STAMPS = {"start": MONTHS[:-1], "centre": MONTH_CENTRES, "end": MONTHS[1:] - 24}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def make_months(position="start", **attributes):
    """Each mean equals its centre in days / 40, so 2020-06-01 has the value 517 / 40."""
    return make_records(
        STAMPS[position], (MONTH_CENTRES - MONTHS[0]).astype(float) / 960, **attributes
    )


def run_tool(solver, dataset, command, keeps_bounds=True):
    dataset.to_netcdf(solver.directory / "source.nc", unlimited_dims=["time"])
    subprocess.run(
        [*shlex.split(command), "source.nc", "input.nc"], cwd=solver.directory, check=True
    )
    result = xarray.load_dataset(solver.directory / "input.nc", decode_times=False)
    if not keeps_bounds:
        solver.write_input(result[["thetao"]])
    return result


def assert_centred(solver, **advised_keys):
    assert 40 * solver.read_advised_forcing("2020-06-01", advised_keys) == pytest.approx(517, abs=1)


@pytest.mark.parametrize("position", STAMPS)
@pytest.mark.parametrize(
    ("operators", "convention"),
    [
        ("yearmonmean", "annual-means"),
        ("--timestat_date last yearmonmean", "annual-means"),
        ("seasmean", "seasonal-means"),
        ("timselmean,3", "quarterly-means"),
        ("seasmean", "months-of-bounds"),
        ("timselmean,2", "months-of-bounds"),
        ("runmean,2", "months-of-bounds"),
        ("runmean,12", "months-of-bounds"),
        ("runmean,3 -seasmean", "months-of-bounds"),
        ("runmean,2 -runmean,12", "months-of-bounds"),
        ("runmean,12 -settbounds,month", "time-bounds"),
        ("yearmonmean -settbounds,month", None),
        ("timselmean,2 -settbounds,month", None),
    ],
)
def test_cdo_mean_of_months(solver, position, operators, convention):
    run_tool(solver, make_months(position), f"cdo -s -L {operators}")
    assert_centred(solver, **({"convention": convention} if convention else {}))


@pytest.mark.parametrize("position", STAMPS)
@pytest.mark.parametrize("keeps_bounds", [False, True])
@pytest.mark.parametrize(("season", "stamp"), [("DJF", "middle"), ("JJA", "last")])
def test_cdo_mean_of_one_season(solver, monkeypatch, position, keeps_bounds, season, stamp):
    """The history does not record CDO_TIMESTAT_DATE."""
    monkeypatch.setenv("CDO_TIMESTAT_DATE", stamp)
    dataset = make_months(position).isel(time=slice(2, 35))
    run_tool(solver, dataset, f"cdo -s -L seasmean -selseas,{season}", keeps_bounds)
    refusal = solver.read_refusal({"surface_temperature": make_input()})
    select_choices(refusal, convention="seasonal-means")
    value = solver.read_forcing("2020-06-01", convention="seasonal-means", max_gap_days=366)
    assert 40 * value == pytest.approx(517, abs=1)


def test_cdo_mean_of_months_that_another_tool_selected(solver):
    dataset = make_months().isel(time=np.isin(np.arange(36) % 12, [5, 6, 7, 8]))
    run_tool(solver, dataset, "cdo -s yearmean")
    value = solver.read_advised_forcing(
        "2020-06-01", {"convention": "months-of-bounds"}, max_gap_days=366
    )
    assert 40 * value == pytest.approx(517, abs=1)


@pytest.mark.parametrize("position", STAMPS)
def test_running_mean_without_bounds_is_refused(solver, position):
    run_tool(solver, make_months(position), "cdo -s runmean,2", keeps_bounds=False)
    assert "cdo settbounds" in solver.read_refusal({"surface_temperature": make_input()})


def test_overlapping_bounds_are_refused_without_a_history(solver):
    run_tool(solver, make_months(), "cdo -s --no_history runmean,12")
    assert_centred(solver, convention="months-of-bounds")


@pytest.mark.parametrize("position", STAMPS)
@pytest.mark.parametrize(("count", "convention"), [(3, "quarterly-means"), (12, "annual-means")])
def test_nco_mean_of_months(solver, position, count, convention):
    run_tool(solver, make_months(position), f"ncra -O --mro -d time,0,,{count},{count}")
    assert_centred(solver, convention=convention)


@pytest.mark.parametrize(
    ("frequency", "label", "keys"),
    [
        ("1D", "left", {"convention": "daily-means"}),
        ("1D", "right", {"time_stamp": "end"}),
        ("5D", "left", {"time_stamp": "start"}),
        ("MS", "left", {"convention": "monthly-means"}),
        ("MS", "right", {"time_stamp": "end"}),
        ("M", "right", {"convention": "monthly-means"}),
        ("QS-DEC", "left", {"convention": "seasonal-means"}),
        ("AS", "left", {"convention": "annual-means"}),
    ],
)
def test_xarray_mean_of_instants(solver, frequency, label, keys):
    """xarray writes no bounds, and keeps cell_methods."""
    hours = np.arange(3, 1096 * 24, 6)
    dataset = xarray.decode_cf(
        make_records(MONTHS[0] + hours, hours / 960, cell_methods="time: point")
    )
    if frequency.endswith("D"):
        dataset = dataset.sel(time=slice("2020-05-12", "2020-06-20"))
    solver.write_input(dataset.resample(time=frequency, label=label).mean(keep_attrs=True))
    value = solver.read_advised_forcing("2020-06-01", keys)
    assert 40 * value == pytest.approx(517, abs=0.2)


@pytest.mark.parametrize("operator", ["daymean", "monmean"])
def test_cdo_mean_of_hours_needs_no_key(solver, operator):
    hours = 24 * 456 + np.arange(122 * 24)
    run_tool(solver, make_records(MONTHS[0] + hours, hours / 960), f"cdo -s {operator}")
    assert 40 * solver.read_forcing("2020-06-01") == pytest.approx(517, abs=0.05)


@pytest.mark.parametrize(
    ("operators", "convention", "expected_date"),
    [
        ("timmean -selyear,2019", "annual-means", "2019-07-02 12:00:00"),
        ("timmean -seltimestep,10/12", "quarterly-means", "2019-11-16 00:00:00"),
        ("timmean -seltimestep,1,2", "months-of-bounds", "2019-01-30 12:00:00"),
    ],
)
def test_single_cdo_mean_gives_the_initial_date(
    solver, tmp_path, operators, convention, expected_date
):
    dataset = run_tool(solver, make_months(), f"cdo -s -L {operators}")
    assert "start_date = " in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    result, _ = read_initial_state(tmp_path, dataset, {"convention": convention})
    assert str(result.time.values[0]) == expected_date


@pytest.mark.parametrize(
    ("stamps", "convention", "summer_centre"),
    [
        (["02-28", "05-31", "08-31", "11-30"], "seasonal-means", "07-17"),
        (["12-31", "05-31", "08-31", "11-30"], "seasonal-means", "07-17"),
        (["02-01", "05-01", "08-01", "11-01"], "seasonal-means", "07-17"),
        (["03-31", "06-30", "09-30", "12-31"], "quarterly-means", "08-16"),
        (["03-01", "06-01", "09-01", "11-01"], "quarterly-means", "08-16"),
    ],
)
def test_cdo_seasonal_climatology(solver, stamps, convention, summer_centre):
    """The file is synthetic because cdo 2.1.1 intermittently writes invalid stamps for it."""
    dataset = make_records([f"2019-{stamp}" for stamp in stamps], [10, 11, 12, 13])
    solver.write_input(dataset.assign_attrs(history="cdo yseasmean days.nc input.nc"))
    keys = {"convention": convention, "repeat": True}
    assert solver.read_advised_forcing(f"2021-{summer_centre}", keys) == 12
