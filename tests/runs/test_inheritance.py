"""The error bound and the tolerances that a continuation takes from a file or an earlier run."""

import json
import shutil
import sys
import tomllib

import numpy as np
import parareal
import pytest
import xarray
from support.harness import (
    BINARY_DIRECTORY,
    REPOSITORY,
    SLOW_JOB,
    SMALL_JOB,
    compute_distance,
    format_toml,
)

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")


@pytest.fixture
def python_client(cluster):
    return parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")


@pytest.mark.parametrize(
    ("options", "name", "step"),
    [([], "slice_00015.f64", 4000), (["--step", 3100], "step_000003100.f64", 3100)],
)
def test_state_file_passes_on_its_bound(cluster, make_job, tmp_path, options, name, step):
    first_id = cluster.complete_run(make_job())
    first = cluster.read_json("fetch", first_id, "--raw", tmp_path / "first", *options)
    source = {"path": f"first/{name}", "step": step}
    run_id = cluster.complete_run(make_job(continue_from=source, steps=100, tolerance=0))
    options = ["--step", step + 100, "--raw"]
    actual = cluster.read_json("fetch", run_id, *options, tmp_path / "actual")
    expected = cluster.read_json("serial", make_job(steps=5000), *options, tmp_path / "expected")
    error = compute_distance(tmp_path / actual["path"], tmp_path / expected["path"])
    assert 0 < error <= first["error_bound"] < actual["error_bound"] < 1.01 * first["error_bound"]


@pytest.mark.parametrize("change", ["copy", "edit", "other step", "step 0"])
def test_state_file_with_unknown_error_is_refused(cluster, make_job, tmp_path, change):
    path = cluster.read_json("serial", make_job(), "--step", 10, "--raw", tmp_path)["path"]
    if change == "copy":
        path = str(shutil.copyfile(path, tmp_path / "copy.f64"))
    elif change == "edit":
        (np.fromfile(path) * 1.001).tofile(path)
    source = {"path": path, "step": {"other step": 11, "step 0": 0}.get(change, 10)}
    keys = {"continue_from": source, "steps": 100, "tolerance": 0}
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.1}}
    for job in (make_job(**keys), make_job(**keys, ensemble=ensemble)):
        for command in (["submit"], ["run", "--in-process"]):
            assert "inherited_error_bound" in cluster.run(*command, job, exit_code=2).stderr
    process = cluster.run("serial", make_job(**keys), "--step", 20, exit_code=2)
    assert "inherited_error_bound" in process.stderr
    for bound in (0, 0.25):
        status = cluster.read_json("run", make_job(**keys, inherited_error_bound=bound))
        assert status["error_bound"] == pytest.approx(bound)


def test_slices_of_an_in_process_run_include_the_inherited_error(client, make_job):
    job_path = make_job(steps=100, slices=2, tolerance=0, inherited_error_bound=0.25)
    slices = client.read_json("run", "--in-process", job_path)["slices"]
    assert [entry["error_bound"] for entry in slices] == pytest.approx([0.25, 0.25])
    assert [entry["own_error_bound"] for entry in slices] == [0, 0]


def test_perturbed_job_with_a_first_step_is_exact(cluster, make_job):
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.1}}
    job = make_job(first_step=50, steps=100, tolerance=0, ensemble=ensemble)
    assert cluster.read_json("run", job)["error_bound"] == 0


def test_predecessor_without_a_final_bound_is_refused(cluster, make_job):
    first_id = cluster.complete_run(make_job())
    state = {"shape": [16 * 12 * 6], "sha256": cluster.get_accepted_events(first_id)[-1]["sha256"]}
    cluster.make_client(0).run("plan", make_job(continue_from=first_id))  # Uploads the state.
    model = SMALL_JOB["model"] | {"inputs": {"initial_state": state}}
    job = SMALL_JOB | {"first_step": 4000, "predecessor_run_id": first_id, "model": model}
    run_id = cluster.submit_by_http(job, request_id=f"after {first_id}")
    cluster.run("wait", run_id)
    cluster.run("delete", first_id)
    assert cluster.submit_by_http(job, request_id=f"after {first_id}") == run_id

    cancelled_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.run("cancel", cancelled_id)
    for predecessor_id in (first_id, cancelled_id):
        response = cluster.post_job(job | {"predecessor_run_id": predecessor_id})
        assert response.status == 400
        assert "inherited_error_bound" in response.body["error"]["message"]


@pytest.mark.parametrize(
    ("first_tolerance", "keys", "expected"),
    [(0, {}, 0), (1e-6, {}, 1e-6), (0.1, {}, 1e-3), (0, {"tolerance": 0.1}, 0.1)],
)
def test_stricter_tolerance_is_inherited(cluster, python_client, first_tolerance, keys, expected):
    first = python_client.submit_job(SMALL_JOB | {"steps": 100, "tolerance": first_tolerance})
    run = python_client.submit_job({"continue_from": first.run_id, "steps": 10, "slices": 2} | keys)
    assert cluster.read_json("wait", run.run_id)["tolerance"] == expected


def test_each_variable_keeps_its_tolerance_and_its_bound(start_cluster, tmp_path):
    directory = REPOSITORY / "models/estuary"
    environment = {"PARAREAL_MODEL_DIRECTORY": directory, "PARAREAL_PYTHON": sys.executable}
    cluster = start_cluster(2, environment=environment)
    job_path, result_path = tmp_path / "job.toml", tmp_path / "result.nc"

    def read_result(*arguments):
        cluster.run(*arguments, "--step", 5800, "--output", result_path)
        return xarray.load_dataset(result_path)

    first_job = tomllib.loads((directory / "estuary.toml").read_text())
    job_path.write_text(format_toml(first_job | {"steps": 5800}))
    expected = read_result("serial", job_path)
    first_id = cluster.complete_run(directory / "estuary.toml")
    cluster.run("fetch", first_id, "--raw", tmp_path)
    source = {"path": "slice_00015.f64", "step": 5760}
    for keys, expected_tolerances in (
        ({}, {"salinity": 1e-5}),
        ({"tolerance": 1e-6}, {}),
        ({"tolerances": {}}, {}),
        ({"tolerances": {"temperature": 1e-7}}, {"temperature": 1e-7}),
        ({"tolerances": {"temperature": 1e-7}, "continue_from": source}, {"temperature": 1e-7}),
    ):
        job = {"continue_from": first_id, "steps": 40, "slices": 1, "model": {"name": "estuary"}}
        job_path.write_text(format_toml(job | keys))
        actual = read_result("fetch", cluster.complete_run(job_path))
        assert json.loads(actual.job).get("tolerances", {}) == expected_tolerances
        for name in ("temperature", "salinity"):
            bound = actual.slice_error_bound * actual[name].attrs.get("error_scale", 1)
            assert 0 < abs(actual[name] - expected[name]).max() <= bound


def test_given_bound_of_a_moved_state_file_is_converted(client, make_job, tmp_path):
    directory = REPOSITORY / "models/estuary"
    client.environment = {"PARAREAL_MODEL_DIRECTORY": directory, "PARAREAL_PYTHON": sys.executable}
    model = {"name": "estuary", "cells": 20}
    tolerances = {"temperature": 0.1, "salinity": 0.1}
    job_path = make_job(steps=2400, slices=8, model=model, tolerance=1e-5, tolerances=tolerances)
    bound = client.read_json("run", job_path, "--in-process", "--raw", tmp_path)["error_bound"]

    def compute_total_bound(step_index):
        source = {"path": str(next(tmp_path.rglob("slice_00007.f64"))), "step": step_index}
        keys = {"continue_from": source, "inherited_error_bound": 0.999 * bound}  # As printed.
        job_path = make_job(steps=10, slices=1, model=model, **keys)
        return client.read_json("run", job_path, "--in-process")["error_bound"]

    assert 100 * bound < compute_total_bound(2400) == pytest.approx(compute_total_bound(0))
