"""Batches, selectors, retries and failover of the command-line client."""

import pytest
from support.scenarios import (
    TINY_JOB,
    assert_promise,
    known_issue,
)


@pytest.fixture
def job_keys():
    return TINY_JOB


@known_issue("promise-152")
def test_explicit_default_gives_the_same_job(cluster, make_job):
    run_id = cluster.read_json("submit", make_job(name="same"), "--request-id", "same")["run_id"]
    cluster.run("wait", run_id)
    job_path = make_job(name="same", keep_every_slices=1)
    process = cluster.run("submit", job_path, "--request-id", "same", exit_code=None)
    assert_promise(process.stdout.split() == [run_id], process.stderr)
