"""Gangs whose first task outlasts the deadline of a task without a timing."""

from support.harness import poll_until, wait_until
from support.scenarios import send_until_acknowledged, submit_to_node


def test_hedge_of_a_long_first_task_preempts_no_healthy_gang(start_cluster):
    """Each gang fills one node for 200 s. Without a timing, its task is late after 60 s."""
    cluster = start_cluster(2, "--solve-slots", 2)
    job = {
        "steps": 200,
        "slices": 1,
        "max_gang_size": 2,
        "model": {"grid": [24, 24, 4]},
        "output": {"means": "month"},
        "cost": {"mode": "sleep", "step_cost_us": 2e6},
    }
    run_ids = []

    def are_gangs_complete():
        statuses = (
            send_until_acknowledged(cluster, 0, "GET", f"/v1/runs/{id_}") for id_ in run_ids
        )
        return all(status.get("gang_size") == 2 for status in statuses)

    for index in range(2):
        run_ids.append(submit_to_node(cluster, 0, job, f"run-{index}"))
        wait_until(are_gangs_complete)
    is_preempted = poll_until(lambda: not are_gangs_complete(), timeout_s=80)
    assert not is_preempted, "a healthy gang has lost its task"
