"""Deadlines and perturbations that are accepted although they cannot take effect."""

import sys
from datetime import UTC, datetime, timedelta

from support.harness import REPOSITORY, SMALL_JOB, Client, write_job
from support.scenarios import assert_promise, known_issue


@known_issue("promise-90", is_race=True)
def test_deadline_behind_a_queued_predecessor_is_infeasible(start_cluster, tmp_path):
    cluster = start_cluster(3)
    # Each run takes 10 hours of one slot.
    cost = {"mode": "sleep", "step_cost_us": 1e6}
    job = SMALL_JOB | {"steps": 36_000, "slices": 4, "tolerance": 0, "cost": cost}
    run_ids = [cluster.submit_by_http(job) for _ in range(110)]
    deadline = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
    job_path = write_job(tmp_path / "job.toml", continue_from=run_ids[-1], deadline=deadline)
    status = cluster.read_json("submit", job_path)
    has_warning = any("deadline" in warning for warning in status["warnings"])
    assert_promise(has_warning, status)


@known_issue("input-90")
def test_perturbation_of_a_derived_variable_is_refused(tmp_path):
    job_path = tmp_path / "job.toml"
    job_path.write_text(
        f"""
        steps = 2
        slices = 1
        model = {{ source = "{REPOSITORY}/models/reaction/reaction.model.py", size = 8 }}
        ensemble.perturbation = {{ count = 2, amplitude = {{ reaction_rate = 0.1 }} }}
        """
    )
    client = Client(environment={"PARAREAL_PYTHON": sys.executable})
    process = client.run(
        "serial", job_path, "--member", 0, "--raw", tmp_path / "raw", exit_code=None
    )
    assert_promise(process.returncode == 2, process.stderr)
