"""Ensembles, chains and directories that include a cancelled, retried or thinned run."""

import pytest
from support.harness import poll_until, write_job
from support.scenarios import assert_promise, known_issue

# Saves a slice about every 0.2 s.
PACED_KEYS = {
    "steps": 300,
    "slices": 30,
    "tolerance": 0,
    "cost": {"step_cost_us": 20000, "mode": "sleep"},
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--solve-slots", 2)


@known_issue("promise-223")
def test_ensemble_with_a_retried_member_can_be_extended(cluster, tmp_path):
    def submit_ensemble(count, exit_code):
        ensemble = {"perturbation": {"count": count, "amplitude": 0.01}}
        job_path = write_job(tmp_path / "study.toml", **PACED_KEYS, ensemble=ensemble)
        return cluster.run("submit", job_path, "--request-id", "study", exit_code=exit_code)

    run_id = submit_ensemble(2, exit_code=0).stdout.split()[0]
    cluster.run("cancel", run_id)
    cluster.run("wait", cluster.read_json("retry", run_id)["run_id"])
    cluster.run("delete", run_id)
    process = submit_ensemble(4, exit_code=None)
    members = cluster.send_request(0, "GET", "/v1/ensembles/study").body["members"]
    assert_promise(len(members) == 4, process.stderr)


@known_issue("promise-224")
def test_fetch_completes_its_directory_after_thinning(cluster, tmp_path):
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **PACED_KEYS, keep_every_slices=10))
    cluster.wait_for_slices(run_id, 3)
    cluster.run("hold", run_id)
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "states")
    cluster.run("release", run_id)
    cluster.run("wait", run_id)
    poll_until(lambda: cluster.get_status(run_id)["thinned"], 60)
    process = cluster.run("fetch", run_id, "--raw", tmp_path / "states", exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-225")
def test_step_of_a_complete_chain_is_not_partial(cluster, tmp_path):
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **PACED_KEYS))
    cluster.wait_for_slices(first_id, 4)
    assert cluster.read_json("cancel", first_id)["state"] == "cancelled"
    keys = {"steps": 40, "slices": 4, "continue_from": {"run": first_id, "slice": 3}}
    run_id = cluster.complete_run(write_job(tmp_path / "second.toml", **keys))
    result = cluster.read_json("fetch", run_id, "--chain", "--raw", tmp_path / "raw", "--step", 15)
    assert_promise(not result["partial"], result)


@known_issue("promise-226")
def test_partial_ensemble_has_a_step_that_one_member_lacks(cluster, tmp_path):
    ensemble = {"values": {"cost": {"step_cost_us": [100000, 0]}}}
    job_path = write_job(tmp_path / "study.toml", **PACED_KEYS, ensemble=ensemble)
    slow_id, fast_id = cluster.run("submit", job_path).stdout.split()
    cluster.wait_for_slices(slow_id, 1)
    cluster.run("cancel", slow_id)
    cluster.run("wait", fast_id)
    options = ["--partial", "--step", 300, "--output", tmp_path / "study.nc"]
    process = cluster.run("fetch", "--ensemble", "study", *options, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-228")
def test_retry_keeps_a_continuation_held(cluster, tmp_path):
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **PACED_KEYS))
    job_path = write_job(tmp_path / "second.toml", steps=40, slices=4, continue_from=first_id)
    cluster.run("hold", cluster.submit(job_path))
    cluster.run("cancel", first_id)
    cluster.run("wait", cluster.read_json("retry", first_id)["run_id"])

    def has_completed():
        runs = cluster.read_json("list", "--name", "second")["runs"]
        return any(run["state"] == "complete" for run in runs)

    assert_promise(not poll_until(has_completed, 8), "the continuation ran without a release")
