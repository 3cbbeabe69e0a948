"""Empty and old disks that no reachable node can tell from current ones."""

import signal

import faults
from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
)


def is_run_forgotten(cluster, run_id, node_index=0):
    def is_unknown():
        return cluster.send_request(node_index, "GET", f"/v1/runs/{run_id}").status == 404

    return poll_until(is_unknown, 2 * RECOVERY_TIMEOUT_S)


@known_issue("loss-18")
def test_reinstallation_of_all_seeds_founds_no_second_cluster(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    (cluster.get_node_directory(0) / "node.toml.members").unlink()
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:3]
    for index in (0, 1, 2):
        cluster.configure_node(index, seed_addresses=seed_addresses)
        faults.wipe_disk(cluster, index)
        cluster.start_node(index)
    assert_promise(not is_run_forgotten(cluster, run_id), "the complete run is unknown")


@known_issue("loss-9")
def test_two_old_disks_of_five_do_not_make_run_unknown(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0, request_id="earlier")
    kill_nodes(cluster, 2, 3)
    snapshots = {}
    for index in (1, 4):  # A snapshot from before a start that the peers have seen is detected.
        cluster.signal_node(index, signal.SIGSTOP)
        snapshots[index] = faults.snapshot_disk(cluster, index)
        cluster.signal_node(index, signal.SIGCONT)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    for index, snapshot_directory in snapshots.items():
        faults.restore_disk(cluster, index, snapshot_directory)
    for index in (1, 2, 3, 4):
        cluster.start_node(index)
    assert_promise(not is_run_forgotten(cluster, run_id, 1), "the complete run is unknown")
