"""Expected finish times that are false."""

from support.scenarios import (
    HEARTBEAT_OPTIONS,
    TINY_JOB,
    assert_promise,
    known_issue,
    submit_to_node,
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
