"""A node that is slow or hangs. The scheduler needs over 60 s to blame one."""

from support.harness import poll_until
from support.scenarios import assert_promise, get_member, known_issue, submit_to_node


@known_issue("promise-13", is_race=True)
def test_node_that_is_slow_in_every_solve_is_not_blamed(start_cluster):
    cluster = start_cluster(3)
    cluster.stop_nodes()
    cluster.configure_node(2, cost_scale=1000)
    cluster.start_nodes()
    job = {
        "steps": 60000,
        "slices": 600,
        "splitting": False,
        "scheme": {"method": "windowed"},
        "model": {"grid": [16, 16, 6]},
        "cost": {"mode": "sleep", "step_cost_us": 3000},
    }
    for index in range(8):  # Without an idle slot, a task is hedged only after its deadline.
        submit_to_node(cluster, 0, job, f"run-{index}")
    model_faults = poll_until(lambda: get_member(cluster, 2).get("model_faults"), timeout_s=160)
    assert_promise(not model_faults, model_faults)
