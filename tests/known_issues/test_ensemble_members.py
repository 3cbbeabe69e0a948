"""Ensembles with a missing, retried or earlier member."""

import pytest
from support.harness import wait_until
from support.scenarios import TINY_JOB, assert_promise, known_issue

PERTURBATION = {"perturbation": {"count": 2, "amplitude": 0.01}}


@pytest.fixture
def job_keys():
    return TINY_JOB | {"ensemble": PERTURBATION}


@known_issue("promise-165")
def test_ensemble_includes_a_member_that_was_submitted_alone(cluster, make_job, tmp_path):
    arguments = ["submit", make_job(name="trial"), "--request-id", "trial"]
    cluster.run(*arguments, "--member", 0)
    cluster.run("wait", *cluster.run(*arguments).stdout.split())
    options = ["--ensemble", "trial", "--output", tmp_path / "trial.nc"]
    process = cluster.run("fetch", *options, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-284")
def test_wait_succeeds_after_two_retries_of_one_member(cluster, make_job):
    job_path = make_job(name="twice", cost={"mode": "sleep", "step_cost_us": 200_000})
    run_id = cluster.run("submit", job_path).stdout.split()[0]
    cluster.run("cancel", run_id)
    cluster.run("cancel", cluster.read_json("retry", run_id)["run_id"])
    cluster.run("retry", run_id, "--request-id", "second-retry")
    wait_until(
        lambda: cluster.send_request(0, "GET", "/v1/ensembles/twice").body["state"] == "complete"
    )
    process = cluster.run("wait", "--ensemble", "twice", exit_code=None)
    assert_promise(process.returncode == 0, process.stdout)
