"""Model faults that are declared without cause, or that affect other models."""

import contextlib
import os
import signal

import pytest
from execution_benchmark.link_proxies import list_child_pids
from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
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
