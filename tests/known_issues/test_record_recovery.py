"""Runs that are unknown or stay unavailable after several faults."""

import signal
from pathlib import Path

from support import faults
from support.harness import poll_until, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    assert_run_completes,
    complete_on_node,
    kill_nodes,
    known_issue,
)


def pause_node(cluster, node_index):
    """Returns once every thread of the node has stopped."""
    cluster.signal_node(node_index, signal.SIGSTOP)
    directory = Path(f"/proc/{cluster.nodes[node_index]['pid']}/task")
    wait_until(lambda: all(") T " in path.read_text() for path in directory.glob("*/stat")))


@known_issue("loss-9")
def test_old_disks_from_an_outage_do_not_make_run_unknown(start_cluster):
    """No live node has seen a later state of the two old disks, so none can detect them."""
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0, request_id="earlier")
    kill_nodes(cluster, 2, 3)
    snapshots = {}
    for index in (1, 4):
        pause_node(cluster, index)
        snapshots[index] = faults.snapshot_disk(cluster, index)
        cluster.signal_node(index, signal.SIGCONT)
    path = f"/v1/runs/{complete_on_node(cluster, 0)}"
    kill_nodes(cluster, 0, 1, 4)
    for index, snapshot_directory in snapshots.items():
        faults.restore_disk(cluster, index, snapshot_directory)
    for index in (1, 2, 3, 4):
        cluster.start_node(index)
    is_unknown = poll_until(
        lambda: cluster.send_request(1, "GET", path).status == 404, 3 * RECOVERY_TIMEOUT_S
    )
    assert_promise(not is_unknown, "the complete run is unknown")


@known_issue("hang-15")
def test_restart_of_second_node_during_outage_keeps_runs_available(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 1)
    cluster.start_node(1)
    cluster.wait_until_connected([0, 1])
    assert_run_completes(cluster, run_id)


@known_issue("hang-15")
def test_restart_of_four_of_five_nodes_keeps_runs_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    faults.assign_failure_domains(cluster, ["a", "a", "b", "c", "d"])
    assert len(cluster.wait_for_state(run_id, "complete")["record_holders"]) == 5
    kill_nodes(cluster, *range(5))
    for index in range(4):
        cluster.start_node(index)
    cluster.wait_until_connected(range(4))
    assert_run_completes(cluster, run_id)
