"""The [output] table: means and snapshots that the cluster computes."""

import subprocess

import numpy as np
import pytest
import xarray
from support.harness import SLOW_JOB, TEST_MODEL_ENVIRONMENT, Client, write_job
from support.netcdf_files import make_dataset, make_input, solve_job

# 70 days of 144 steps, in slices that end inside days and months.
JOB = {
    "steps": 10080,
    "slices": 16,
    "splitting": True,
    "model": {"grid": [24, 16, 6], "start_date": "2021-01-20"},
}
REGION = {"depth_index": [0, 3], "x": [10000, 90000]}
OUTPUT = {"means": "month", "snapshots": "20 days", "region": REGION}
SERIES_VARIABLES = ["temperature", "ocean_heat_content", "error_bound"]


def write_output_job(directory, output=OUTPUT, **keys):
    return write_job(directory / "job.toml", **(JOB | keys), output=output)


def write_dataset(client, path, *arguments):
    client.run(*arguments, "--output", path)
    return xarray.load_dataset(path)


def assert_same_series(directory, first_name, second_name):
    for suffix in (".nc", ".snapshots.nc"):
        first, second = (
            xarray.load_dataset(directory / (name + suffix))[SERIES_VARIABLES]
            for name in (first_name, second_name)
        )
        xarray.testing.assert_equal(first, second)


def test_means_and_snapshots_are_within_their_bounds_of_the_serial_states(cluster, tmp_path):
    output = OUTPUT | {"precision": "float32", "compression": True}
    job_path = write_output_job(tmp_path, output, splitting=False)
    run_id = cluster.complete_run(job_path)
    assert cluster.read_json("verify", run_id, "--serial", "--recompute")["error_bound"] > 0
    means = write_dataset(cluster, tmp_path / "run.nc", "fetch", run_id)
    snapshots = xarray.load_dataset(tmp_path / "run.snapshots.nc")
    selection = ("--every", 72, "--region", "depth_index=0:3,x=1e4:9e4")
    states = write_dataset(cluster, tmp_path / "states.nc", "serial", job_path, *selection)

    dates = [[time.strftime("%m-%d") for time in pair] for pair in means.time_bounds.values]
    assert dates == [["01-20", "02-01"], ["02-01", "03-01"], ["03-01", "03-31"]]
    assert means.sample_count.values.tolist() == [12, 28, 30]
    assert snapshots.step.values.tolist() == [2880, 5760, 8640]
    assert means.temperature.shape == (3, 4, 16, 16)
    assert means.temperature.dtype == np.float32
    assert means.temperature.encoding["zlib"]
    for name, bound_name in [
        ("temperature", "error_bound"),
        ("ocean_heat_content", "ocean_heat_content_error_bound"),
    ]:
        noon_states = states[name][states.time.dt.hour == 12]
        for series, expected in [
            (means, noon_states.groupby("time.month").mean()),
            (snapshots, states[name].sel(time=snapshots.time)),
        ]:
            errors = np.nanmax(np.abs(series[name].values - expected.values).reshape(3, -1), axis=1)
            assert (errors <= series[bound_name].values).all()
    assert means.attrs["error_bound"] == means.error_bound.max() <= 1.001e-3


def test_float32_rounding_is_part_of_the_bound(tmp_path):
    odd_region = {"depth_index": [0, 2], "y_index": [5, 9], "x_index": [8, 14]}
    datasets = {}
    for precision in ("float64", "float32"):
        job_path = write_output_job(
            tmp_path, {"means": "month", "precision": precision, "region": odd_region}
        )
        datasets[precision] = write_dataset(Client(), tmp_path / "means.nc", "serial", job_path)
    difference = abs(datasets["float64"].temperature - datasets["float32"].temperature)
    errors = difference.max(["depth", "y", "x"])
    assert (datasets["float64"].error_bound < 1e-12).all()
    assert ((errors > 1e-7) & (errors <= datasets["float32"].error_bound)).all()


@pytest.mark.parametrize("precision", ["float64", "float32"])
def test_runs_at_zero_tolerance_give_the_serial_files(cluster, tmp_path, precision):
    cost = {"step_cost_us": 400, "mode": "sleep"}  # Enough for a gang to gain.
    output = OUTPUT | {"precision": precision}
    job_path = write_output_job(tmp_path, output, tolerance=0, cost=cost)
    run_id = cluster.complete_run(job_path)
    cluster.run("fetch", run_id, "--output", tmp_path / "run.nc")
    cluster.run("serial", job_path, "--output", tmp_path / "serial.nc")
    Client().run("run", job_path, "--in-process", "--output", tmp_path)
    assert_same_series(tmp_path, "run", "serial")
    assert_same_series(tmp_path, "job", "serial")


def test_region_variables_and_series_can_be_selected(tmp_path):
    def write_selection(*options):
        return write_dataset(Client(), tmp_path / "part.nc", "serial", job_path, *options)

    job_path = write_output_job(tmp_path)
    means = write_selection()
    part = write_selection("--region", "y=20000:50000, depth_index=1", "--variables", "temperature")
    expected = means.temperature.sel(y=slice(20000, 50000)).isel(depth=[1])
    xarray.testing.assert_identical(part.temperature, expected)
    assert "ocean_heat_content" not in part
    integrals = write_selection("--variables", "ocean_heat_content")
    xarray.testing.assert_identical(integrals.ocean_heat_content, means.ocean_heat_content)
    assert "temperature" not in integrals
    assert write_selection("--series", "states").temperature.shape == (16, 6, 16, 24)


def test_cdo_reads_the_dates_without_warnings(tmp_path):
    Client().run("serial", write_output_job(tmp_path), "--output", tmp_path / "means.nc")
    command = ["cdo", "-s", "showdate", tmp_path / "means.nc"]
    process = subprocess.run(command, capture_output=True, text=True, check=True)
    assert process.stdout.split() == ["2021-01-26", "2021-02-15", "2021-03-16"]
    assert process.stderr == ""


@pytest.mark.parametrize(
    ("output", "options", "message"),
    [
        ({"mean": "month"}, [], "output.mean"),
        ({"means": "fortnight"}, [], "output.means"),
        ({"means": "day"}, [], "output.sampling"),
        ({"snapshots": "year"}, [], "selects none of steps=10080"),
        (OUTPUT | {"region": {"latitude": [0, 1]}}, [], "each of [depth, x, y]"),
        (OUTPUT | {"region": {"depth": [700, 0]}}, [], "minimum <= maximum"),
        ({"means": "month"}, ["--series", "snapshots"], "one of [means, states]"),
        (OUTPUT, ["--region", "x=0:5000"], "selects no value"),
        (OUTPUT, ["--region", "x=5000:"], "NAME=MINIMUM:MAXIMUM"),
        (OUTPUT, ["--variables", "salinity"], "one of [temperature, ocean_heat_content]"),
    ],
)
def test_invalid_request_is_refused_without_a_file(tmp_path, output, options, message):
    job_path = write_output_job(tmp_path, output)
    process = Client().run("serial", job_path, "--output", tmp_path / "a.nc", *options, exit_code=2)
    assert message in process.stderr
    assert list(tmp_path.iterdir()) == [job_path]


def test_model_without_fields_has_means_by_step_and_index(tmp_path):
    client = Client(environment=TEST_MODEL_ENVIRONMENT)
    output = {"means": 10, "sampling": 1, "region": {"index": [1, 2]}}
    job_path = write_output_job(tmp_path, output, steps=30, slices=4, model={"name": "test-ring"})
    means = write_dataset(client, tmp_path / "means.nc", "serial", job_path)
    states = write_dataset(client, tmp_path / "states.nc", "serial", job_path, "--every", 1)
    assert means["index"].values.tolist() == [1, 2]
    samples = states.state.values[:, 1:3].astype(np.longdouble).reshape(3, 10, 2)
    errors = abs(means.state.values - samples.mean(axis=1)).max(axis=1)
    assert (errors <= means.error_bound.values).all()


def test_partial_result_has_only_finished_periods(cluster, tmp_path):
    run_id = cluster.submit(write_output_job(tmp_path, {"means": 23, "sampling": 1}, **SLOW_JOB))
    cluster.wait_for_slices(run_id, 3)
    cluster.run("cancel", run_id)
    means = write_dataset(cluster, tmp_path / "means.nc", "fetch", run_id, "--partial")
    assert means.sample_count.values.tolist() == [23] * (10 * means.attrs["accepted_count"] // 23)


def make_forcing(spacing_hours):
    hours = np.arange(0, 97, spacing_hours)
    dataset = make_dataset(15 + 5 * np.sin(2 * np.pi * hours / 24).reshape(-1, 1, 1, 1))
    dataset.thetao.attrs["cell_methods"] = "time: point"
    return dataset.assign_coords(time=("time", hours, {"units": "hours since 2019-01-01"}))


@pytest.mark.parametrize(
    ("model", "spacing_hours", "expected_sampling"),
    [
        ({"inputs": {"surface_temperature": make_input()}}, 1, 1),
        ({"inputs": {"boundary_temperature": make_input(convention="instants")}}, 6, 1),
        ({"inputs": {"surface_temperature": make_input(convention="daily-means")}}, 24, "day"),
        ({"grid": [8, 8, 4], "weather": True}, None, 1),
        ({"grid": [8, 8, 4]}, None, "day"),
        ({"name": "soil-heat"}, None, 1),
    ],
)
def test_default_sampling_resolves_the_forcing(tmp_path, model, spacing_hours, expected_sampling):
    if spacing_hours:
        make_forcing(spacing_hours).to_netcdf(tmp_path / "input.nc")
        model = model | {"start_date": "2019-01-01", "region": {"levels_m": [5]}}
    actual, expected = (
        solve_job(tmp_path, model, steps=288, output={"means": "month"} | keys)[0]
        for keys in ({}, {"sampling": expected_sampling})
    )
    xarray.testing.assert_identical(actual, expected)


def test_region_may_cross_the_date_line(tmp_path):
    make_dataset(10, lon=(160.0, 170.0, 180.0, 190.0, 200.0)).to_netcdf(tmp_path / "input.nc")
    model = {"inputs": {"initial_temperature": make_input()}}
    output = {"snapshots": 1, "region": {"longitude": [170, -170]}}
    for result, _ in (
        solve_job(tmp_path, model, output=output),
        solve_job(tmp_path, model, "--region", "longitude=170:-170"),
    ):
        assert result.longitude.values.tolist() == [170, 180, 190]


@pytest.mark.parametrize(
    ("grid_limits", "limits"), [([-180, 180], [150, -150]), ([0, 360], [-30, 30])]
)
def test_region_may_cross_the_seam_of_a_global_grid(cluster, tmp_path, grid_limits, limits):
    longitudes = np.arange(5.0, 360, 10)
    make_dataset(5 + longitudes / 20, lon=longitudes).to_netcdf(tmp_path / "input.nc")
    model = {"inputs": {"initial_temperature": make_input()}, "region": {"longitude": grid_limits}}
    output = {"snapshots": 1, "region": {"longitude": limits}}
    run_id = cluster.complete_run(
        write_output_job(tmp_path, output, model=model, steps=1, slices=1)
    )
    actual = write_dataset(cluster, tmp_path / "run.nc", "fetch", run_id)
    assert actual.longitude.values.tolist() == list(range(limits[0] + 5, limits[0] + 60, 10))
    assert (actual.longitude_bounds.values.mean(axis=1) == actual.longitude).all()
    whole = solve_job(tmp_path, model)[0].temperature
    expected = whole.assign_coords(longitude=whole.longitude % 360).sel(
        longitude=actual.longitude.values % 360
    )
    np.testing.assert_array_equal(actual.temperature, expected)
