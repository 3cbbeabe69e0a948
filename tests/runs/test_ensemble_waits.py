"""`wait --ensemble` agrees with the ensemble's state."""

import pytest
from support.scenarios import TINY_JOB


@pytest.fixture
def job_keys():
    return TINY_JOB | {"ensemble": {"perturbation": {"count": 2, "amplitude": 0.01}}}


def test_wait_fails_for_an_ensemble_that_lacks_a_member(cluster, make_job):
    run_ids = cluster.run("submit", make_job(name="incomplete")).stdout.split()
    cluster.run("wait", *run_ids)
    cluster.run("delete", run_ids[0])
    assert cluster.send_request(0, "GET", "/v1/ensembles/incomplete").body["state"] != "complete"
    process = cluster.run("wait", "--ensemble", "incomplete", exit_code=None)
    assert process.returncode != 0, process.stdout


def test_wait_succeeds_after_the_deletion_of_a_first_retry(cluster, make_job):
    job_path = make_job(name="retried", cost={"mode": "sleep", "step_cost_us": 200_000})
    run_ids = cluster.run("submit", job_path).stdout.split()[:1]
    for _ in range(2):
        cluster.run("cancel", run_ids[-1])
        run_ids.append(cluster.read_json("retry", run_ids[-1])["run_id"])
    cluster.run("wait", run_ids[2])
    cluster.run("delete", run_ids[1])
    process = cluster.run("wait", "--ensemble", "retried", exit_code=None)
    assert cluster.send_request(0, "GET", "/v1/ensembles/retried").body["state"] == "complete"
    assert process.returncode == 0, process.stderr


def test_wait_succeeds_after_two_retries_of_one_run(cluster, make_job):
    job_path = make_job(name="twice", cost={"mode": "sleep", "step_cost_us": 200_000})
    run_id = cluster.run("submit", job_path).stdout.split()[0]
    cluster.run("cancel", run_id)
    assert (
        cluster.read_json("cancel", cluster.read_json("retry", run_id)["run_id"])["state"]
        == "cancelled"
    )
    cluster.run("retry", run_id, "--request-id", f"second-{run_id}")
    cluster.run("wait", "--ensemble", "twice")
