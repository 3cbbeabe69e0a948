"""A job file that a new job would refuse or read differently still returns its stored run."""

import json

import numpy as np
import pytest
from harness import write_job
from netcdf_files import STILL_LAYER, make_dataset, make_input, make_records, solve_job

JOB = {"steps": 4, "slices": 1, "tolerance": 0}


@pytest.mark.parametrize("ensemble", [{}, {"ensemble": {"values": {"model.dt_s": [600, 300]}}}])
@pytest.mark.parametrize("input_name", ["surface_temperature", "eastward_velocity"])
def test_job_without_a_deciding_key_returns_its_stored_run(cluster, tmp_path, input_name, ensemble):
    """The key gives the job that release 8fb0f03 stored for the file without it."""
    if input_name == "surface_temperature":
        dataset = make_records(np.datetime64("2019-03") + np.arange(6), 10 + np.arange(6))
        keys = {"time_stamp": "start"}
    else:
        dataset = make_dataset(0.1, lat=np.arange(40.0, 46), lon=np.arange(10.0, 16))
        dataset.thetao.attrs["units"] = "m/s"
        keys = {"allow_adjustment": True}
    dataset.to_netcdf(tmp_path / "input.nc")

    def submit_job(input_keys, request_id=tmp_path.name, exit_code=0, **job_keys):
        inputs = {input_name: make_input(**input_keys)}
        model = STILL_LAYER | {"start_date": "2019-05-01", "dt_s": 600, "inputs": inputs}
        job_path = write_job(tmp_path / "job.toml", **JOB | ensemble | job_keys, model=model)
        return cluster.run("submit", job_path, "--request-id", request_id, exit_code=exit_code)

    expected_output = submit_job(keys).stdout
    process = submit_job({})
    assert process.stdout == expected_output
    assert next(iter(keys)) in process.stderr
    assert next(iter(keys)) in submit_job({}, f"new-{tmp_path.name}", exit_code=2).stderr
    assert "another job" in submit_job({}, exit_code=2, steps=5).stderr
    dataset.thetao.values *= 2
    dataset.to_netcdf(tmp_path / "input.nc")
    assert not submit_job({}, exit_code=2).stdout


def test_width_ratio_without_a_margin_returns_its_stored_run(cluster, tmp_path):
    """Release 8fb0f03 averaged cells that were just over 1.5 times as wide as the file's."""
    # The second model cell lies on a source point, and the values are constant around the others.
    dataset = make_dataset([8, 8, 8, 16, 8, 8, 8], lon=16 * np.arange(7.0))
    dataset.to_netcdf(tmp_path / "input.nc")
    width = 24 + 1 / 64
    basin = make_dataset(8, lon=[48 - width, 48, 48 + width])
    basin.to_netcdf(tmp_path / "basin.nc")
    inputs = {
        "initial_temperature": make_input(path="basin.nc"),
        "surface_temperature": make_input(),
    }
    result, _ = solve_job(tmp_path, STILL_LAYER | {"inputs": inputs}, **JOB)
    job_path, job = tmp_path / "job.toml", json.loads(result.job)
    cluster.make_client(0).run("plan", job_path)  # Uploads the inputs.
    means = cluster.upload_array([8, (8 * width + 8 * 16) / width, 8] * 2)
    job["model"]["inputs"]["surface_temperature"]["sha256"] = means["sha256"]
    run_id = cluster.submit_by_http(job, "width-ratio")
    process = cluster.run("submit", job_path, "--request-id", "width-ratio")
    assert run_id in process.stdout
    assert "other input values" in process.stderr
