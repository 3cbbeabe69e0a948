"""Expected finish times that are false."""

from harness import REPOSITORY, SLOW_JOB, poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    TINY_JOB,
    assert_promise,
    known_issue,
    submit_to_node,
)


@known_issue("promise-16")
def test_expected_finish_of_queued_run_is_as_documented(start_cluster, make_job):
    cluster = start_cluster(2)
    predecessor_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(predecessor_id, 1)
    queued_id = cluster.submit(make_job(**SLOW_JOB, continue_from=predecessor_id))

    def has_expected_finish():
        runs = cluster.read_json("list")["runs"]
        return any(run["run_id"] == queued_id and "expected_finish_at_ms" in run for run in runs)

    document = " ".join((REPOSITORY / "docs/jobs.md").read_text().split())
    if "has no expected finish" in document:
        assert_promise(
            not poll_until(has_expected_finish, 30), "the queued run has an expected finish"
        )


@known_issue("promise-15", is_race=True)
def test_equal_runs_end_together(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS, "--solve-slots", 2)
    job = TINY_JOB | {
        "steps": 400,
        "slices": 20,
        "splitting": True,
        "cost": {"mode": "sleep", "step_cost_us": 2e4},
    }
    run_ids = [submit_to_node(cluster, 0, job, f"night-{index}") for index in range(12)]
    runs = [cluster.wait_for_state(run_id, "complete") for run_id in run_ids]
    durations_ms = [run["finished_at_ms"] - runs[0]["submitted_at_ms"] for run in runs]
    assert_promise(min(durations_ms) > 0.75 * max(durations_ms), durations_ms)
