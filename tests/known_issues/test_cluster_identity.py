"""Disks and seeds that belong to another cluster, or to another copy of one."""

import shutil

import faults
from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    has_exited,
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
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:3]
    for index in (0, 1, 2):
        (cluster.get_node_directory(index) / "node.toml.members").unlink()
        cluster.configure_node(index, seed_addresses=seed_addresses)
        faults.wipe_disk(cluster, index)
        cluster.start_node(index)
    assert_promise(not is_run_forgotten(cluster, run_id), "the complete run is unknown")


@known_issue("loss-12")
def test_backup_that_is_started_by_hand_does_not_join_its_original(start_cluster):
    """It has the original's identity and addresses. Only `cluster up` looks for a running copy."""
    original, backup = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(original, 0)
    original.stop_nodes()
    backup.stop_nodes()
    for name in ("cluster.crt", "cluster.key"):
        shutil.copy(original.directory / name, backup.directory)
    for index in range(3):
        faults.restore_disk(backup, index, original.get_data_directory(index))
    original.start_nodes()
    original.run("delete", run_id)
    backup.start_node(0)
    assert_promise(not is_run_forgotten(backup, run_id), "the backup has lost the run")


@known_issue("loss-12")
def test_intact_disk_is_usable_after_start_without_its_mount(start_cluster):
    """A start with an empty directory counts as the replacement of the disk."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0)
    cluster.kill_node(2)
    snapshot_directory = faults.snapshot_disk(cluster, 2)
    faults.wipe_disk(cluster, 2)
    cluster.start_nodes()
    complete_on_node(cluster, 2, request_id="later")
    cluster.kill_node(2)
    faults.restore_disk(cluster, 2, snapshot_directory)
    process = cluster.start_node(2)
    assert_promise(
        not has_exited(process, 2 * RECOVERY_TIMEOUT_S), cluster.read_log(2).splitlines()[-1]
    )
