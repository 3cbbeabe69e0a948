"""Forcing as producers and tools write it gives the right values, or a refusal that names a key."""

import os
import subprocess

import numpy as np
import pytest
import xarray
from support.harness import BINARY_DIRECTORY
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    PythonSolver,
    make_dataset,
    make_input,
    make_records,
    read_flux,
    read_initial_state,
    write_basin,
    write_flux,
)

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")
with_both_clients = pytest.mark.parametrize("solver", ["command", "python"], indirect=True)

MONTHS = np.datetime64("2019-01") + np.arange(37)
HOURS = np.datetime64("2019-01-01T00") + np.arange(73)
SQUARE = {"lat": [40.0, 41.0, 42.0], "lon": [10.0, 11.0, 12.0]}
COAST = {"lon": [10.0, 11.0, 12.0, 13.0]}
DOWNWARD_FLUX = {"units": "W m-2", "positive": "down"}
UPWARD_NAME = {"standard_name": "surface_upward_latent_heat_flux"}


@pytest.fixture
def solver(request, tmp_path):
    if getattr(request, "param", "command") == "python":
        return PythonSolver(tmp_path, request.getfixturevalue("cluster"))
    return CommandSolver(tmp_path)


def make_monthly_means(stamps=MONTHS[:-1]):
    """The mean of month k, counted from January 2019, is 10 + k."""
    return make_records(stamps, 10 + np.arange(36), [MONTHS[:-1], MONTHS[1:]])


def remove_bounds(dataset):
    dataset = dataset.drop_vars("limits").copy(deep=True)
    del dataset.time.attrs["bounds"]
    return dataset


def read_forcing_refusal(solver, date="2019-01-16", **keys):
    return solver.read_refusal({"surface_temperature": make_input(**keys)}, start_date=date)


@with_both_clients
def test_dated_year_repeats_only_if_the_job_says_so(solver):
    solver.write_input(make_monthly_means())
    keys = {"time_index": [0, 11]}
    assert solver.read_forcing("2019-06-16", **keys) == 15
    assert "repeat = true" in read_forcing_refusal(solver, "2020-06-16", **keys)
    assert solver.read_forcing("2020-06-16", repeat=True, **keys) == 15
    assert solver.read_forcing("2020-06-16") == 27
    assert "36 records span 3.00 years" in read_forcing_refusal(solver, repeat=True)


@pytest.mark.parametrize("count", [2, 3])
def test_part_of_a_year_is_no_cycle(solver, count):
    limits = MONTHS[: 3 * count + 1 : 3]
    solver.write_input(make_records(limits[:-1], [10] * count, [limits[:-1], limits[1:]]))
    assert "cover the run" in read_forcing_refusal(solver, "2019-11-16")
    assert "max_gap_days" in read_forcing_refusal(solver, "2019-11-16", repeat=True)


@pytest.mark.parametrize(
    ("name", "attributes", "is_climatology"),
    [
        ("time", {"modulo": " "}, True),
        ("time", {"climatology": "limits"}, True),
        ("time", {"units": "hours since 0000-01-01", "calendar": "noleap"}, True),
        ("thetao", {"cell_methods": "time: mean within years time: mean over years"}, True),
        ("time", {"units": "hours since 0001-01-01"}, False),
    ],
)
def test_only_a_climatology_repeats_by_default(solver, name, attributes, is_climatology):
    dataset = make_monthly_means().isel(time=slice(12))
    dataset[name].attrs.update(attributes)
    solver.write_input(dataset)
    if is_climatology:
        assert solver.read_forcing("2030-06-16") == 15
    keys = {"repeat": False} if is_climatology else {}
    assert "repeat = true" in read_forcing_refusal(solver, "2030-06-16", **keys)


def test_running_annual_means_are_dated(solver):
    solver.write_input(make_records(MONTHS[6:30], 10 + np.arange(24), [MONTHS[:24], MONTHS[12:36]]))
    assert solver.read_advised_forcing(
        "2019-10-01", {"convention": "time-bounds"}, time_index=[0, 11]
    ) == pytest.approx(13, abs=0.1)
    assert "cover the run" in read_forcing_refusal(solver, "2020-10-01", time_index=[0, 11])


@with_both_clients
@pytest.mark.parametrize("parts", [(range(6), range(18, 24)), ([0], [2]), ([0, 12], [24])])
def test_absent_files_are_a_gap(solver, parts):
    for index, months in enumerate(parts):
        solver.write_input(make_monthly_means().isel(time=list(months)), f"sst_{index}.nc")
    assert "max_gap_days" in read_forcing_refusal(solver, path="sst_*.nc", convention="time-bounds")
    assert "do not adjoin" in read_forcing_refusal(solver, path="sst_*.nc")
    value = solver.read_forcing(
        "2019-02-15", path="sst_*.nc", max_gap_days=400, convention="time-bounds"
    )
    assert value == pytest.approx(11, abs=0.05)


def test_wildcard_that_matches_one_dated_record_is_not_steady(solver):
    solver.write_input(make_monthly_means().isel(time=[0]))
    assert "repeat = true" in read_forcing_refusal(solver, "2020-06-16", path="inp*.nc")
    assert solver.read_forcing("2020-06-16", path="inp*.nc", repeat=True) == 10
    assert solver.read_forcing("2020-06-16") == 10


def write_year_directories(solver):
    for index, year in enumerate(["2019", "2020"]):
        (solver.directory / year).mkdir()
        dataset = make_monthly_means().isel(time=slice(12 * index, 12 * index + 12))
        solver.write_input(dataset, f"{year}/sst.nc")


@pytest.mark.parametrize("path", ["20??/*.nc", "*/sst.nc"])
def test_directory_without_permission_is_refused(solver, tmp_path, path):
    write_year_directories(solver)
    assert solver.read_forcing("2020-06-16", path=path) == 27
    command = [BINARY_DIRECTORY / "parareal", "serial", "job.toml", "--output", "result.nc"]
    if os.geteuid() == 0:  # Permissions do not apply to root while it has these capabilities.
        command = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search", *command]
    (tmp_path / "2020").chmod(0)
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    (tmp_path / "2020").chmod(0o755)
    assert process.returncode == 2
    assert "cannot read the directory 2020: Permission denied" in process.stderr


@with_both_clients
def test_link_to_an_absent_directory_is_refused(solver, tmp_path):
    write_year_directories(solver)
    (tmp_path / "2021").symlink_to(tmp_path / "unmounted")
    assert "2021: No such file" in read_forcing_refusal(solver, path="20??/sst.nc")


@with_both_clients
@pytest.mark.parametrize(
    ("stamps", "other_stamps", "keys"),
    [
        (MONTHS[1:], MONTHS[1:], {"time_stamp": "end"}),
        (MONTHS[:-1], MONTHS[1:], {"time_stamp": "end"}),
        (MONTHS[1:], MONTHS[:-1] + np.timedelta64(15, "D"), {"convention": "instants"}),
    ],
    ids=["end-end", "start-end", "end-centre"],
)
def test_key_of_a_file_without_bounds_leaves_the_bounds_of_others(
    solver, stamps, other_stamps, keys
):
    solver.write_input(make_monthly_means(stamps).isel(time=slice(5, 17)), "sst_1.nc")
    solver.write_input(remove_bounds(make_monthly_means(other_stamps)).isel(time=[17]), "sst_2.nc")
    assert solver.read_advised_forcing("2019-12-16 12:00", keys, path="sst_*.nc") == 21
    assert solver.read_forcing("2020-06-16", path="sst_*.nc", **keys) == 27


@pytest.mark.parametrize("count", [2, 5])
def test_transposed_and_partly_missing_bounds_apply(solver, count):
    dataset = make_monthly_means(MONTHS[1:]).isel(time=slice(5, 5 + count))
    dataset.limits[-1] = np.nan
    solver.write_input(dataset.transpose())
    assert solver.read_advised_forcing("2019-06-16", {"time_stamp": "end"}) == 15
    assert solver.read_forcing("2019-07-16 12:00", time_stamp="end") == 16


@pytest.mark.parametrize(
    ("stamps", "cell_methods", "convention", "expected"),
    [
        (["2019-01-01", "2019-02-01"], "time: mean", "monthly-means", "2019-01-16 12"),
        (["2019-07-31", "2019-08-31"], "", "monthly-means", "2019-07-16 12"),
        (["2019-07-01", "2019-08-01"], "time: point", "instants", "2019-07-01 00"),
        (["2019-07-10", "2019-07-11"], "time: area: mean", "daily-means", "2019-07-10 12"),
        (["2019-07-10", "2019-07-11"], "", "instants", "2019-07-10 00"),
        (["2019-07-15", "2019-08-15"], "time: mean", None, "2019-07-16 12"),
        (["2019-07-15", "2019-08-15"], "", None, "2019-07-15 00"),
        (["2019-07-10T12", "2019-07-11T12"], "time: mean", None, "2019-07-10 12"),
    ],
)
def test_initial_date_does_not_depend_on_merging(
    tmp_path, stamps, cell_methods, convention, expected
):
    merged = make_records(stamps, [10, 10], cell_methods=cell_methods)
    keys = {"convention": convention} if convention else {}
    for dataset in (merged, merged.isel(time=[0]), merged.isel(time=0)):
        if keys or dataset is not merged:
            message = read_initial_state(tmp_path, dataset, {"time_index": 0}, exit_code=2)[1]
            assert "start_date = " in message
            select_choices(message, **keys)
        if keys or dataset is merged:
            result, _ = read_initial_state(tmp_path, dataset, {"time_index": 0} | keys)
            assert str(result.time.values[0]) == f"{expected}:00:00"


@pytest.mark.parametrize(
    ("first_index", "cell_methods", "time_attributes"),
    [
        (1, "", {}),
        (4, "", {}),
        (4, "time: mean", {}),
        (0, "", {"bounds": "dropped"}),
        (0, "time: mean", {"calendar": "noleap"}),
    ],
)
def test_monthly_means_that_may_be_stamped_at_their_ends_need_the_key_time_stamp(
    solver, first_index, cell_methods, time_attributes
):
    dataset = make_records(MONTHS[:12], 10 + np.arange(12), cell_methods=cell_methods)
    dataset.time.attrs |= time_attributes
    solver.write_input(dataset.isel(time=slice(first_index, None)))
    assert "has no time bounds" in read_forcing_refusal(solver, "2019-06-16")
    assert solver.read_forcing("2019-06-16", time_stamp="start") == 15
    assert solver.read_forcing("2019-06-16", time_stamp="end") == 16


def test_daily_means_from_the_second_day_need_the_key_time_stamp(solver):
    solver.write_input(make_records(HOURS[24::24], [10, 11, 12], cell_methods="time: mean"))
    assert 'time_stamp = "end"' in read_forcing_refusal(solver, "2019-01-02 12:00")
    assert solver.read_forcing("2019-01-02 12:00", time_stamp="end") == 11


def test_overlapping_records_match_although_float_rounds_their_times(solver):
    dataset = make_records(HOURS[:40], 10 + np.arange(40))
    solver.write_input(dataset.isel(time=slice(8)), "sst_1.nc")
    days = np.float32(43464 + np.arange(40) / 24)
    dataset["time"] = ("time", days, {"units": "days since 1900-01-01"})
    solver.write_input(dataset.isel(time=slice(4, None)), "sst_2.nc")
    assert solver.read_forcing("2019-01-01 10:00", path="sst_*.nc") == 20


def test_file_without_bounds_continues_a_series_without_its_leap_day(solver):
    days = np.datetime64("2020-02-27") + np.array([0, 1, 3, 4])
    solver.write_input(make_records(days[:2], [10, 11], [days[:2], days[:2] + 1]), "sst_1.nc")
    solver.write_input(make_records(days[2:], [12, 13]), "sst_2.nc")
    assert solver.read_forcing("2020-03-01 12:00", path="sst_*.nc", convention="daily-means") == 12


def test_python_client_refuses_an_ambiguous_initial_date(cluster, tmp_path):
    solver = PythonSolver(tmp_path, cluster)
    dataset = make_records(["2019-07-01"], [10], cell_methods="time: mean")
    inputs = {"initial_temperature": solver.write_input(dataset)}
    assert "start_date = " in solver.read_refusal(inputs, start_date=None)


@with_both_clients
@pytest.mark.parametrize("has_leap_day", [False, True])
@pytest.mark.parametrize(("unit", "time_stamp"), [("D", "start"), ("D", "end"), ("h", "end")])
def test_short_records_keep_their_dates_in_a_leap_year(solver, has_leap_day, unit, time_stamp):
    starts = np.arange("2020-02-25", "2020-03-04", dtype=f"datetime64[{unit}]")
    stamps = starts + (time_stamp == "end")
    values = 10 + np.arange(len(starts)) / 8
    is_kept = has_leap_day | (stamps.astype("datetime64[D]") != np.datetime64("2020-02-29"))
    solver.write_input(make_records(stamps[is_kept], values[is_kept]))
    for day in ("2020-02-27", "2020-03-01"):
        date = f"{day} {'12:00' if unit == 'D' else '00:30'}"
        assert (
            solver.read_forcing(date, time_stamp=time_stamp) == values[starts == np.datetime64(day)]
        )


@with_both_clients
def test_overlapping_files_are_accepted_if_their_records_agree(solver):
    dataset = make_records(
        np.datetime64("2019-01-30T12") + 24 * np.arange(5), [10, 11, 12.0001, 13, 14]
    )
    solver.write_input(dataset.isel(time=slice(4)), "sst_1.nc")
    dataset.thetao.encoding = {"dtype": "i2", "scale_factor": 1e-3, "_FillValue": -1}
    solver.write_input(dataset.isel(time=slice(1, 5)), "sst_2.nc")
    assert solver.read_forcing("2019-02-02", path="sst_*.nc") == 12.5
    dataset.thetao[2, 0, 1, 1] = 12.01
    solver.write_input(dataset.isel(time=slice(1, 5)), "sst_2.nc")
    message = read_forcing_refusal(solver, "2019-02-02", path="sst_*.nc")
    assert all(text in message for text in ("2019-02-01 12:00", "sst_1.nc", "sst_2.nc"))


@with_both_clients
@pytest.mark.parametrize(
    "origin",
    [{"GRIB_centre": "ecmf"}, {"GRIB_paramId": 147}, {"long_name": "Surface latent heat flux"}],
)
def test_converted_ecmwf_flux_needs_the_key_positive(solver, origin):
    dataset = make_records(HOURS[:1], [-120], units="W m**-2", **UPWARD_NAME, **origin)
    assert 'positive = "down"' in solver.read_refusal(write_flux(solver, dataset))
    assert read_flux(solver, write_flux(solver, dataset, positive="down"))[0] == -120


@pytest.mark.parametrize(
    ("spacing_hours", "attributes", "keys", "date"),
    [
        (1, {"cell_methods": "time: mean"}, {"time_stamp": "start"}, "2019-01-01 02:30"),
        (1, {"long_name": "Hourly mean flux"}, {"time_stamp": "end"}, "2019-01-01 01:30"),
        (3, {"GRIB_stepType": "avg"}, {"time_stamp": "end"}, "2019-01-01 04:30"),
        (3, {"GRIB_stepType": "avg"}, {"time_stamp": "end", "period_s": 3600}, "2019-01-01 05:30"),
        (24, {"GRIB_stepType": "avg"}, {"time_stamp": "start"}, "2019-01-03 12:00"),
        (24, {"GRIB_stepType": "instant"}, {"time_stamp": "centre"}, "2019-01-03"),
        (120, {"cell_methods": "time: mean"}, {"time_stamp": "end"}, "2019-01-08 12:00"),
        (1, {"GRIB_stepType": "instant"}, {"convention": "instants"}, "2019-01-01 02:00"),
        (1, {}, {"convention": "instants"}, "2019-01-01 02:00"),
    ],
)
def test_mean_with_an_unknown_interval_needs_a_key(solver, spacing_hours, attributes, keys, date):
    stamps = HOURS[0] + spacing_hours * np.arange(5)
    dataset = make_records(stamps, 100 * np.arange(1, 6), **DOWNWARD_FLUX, **attributes)
    assert "has no time bounds" in solver.read_refusal(write_flux(solver, dataset), start_date=date)
    assert read_flux(solver, write_flux(solver, dataset, **keys), date)[0] == 300


@with_both_clients
def test_flux_units_may_be_words(solver):
    dataset = make_records(HOURS[:1], [100], units="watts per square meter", positive="down")
    assert read_flux(solver, write_flux(solver, dataset))[0] == 100


def write_coast(solver):
    floor = make_dataset([0, 10, 10, 10], **COAST)
    return write_basin(solver, **COAST) | {
        "bathymetry": solver.write_input(floor, "floor.nc", units="m")
    }


@with_both_clients
def test_zero_flux_in_the_water_is_data(solver):
    dataset = make_dataset([0, -200, -200, 0], **COAST)
    inputs = write_coast(solver) | {
        "surface_heat_flux": solver.write_input(dataset, **DOWNWARD_FLUX)
    }
    select_choices(solver.read_refusal(inputs), land_value=0)
    inputs["surface_heat_flux"]["land_value"] = 0
    np.testing.assert_array_equal(read_flux(solver, inputs), [np.nan, -200, -200, 0])


def test_zero_that_may_be_land_or_water_needs_the_key_missing_value(solver):
    inputs = write_coast(solver)
    temperature = solver.write_input(make_dataset([0, 5, 5, 0], **COAST))
    assert "missing_value = []" in solver.read_refusal(
        inputs | {"surface_temperature": temperature}
    )
    flux = solver.write_input(make_dataset([0, 0, -200, -200], **COAST), **DOWNWARD_FLUX)
    assert "missing_value = []" in solver.read_refusal(inputs | {"surface_heat_flux": flux})
    for missing_value, expected in ((0, -200), ([], 0)):
        inputs["surface_heat_flux"] = flux | {"missing_value": missing_value}
        assert read_flux(solver, inputs)[1] == expected


def make_daily_fields(value, **axes):
    dataset = make_dataset(np.full((3, 1, 1, 1), value), **axes)
    return dataset.assign_coords(time=HOURS[12::24].astype("datetime64[ns]"))


@with_both_clients
@pytest.mark.parametrize(
    ("selection", "expected_text"),
    [
        (np.s_[1], "record 1 (2019-01-02 12:00:00)"),
        (np.s_[2, 0, 1, 1], "another record has one"),
        (np.s_[:, 1], "the level below has one"),
        (np.s_[:, 1:], "18 of 27 points"),
        (np.s_[..., 0], "9 of 27 points"),
    ],
)
def test_missing_currents_in_the_water_need_the_key_allow_missing(solver, selection, expected_text):
    axes = SQUARE | {"depth": [5.0, 15.0, 25.0]}
    model = {"region": {}, "dt_s": 600}
    inputs = write_basin(solver, [10, 12, 15], **axes)
    dataset = make_daily_fields(0.1, **axes) * xarray.DataArray([1, 2, 3], dims="lat")
    dataset.thetao[selection] = 0
    inputs["eastward_velocity"] = solver.write_input(
        dataset, units="m/s", allow_adjustment=True, missing_value=[]
    )
    expected = solver.compute_surface(inputs, 400, **model)
    dataset.thetao[selection] = np.nan
    solver.write_input(dataset)
    message = solver.read_refusal(inputs, **model)
    assert expected_text in message and "allow_missing = true" in message
    inputs["eastward_velocity"]["allow_missing"] = True
    np.testing.assert_array_equal(solver.compute_surface(inputs, 400, **model), expected)


def test_currents_may_end_one_cell_before_the_coast(solver):
    inputs = write_coast(solver)
    dataset = make_dataset([np.nan, np.nan, 0.1, 0.1], **COAST)
    inputs["eastward_velocity"] = solver.write_input(dataset, units="m/s", allow_adjustment=True)
    assert solver.compute_surface(inputs)[:, 1:] == pytest.approx(10)


def test_half_written_surface_record_is_refused(solver):
    dataset = make_daily_fields(10)
    dataset.thetao[1, 0, 0] = np.nan
    solver.write_input(dataset)
    assert "allow_missing" in read_forcing_refusal(solver, "2019-01-02")
    assert solver.read_forcing("2019-01-02", allow_missing=True) == 10


@pytest.mark.parametrize(
    ("name", "selection", "expected_text"),
    [
        ("surface_temperature", np.s_[1, 0, 4, 4], "another record has one"),
        ("surface_temperature", np.s_[..., 0], "10 of 100 points"),
    ],
)
def test_hole_in_open_water_needs_the_key_allow_missing(solver, name, selection, expected_text):
    axes = {"lat": 40.0 + np.arange(10), "lon": 10.0 + np.arange(10)}
    dataset = make_daily_fields(10, **axes)
    dataset.thetao[selection] = np.nan
    inputs = write_basin(solver, **axes) | {
        "bathymetry": solver.write_input(make_dataset(10, **axes), "floor.nc", units="m"),
        name: solver.write_input(dataset),
    }
    assert expected_text in solver.read_refusal(inputs)
    inputs[name]["allow_missing"] = True
    assert solver.compute_surface(inputs)[4, 4] == 10


@pytest.mark.parametrize("name", ["surface_temperature", "boundary_temperature"])
def test_file_of_deep_levels_does_not_cover_the_surface(solver, name):
    keys = solver.write_input(make_dataset(4, depth=[500.0, 600.0]))
    expected_text = "lies at 500 m" if name == "surface_temperature" else "covers depth 450 to 650"
    assert expected_text in solver.read_refusal(write_basin(solver) | {name: keys})


def test_missing_level_of_the_initial_temperature_is_not_the_floor(tmp_path):
    dataset = make_dataset([[[12]], [[np.nan]], [[8]]], depth=[5.0, 15.0, 25.0])
    assert "the level below has one" in read_initial_state(tmp_path, dataset, exit_code=2)[1]


def test_column_midway_between_water_and_land_is_wet_at_every_level(tmp_path):
    dataset = make_dataset([[12], [np.nan]], depth=[0.0, 100.0])
    region = {
        "longitude": [10, 10.98],
        "latitude": [40.29, 40.57],
        "resolution_degrees": 0.14,
        "levels_m": [1.7 * level for level in range(1, 51)],
    }
    result, _ = read_initial_state(tmp_path, dataset, region=region)
    assert result.temperature.shape == (1, 50, 2, 7)
    np.testing.assert_allclose(result.temperature, 12)


@with_both_clients
@pytest.mark.parametrize("keys", [{"edges": ["west", "east"]}, {}])
def test_open_edge_without_values_is_refused(solver, keys):
    dataset = make_dataset(20, **SQUARE)
    dataset.thetao[0, 1, 0] = np.nan
    inputs = write_basin(solver, **SQUARE) | {
        "boundary_temperature": solver.write_input(dataset, **keys)
    }
    message = solver.read_refusal(inputs)
    assert 'edge "west"' in message and "longitude 10, latitude 41" in message
    inputs["boundary_temperature"]["allow_missing"] = True
    assert solver.compute_surface(inputs)[1] == pytest.approx([10, 10, 20])


def test_continuation_checks_its_inputs_against_the_inherited_coast(cluster, make_job, solver):
    inputs = write_basin(solver, [[10], [np.nan], [10]], **SQUARE)
    run_id = cluster.complete_run(make_job(steps=2, slices=1, model={"inputs": inputs}))
    for values, exit_code in (([[20], [np.nan], [20]], 0), ([[20], [np.nan], [np.nan]], 2)):
        boundary = solver.write_input(make_dataset(values, **SQUARE), edges="west")
        model = {"inputs": {"boundary_temperature": boundary}}
        job_path = make_job(steps=2, slices=1, continue_from=run_id, model=model)
        cluster.run("plan", job_path, exit_code=exit_code)


@with_both_clients
@pytest.mark.parametrize("columns", [[0, 1], [1], 1], ids=["strip", "line", "scalar"])
def test_boundary_file_needs_to_cover_only_the_open_edges(solver, columns):
    dataset = make_dataset([[18], [19], [20]], lat=SQUARE["lat"], lon=[9.0, 10.0])
    inputs = write_basin(solver, **SQUARE)
    inputs["boundary_temperature"] = solver.write_input(dataset.isel(lon=columns), edges="west")
    assert solver.compute_surface(inputs).T.ravel() == pytest.approx([18, 19, 20] + [10] * 6)
    inputs["boundary_temperature"]["edges"] = ["west", "east"]
    assert 'edge "east"' in solver.read_refusal(inputs)


def test_each_edge_may_have_its_own_files(solver):
    solver.write_input(make_daily_fields(20, lat=SQUARE["lat"], lon=[9.0, 10.0]), "edge_west.nc")
    east = make_daily_fields(5, lat=SQUARE["lat"], lon=[12.0, 13.0])
    solver.write_input(east, "edge_east.nc")
    inputs = write_basin(solver, **SQUARE)
    inputs["boundary_temperature"] = make_input(path="edge_*.nc", edges=["west", "east"])
    assert solver.compute_surface(inputs)[1] == pytest.approx([20, 10, 5])
    solver.write_input(east.isel(time=[0, 1]), "edge_east.nc")
    assert 'edge "east"' in solver.read_refusal(inputs)
