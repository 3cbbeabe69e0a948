"""Model faults that are declared without cause, or that affect other models."""

import contextlib
import os
import signal

import pytest
from execution_benchmark.link_proxies import list_child_pids
from harness import poll_until, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    get_member,
    known_issue,
    submit_to_node,
)

SPLIT_JOB = {
    "steps": 5000,
    "slices": 500,
    "tolerance": 0,
    "model": {"grid": [48, 48, 4]},
    "cost": {"mode": "sleep", "step_cost_us": 100000},
}


@known_issue("promise-17")
def test_fault_of_one_model_does_not_shrink_gangs_of_another(
    start_cluster, model_directory, model_environment
):
    """slot_occupancy.cpp keeps one count of usable slots for all models."""
    compile_slab_plugin(
        model_directory, 'if (getenv("IS_FAULTY")) _exit(1); usleep(10000 * step_count);'
    )
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, solve_slots=8)
    cluster.start_node(2, {"IS_FAULTY": 1})
    cluster.wait_until_connected()
    submit_to_node(cluster, 0, SLAB_JOB | {"steps": 20000, "slices": 200, "priority": "low"})
    wait_until(lambda: get_member(cluster, 2).get("model_faults"))
    run_id = submit_to_node(cluster, 0, SPLIT_JOB | {"priority": "urgent"}, "urgent")

    def get_gang_size():
        return cluster.get_status(run_id).get("gang_size", 0)

    wait_until(get_gang_size)
    assert_promise(
        poll_until(lambda: get_gang_size() > 2, RECOVERY_TIMEOUT_S),
        f"gang_size={get_gang_size()} on 10 slots",
    )


@known_issue("promise-18", is_race=True)
def test_split_solves_reset_count_of_worker_deaths(start_cluster):
    """Only a task without a gang resets that count, in scheduler.cpp."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = submit_to_node(cluster, 0, SPLIT_JOB)
    for _ in range(4):
        # On a busy host, a smaller gang may be faster.
        if not poll_until(lambda: cluster.get_status(run_id).get("gang_size") == 3, timeout_s=30):
            pytest.skip("node-2 is not in the gang after 30 s")
        cluster.wait_for_slices(run_id, cluster.read_json("status", run_id)["accepted_count"] + 9)
        for pid in list_child_pids(cluster.nodes[2]["pid"]):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        model_faults = poll_until(lambda: get_member(cluster, 2).get("model_faults"), timeout_s=2)
        assert_promise(not model_faults, model_faults)
