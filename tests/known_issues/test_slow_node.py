"""A node that is only slow. The scheduler needs over 60 s to blame one."""

from harness import poll_until

from .support import TINY_JOB, assert_promise, get_member, known_issue, submit_to_node


@known_issue("promise-13", is_race=True)
def test_slow_node_is_not_blamed_for_model_fault(start_cluster):
    cluster = start_cluster(3, "--cost-scale", "1,1,1000")
    job = TINY_JOB | {
        "steps": 60000,
        "slices": 600,
        "tolerance": 1e-3,
        "scheme": {"method": "windowed"},
        "cost": {"mode": "sleep", "step_cost_us": 3000},
    }
    for index in range(8):
        submit_to_node(cluster, 0, job, f"night-{index}")
    model_faults = poll_until(lambda: get_member(cluster, 2).get("model_faults"), timeout_s=80)
    assert_promise(not model_faults, model_faults)
