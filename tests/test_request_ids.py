"""A request ID returns a run for the job that created it, and for no other."""

import uuid

import numpy as np
import pytest
from harness import SLOW_JOB, SMALL_JOB

JOB = SMALL_JOB | {"steps": 100, "slices": 2}


@pytest.mark.parametrize("source", ["none", "file", "run"])
def test_other_inherited_bound_is_another_job(cluster, make_job, tmp_path, source):
    first_id = cluster.complete_run(make_job())
    cluster.run("fetch", first_id, "--raw", tmp_path)
    sources = {"file": {"path": "slice_00015.f64", "step": 4000}, "run": first_id}
    job = JOB | ({"continue_from": sources[source]} if source in sources else {})
    job_paths = [make_job(**job), make_job(**job, inherited_error_bound=0.5)]
    for path in job_paths:
        path.write_text(f'name = "next"\n{path.read_text()}')
    for first_path, other_path in (job_paths, reversed(job_paths)):
        options = ["--request-id", uuid.uuid4()]
        run_id = cluster.read_json("submit", first_path, *options)["run_id"]
        cluster.run("wait", run_id)
        assert "another job" in cluster.run("submit", other_path, *options, exit_code=2).stderr
        assert cluster.read_json("submit", first_path, *options)["run_id"] == run_id


def test_queued_run_is_not_a_job_with_another_state_or_bound(cluster):
    first_id = cluster.submit_by_http(JOB | SLOW_JOB)
    job = JOB | {"predecessor_run_id": first_id, "first_step": SLOW_JOB["steps"]}
    queued_job = job | {"awaits_predecessor": True}
    inputs = {"initial_state": cluster.upload_array(np.full(16 * 12 * 6, 10.0))}
    statuses = [
        cluster.post_job(document, request_id=f"after {first_id}").status
        for document in (
            queued_job,
            queued_job | {"inherited_error_bound": 0.5},
            job | {"inherited_error_bound": 0, "model": JOB["model"] | {"inputs": inputs}},
            queued_job,
        )
    ]
    cluster.run("cancel", first_id)
    assert statuses == [200, 409, 409, 200]
    cluster.wait_for_state(cluster.submit_by_http(queued_job, f"after {first_id}"), "failed")
