"""The limit on active runs holds while the node that grants the reservations is paused."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.run_records import MAX_ACTIVE_RUN_COUNT
from support.scenarios import SLEEPING_JOB, submit_to_node


def submit_past_limit(cluster, paused_count):
    """Pauses the first nodes 8 runs below the limit, submits 32 more, and counts the accepted."""
    job = SLEEPING_JOB | {"slices": 1, "model": {"name": "cooling"}}
    node_count = len(cluster.nodes)
    early_count = MAX_ACTIVE_RUN_COUNT - 8

    def submit_early_job(index):
        return submit_to_node(cluster, index % node_count, job, f"early-{index}")

    def post_late_job(index):
        return cluster.post_job(job, node_index=paused_count + index % (node_count - paused_count))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(submit_early_job, range(early_count)))
    for index in range(paused_count):
        cluster.signal_node(index, signal.SIGSTOP)
    with ThreadPoolExecutor(32) as executor:
        responses = executor.map(post_late_job, range(32))
    return early_count + sum(response.status == 200 for response in responses)


@pytest.mark.parametrize("paused_count", [1, 2])
def test_active_run_limit_holds_while_first_nodes_are_paused(start_cluster, paused_count):
    active_count = submit_past_limit(start_cluster(5), paused_count)
    assert MAX_ACTIVE_RUN_COUNT - 8 < active_count <= MAX_ACTIVE_RUN_COUNT
