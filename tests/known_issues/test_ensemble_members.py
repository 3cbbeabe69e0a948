"""Ensembles with a missing, retried or earlier member."""

import pytest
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
