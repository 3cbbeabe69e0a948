"""A restart file continues a run exactly, wherever it is copied, and a raw file starts a chain."""

import hashlib
import json
import os
import shutil
import sys

import netCDF4
import numpy as np
import pytest
import xarray
from support.harness import REPOSITORY, SMALL_JOB
from support.netcdf_files import make_dataset, make_input

MODEL = SMALL_JOB["model"] | {"start_date": "2021-03-01", "horizontal_diffusivity_m2_s": 80}
JOB = {"steps": 400, "slices": 4, "model": MODEL}
CONTINUATION = JOB | {"continue_from": {"path": "restart.nc"}, "model": {}}


@pytest.fixture
def restart_path(client, make_job, tmp_path):
    """A copy of only the bytes of the file."""
    client.run("serial", make_job(**JOB), "--restart", tmp_path / "original.nc")
    return shutil.copyfile(tmp_path / "original.nc", tmp_path / "restart.nc")


def test_file_has_the_exact_state_with_its_digest_clock_and_bound(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(model=MODEL, output={"means": 1000, "sampling": 10}))
    path = tmp_path / "restart.nc"
    summary = cluster.read_json("fetch", run_id, "--restart", path, "--output", tmp_path / "m.nc")
    assert (summary["restart"], summary["means"]["record_count"]) == (str(path), 4)
    last_event = cluster.get_accepted_events(run_id)[-1]
    restart = xarray.load_dataset(path, use_cftime=True)
    assert restart.state.shape == (6, 12, 16)
    assert hashlib.sha256(restart.state.values.tobytes()).hexdigest() == last_event["sha256"]
    assert restart.state_sha256 == last_event["sha256"]
    assert restart.error_bound.item() == last_event["error_bound"] > 0
    assert (restart.step.item(), str(restart.time.item())) == (4000, "2021-03-28 18:40:00")


def test_continuation_inherits_the_model_and_equals_one_solve(client, make_job, restart_path):
    expected = client.read_json("serial", make_job(**JOB | {"steps": 800}), "--step", 800)
    next_path = restart_path.with_name("next.nc")
    actual = client.read_json("serial", make_job(**CONTINUATION), "--restart", next_path)
    assert (actual["step_index"], actual["sha256"]) == (800, expected["sha256"])


@pytest.mark.usefixtures("restart_path")
def test_clock_continues_under_another_step_duration(client, make_job, tmp_path):
    job_path = make_job(**CONTINUATION | {"model": {"dt_s": 300}})
    client.run("serial", job_path, "--output", tmp_path / "result.nc")
    result = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)
    assert result.time.values[-1] == 400 * 600 + 400 * 300


def test_bound_is_converted_to_the_norm_of_the_continuation(start_cluster, make_job, tmp_path):
    directory = REPOSITORY / "models/estuary"
    environment = {"PARAREAL_MODEL_DIRECTORY": directory, "PARAREAL_PYTHON": sys.executable}
    cluster = start_cluster(2, environment=environment)
    job = {"slices": 8, "model": {"name": "estuary", "cells": 20}}
    tolerances = {"temperature": 0.1, "salinity": 0.1}
    run_id = cluster.complete_run(
        make_job(**job, steps=2400, tolerance=1e-5, tolerances=tolerances)
    )
    bound = cluster.read_json("fetch", run_id, "--restart", tmp_path / "restart.nc")["error_bound"]
    assert xarray.load_dataset(tmp_path / "restart.nc").state.error_scale.tolist() == [8192, 8192]

    def solve_serially(**keys):
        cluster.run("serial", make_job(**job, **keys), "--output", tmp_path / "result.nc")
        return xarray.load_dataset(tmp_path / "result.nc").isel(time=-1)

    actual = solve_serially(steps=10, continue_from={"path": "restart.nc"}, tolerances={})
    error_k = abs(actual.temperature - solve_serially(steps=2410).temperature).max()
    assert bound < error_k <= actual.temperature_error_bound


def test_inputs_must_be_repeated_and_then_give_the_bits_of_one_solve(client, make_job, tmp_path):
    axes = {"lat": np.arange(40.0, 46), "lon": np.arange(10.0, 16)}
    make_dataset(10, **axes).to_netcdf(tmp_path / "input.nc")
    inputs = {"initial_temperature": make_input(), "surface_temperature": make_input()}
    job = JOB | {"model": {"inputs": inputs}}
    client.run("serial", make_job(**job), "--step", 150, "--restart", tmp_path / "restart.nc")
    expected = client.read_json("serial", make_job(**job), "--step", 400)
    arguments = ["serial", make_job(**CONTINUATION | job), "--step", 400]
    assert client.read_json(*arguments)["sha256"] == expected["sha256"]

    del inputs["surface_temperature"]
    process = client.run("serial", make_job(**CONTINUATION | job), "--step", 400, exit_code=2)
    assert "model.inputs lacks surface_temperature" in process.stderr
    make_dataset(11, **axes).to_netcdf(tmp_path / "input.nc")
    assert "initial_temperature would change" in client.run(*arguments, exit_code=2).stderr


def test_omitted_edges_open_no_further_edge(client, make_job, tmp_path):
    dataset = make_dataset(10, lat=np.arange(40.0, 46), lon=np.arange(10.0, 16))
    dataset.to_netcdf(tmp_path / "input.nc")
    inputs = {
        "initial_temperature": make_input(),
        "boundary_temperature": make_input(edges=["east"]),
    }
    job = JOB | {"model": {"inputs": inputs}}
    client.run("serial", make_job(**job), "--restart", tmp_path / "restart.nc")
    client.run("serial", make_job(**CONTINUATION | job), "--step", 401)
    inputs["boundary_temperature"] = make_input()
    process = client.run("serial", make_job(**CONTINUATION | job), "--step", 401, exit_code=2)
    assert "edges" in process.stderr


@pytest.mark.parametrize("sampling", [{}, {"sampling": "day"}])
def test_output_is_inherited_with_only_an_explicit_sampling(client, make_job, tmp_path, sampling):
    job_path = make_job(**JOB, output={"means": "month"} | sampling)
    client.run("serial", job_path, "--restart", tmp_path / "restart.nc")
    job_path = make_job(**CONTINUATION | {"model": {"weather": True}})
    client.run("serial", job_path, "--output", tmp_path / "means.nc")
    output = json.loads(xarray.load_dataset(tmp_path / "means.nc").job)["output"]
    assert (output["means"], output["sampling"]) == ("1 month", "1 day" if sampling else "1 step")


@pytest.mark.parametrize("name", ["state", "step", "time", "error_bound", "error_scale", "job"])
def test_edited_file_is_refused(client, make_job, restart_path, name):
    with netCDF4.Dataset(restart_path, "a") as dataset:
        if name == "job":
            dataset.job = dataset.job.replace('"dt_s":600', '"dt_s":300')
        elif name == "error_scale":
            dataset["state"].error_scale = 2.0
        else:
            dataset[name][...] += 1
    process = client.run("serial", make_job(**CONTINUATION), "--step", 500, exit_code=2)
    assert "edited or damaged" in process.stderr


def test_other_files_are_refused(client, make_job, restart_path):
    arguments = ["serial", make_job(**CONTINUATION), "--step", 500]
    restart_path.write_bytes(restart_path.read_bytes()[:-100])
    assert "continue_from.path" in client.run(*arguments, exit_code=2).stderr
    client.run("serial", make_job(**JOB), "--output", restart_path)
    assert "not a restart file" in client.run(*arguments, exit_code=2).stderr


def test_restart_file_replaces_neither_an_input_nor_a_result(client, make_job, restart_path):
    content = restart_path.read_bytes()
    client.run("serial", make_job(**CONTINUATION), "--restart", restart_path, exit_code=2)
    options = ["--restart", restart_path, "--output", restart_path]
    assert "--restart" in client.run("serial", make_job(**JOB), *options, exit_code=2).stderr
    assert restart_path.read_bytes() == content


@pytest.mark.parametrize(
    ("keys", "expected_message"),
    [
        ({"inherited_error_bound": 0}, "unknown key inherited_error_bound"),
        ({"first_step": 1}, "first_step"),
        ({"continue_from": {"path": "restart.nc", "step": 0}}, "continue_from.step"),
        ({"continue_from": {"path": "restart.nc", "run": "c8d6289be066ceec"}}, "{ run, slice }"),
        ({"continue_from": 5}, "run ID in quotes"),
    ],
)
@pytest.mark.usefixtures("restart_path")
def test_invalid_keys_are_refused(client, make_job, keys, expected_message):
    process = client.run("serial", make_job(**CONTINUATION | keys), "--step", 500, exit_code=2)
    assert expected_message in process.stderr


def test_raw_file_only_starts_a_new_chain(cluster, make_job, tmp_path):
    cluster.run("fetch", cluster.complete_run(make_job()), "--raw", tmp_path / "raw")
    assert len(list((tmp_path / "raw").iterdir())) == SMALL_JOB["slices"]
    source = {"path": "raw/slice_00015.f64", "step": 4000}
    assert not [name for name in os.listxattr(tmp_path / source["path"]) if "parareal" in name]
    assert "--restart" in cluster.run("submit", make_job(continue_from=source), exit_code=2).stderr

    job_path = make_job(continue_from=source | {"new_chain": True}, steps=100, tolerance=0)
    cluster.run("fetch", cluster.complete_run(job_path), "--output", tmp_path / "result.nc")
    with netCDF4.Dataset(tmp_path / "result.nc") as result:
        assert "from the given state at step 4000" in result.certificate
        assert result.getncattr("error_bound") == 0
