"""Submissions that are refused without cause, made in part, or admitted past a limit."""

import signal
from concurrent.futures import ThreadPoolExecutor

import faults

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    fill_disk_until_noticed,
    kill_nodes,
    known_issue,
    submit_to_node,
)

MAX_ACTIVE_RUN_COUNT = 256


def assert_refusal_is_not_final(cluster, node_index, job_path):
    """A client of this node alone gets exit code 2 where a client of all would not fail over."""
    client = cluster.make_client(node_index)
    process = client.run("submit", job_path, "--retry-timeout", RECOVERY_TIMEOUT_S, exit_code=None)
    assert_promise(process.returncode != 2, process.stderr)


@known_issue("promise-1")
def test_full_node_does_not_refuse_job_finally(start_cluster, make_job):
    cluster = start_cluster(4)
    faults.mount_small_disks(cluster, 3)
    predecessor_id = complete_on_node(cluster, 0)
    fill_disk_until_noticed(cluster, 3)
    assert_refusal_is_not_final(cluster, 3, make_job(**TINY_JOB, continue_from=predecessor_id))


@known_issue("promise-1")
def test_minority_does_not_refuse_job_for_its_own_disk_space(start_cluster, make_job):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 3, 4)
    kill_nodes(cluster, 0, 1, 2)
    cluster.wait_until_connected([3, 4])
    job_path = make_job(**SLEEPING_JOB | {"slices": 200, "model": {"grid": [64, 48, 12]}})
    assert_refusal_is_not_final(cluster, 4, job_path)


@known_issue("promise-13", is_race=True)
def test_active_run_limit_holds_while_first_node_is_paused(start_cluster):
    cluster = start_cluster(5)
    job = SLEEPING_JOB | {"slices": 1, "model": {"name": "cooling"}}
    early_count = MAX_ACTIVE_RUN_COUNT - 8
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(
                lambda index: submit_to_node(cluster, index % 5, job, f"early-{index}"),
                range(early_count),
            )
        )
    cluster.signal_node(0, signal.SIGSTOP)
    with ThreadPoolExecutor(32) as executor:
        responses = executor.map(
            lambda index: cluster.post_job(job, node_index=1 + index % 4), range(32)
        )
    active_count = early_count + sum(response.status == 200 for response in responses)
    assert_promise(active_count <= MAX_ACTIVE_RUN_COUNT, f"active_count={active_count}")
