"""The periods, samples and regions of [output], in one run and across the joins of a chain."""

import numpy as np
import pytest
import xarray
from support.harness import Client
from support.model_builders import SLAB_JOB, write_slab_python_model

DAY_DURATION_S = 86400
MODEL = {"grid": [12, 8, 4], "dx_m": 40000}


def read_result(client, path, *arguments):
    client.run(*arguments, "--output", path)
    return xarray.load_dataset(path, decode_times=False)


@pytest.mark.parametrize(("means", "day_count"), [("5 months", 151), ("3 years", 1095)])
def test_long_periods_start_in_the_year_of_the_run(client, make_job, tmp_path, means, day_count):
    model = {"grid": [6, 4, 1], "dx_m": 4e5, "dt_s": DAY_DURATION_S, "start_date": "2021-01-01"}
    job_path = make_job(steps=1095, model=model, output={"means": means})
    result = read_result(client, tmp_path / "result.nc", "serial", job_path)
    assert result.time_bounds[0].values.tolist() == [0, day_count * DAY_DURATION_S]
    assert result.sample_count[0] == day_count


@pytest.mark.parametrize(("first_dt_s", "second_dt_s"), [(600, 500), (500, 600)])
def test_day_of_a_join_has_one_sample(cluster, make_job, tmp_path, first_dt_s, second_dt_s):
    model = MODEL | {"start_date": "2021-03-01 12:00:00", "dt_s": first_dt_s}
    steps = 35 * DAY_DURATION_S // first_dt_s
    run_id = cluster.complete_run(make_job(steps=steps, model=model, output={"means": "month"}))
    keys = {"steps": 30 * DAY_DURATION_S // second_dt_s, "model": {"dt_s": second_dt_s}}
    run_id = cluster.complete_run(make_job(**keys, continue_from=run_id))
    result = read_result(cluster, tmp_path / "result.nc", "fetch", run_id, "--chain")
    assert result.sample_count[1] == 30


@pytest.mark.parametrize(
    ("region", "expected_shape"),
    [({"depth_index": [0, 1]}, (2, 8, 4)), ({"x": [0, 1e9]}, (3, 8, 12)), ({}, (4, 8, 12))],
)
def test_region_is_inherited_by_dimension(cluster, make_job, tmp_path, region, expected_shape):
    output = {"snapshots": 1000, "region": {"depth_index": [0, 2], "x_index": [2, 5]}}
    run_id = cluster.complete_run(make_job(model=MODEL, output=output))
    run_id = cluster.complete_run(
        make_job(model={}, continue_from=run_id, output={"region": region})
    )
    result = read_result(cluster, tmp_path / "result.nc", "fetch", run_id)
    assert result.temperature.shape[1:] == expected_shape


@pytest.mark.parametrize(("units", "expected"), [("degrees_east", [0, 350]), ("m", [0])])
def test_units_identify_a_longitude(
    make_job, model_directory, model_environment, tmp_path, units, expected
):
    body = f'config.add_coordinate("x", [0, 350], units="{units}")'
    write_slab_python_model(model_directory, init_body=body)
    client = Client(environment=model_environment)
    output = {"snapshots": 8, "region": {"x": [-30, 30]}}
    for arguments in (
        [make_job(**SLAB_JOB, output=output)],
        [make_job(**SLAB_JOB), "--region", "x=-30:30"],
    ):
        result = read_result(client, tmp_path / "result.nc", "serial", *arguments)
        np.testing.assert_array_equal(np.sort(result.x % 360), expected)


def test_every_adds_no_record_at_a_join(cluster, make_job, tmp_path):
    first_id = cluster.complete_run(make_job(steps=2001))
    run_id = cluster.complete_run(make_job(steps=1500, continue_from=first_id))
    options = ["--chain", "--every", 1000, "--raw", tmp_path / "raw"]
    result = read_result(cluster, tmp_path / "result.nc", "fetch", run_id, *options)
    assert result.step.values.tolist() == [1000, 2000, 3000, 3501]
    assert len(list(tmp_path.glob("raw/*.f64"))) == 4


@pytest.mark.parametrize(
    ("start_date", "dt_s", "expected_format"),
    [("2020-01-01", 86400, None), ("2021-01-01", 86400, 2), ("2020-01-01", 50000, 2)],
)
def test_periods_that_earlier_clients_misread_add_a_job_key(
    cluster, make_job, start_date, dt_s, expected_format
):
    """Release 0.3.0 refuses a stored job with an unknown key."""
    model = {"grid": [6, 4, 1], "dx_m": 4e5, "dt_s": dt_s, "start_date": start_date}
    output = {"means": "5 months", "sampling": "1 day"}
    run_id = cluster.complete_run(make_job(steps=400, model=model, output=output))
    job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    assert job.get("min_client_format") == expected_format
    cluster.wait_for_state(cluster.submit_by_http(job), "complete")
