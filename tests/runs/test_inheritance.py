"""The error bound and the tolerances that a continuation takes from a file or an earlier run."""

import json
import sys
import tomllib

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


@pytest.mark.parametrize(("options", "step"), [([], 4000), (["--step", 3100], 3100)])
def test_restart_file_passes_on_its_bound(cluster, make_job, tmp_path, options, step):
    first_id = cluster.complete_run(make_job())
    first = cluster.read_json("fetch", first_id, "--restart", tmp_path / "restart.nc", *options)
    source = {"path": "restart.nc"}
    run_id = cluster.complete_run(make_job(continue_from=source, steps=100, tolerance=0))
    options = ["--step", step + 100, "--raw"]
    actual = cluster.read_json("fetch", run_id, *options, tmp_path / "actual")
    expected = cluster.read_json("serial", make_job(steps=5000), *options, tmp_path / "expected")
    error = compute_distance(tmp_path / actual["path"], tmp_path / expected["path"])
    assert 0 < error <= first["error_bound"] < actual["error_bound"] < 1.01 * first["error_bound"]


def test_raw_file_is_not_continued(cluster, make_job, tmp_path):
    path = cluster.read_json("serial", make_job(), "--step", 10, "--raw", tmp_path)["path"]
    keys = {"continue_from": {"path": path, "step": 10}, "steps": 100, "tolerance": 0}
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.1}}
    for job in (make_job(**keys), make_job(**keys, ensemble=ensemble)):
        for command in (["submit"], ["run", "--in-process"]):
            assert "new_chain" in cluster.run(*command, job, exit_code=2).stderr
    assert "new_chain" in cluster.run("serial", make_job(**keys), "--step", 20, exit_code=2).stderr


def test_local_solves_include_the_inherited_error(cluster, make_job, tmp_path):
    first_id = cluster.complete_run(make_job())
    bound = cluster.read_json("status", first_id)["error_bound"]
    job = {"steps": 100, "slices": 2, "tolerance": 0}
    cluster.run("serial", make_job(**job, continue_from=first_id), "--restart", tmp_path / "a.nc")
    job_path = make_job(**job, continue_from={"path": "a.nc"})
    slices = cluster.read_json("run", "--in-process", job_path)["slices"]
    assert [entry["error_bound"] for entry in slices] == pytest.approx([bound, bound])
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
    cluster.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    source = {"path": "restart.nc"}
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
