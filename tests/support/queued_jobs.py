"""A job, and its queued continuation."""

from support.harness import SMALL_JOB

JOB = SMALL_JOB | {"steps": 100, "slices": 2}


def make_queued_job(first_job, first_id):
    keys = {"predecessor_run_id": first_id, "awaits_predecessor": True}
    return first_job | keys | {"first_step": first_job["steps"]}
