"""Ensembles with a missing, retried or earlier member."""

import pytest
from support.scenarios import SLEEPING_JOB, TINY_JOB, assert_promise, known_issue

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


@known_issue("promise-272", is_race=True)
def test_deletion_by_state_includes_the_queued_members(start_cluster, make_job):
    cluster = start_cluster(3)
    first_id = cluster.submit_by_http(SLEEPING_JOB)
    ensemble = {"perturbation": {"count": 100, "amplitude": 0.01}}
    cluster.run("submit", make_job(continue_from=first_id, ensemble=ensemble))
    process = cluster.run("delete", "--state", "queued,running", exit_code=None)
    assert_promise(process.returncode == 0, process.stderr[:300])


@known_issue("promise-273")
def test_ensemble_of_several_owners_is_selected_by_its_id(cluster, make_job):
    job_path = make_job(name="shared", ensemble={"values": {"owner": ["first", "second"]}})
    run_ids = cluster.run("submit", job_path).stdout.split()
    cluster.run("wait", *run_ids)
    ensemble_id = cluster.get_status(run_ids[0])["ensemble"]["ensemble_id"]
    process = cluster.run("wait", "--ensemble", ensemble_id, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
