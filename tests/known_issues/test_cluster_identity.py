"""Data directories and seeds that belong to another cluster, or to another copy of one."""

import shutil
import signal

import faults
from harness import Cluster, poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    has_exited,
    kill_nodes,
    known_issue,
    send_until_acknowledged,
)


def is_run_forgotten(cluster, run_id, node_index=0):
    def is_unknown():
        return cluster.send_request(node_index, "GET", f"/v1/runs/{run_id}").status == 404

    return poll_until(is_unknown, 2 * RECOVERY_TIMEOUT_S)


@known_issue("loss-12")
def test_data_directory_of_another_cluster_deletes_no_run(start_cluster):
    trial, production = (start_cluster(count, *HEARTBEAT_OPTIONS) for count in (4, 4))
    run_id = complete_on_node(trial, 3)
    send_until_acknowledged(trial, 3, "DELETE", f"/v1/runs/{run_id}")
    complete_on_node(trial, 3, request_id="later")  # Its commit includes the deletion.
    trial.stop_nodes()
    assert complete_on_node(production, 0) == run_id
    production.kill_node(3)
    faults.restore_disk(production, 3, trial.get_data_directory(3))
    production.start_node(3)
    assert_promise(not is_run_forgotten(production, run_id), "the complete run is unknown")


@known_issue("loss-12")
def test_intact_disk_is_not_retired_after_start_with_empty_directories(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0)
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, data_directory="empty")
        cluster.exit_stack.callback(faults.wipe_disk, cluster, index)
    cluster.start_nodes()
    for index in range(3):
        cluster.kill_node(index)
        faults.restore_disk(cluster, index, cluster.get_node_directory(index) / "data")
        process = cluster.start_node(index)
        assert_promise(
            not has_exited(process, RECOVERY_TIMEOUT_S), cluster.read_log(index).splitlines()[-1]
        )


@known_issue("loss-12")
def test_started_backup_does_not_join_its_original(start_cluster, tmp_path):
    original = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(original, 0)
    original.stop_nodes()
    backup = Cluster(shutil.copytree(original.directory, tmp_path / "backup"))
    original.start_nodes()
    original.run("delete", run_id)
    try:
        process = backup.run("cluster", "up", "--directory", backup.directory, exit_code=None)
        if process.returncode == 0:
            backup.start_nodes()
            assert_promise(not is_run_forgotten(backup, run_id), "the backup has lost the run")
    finally:
        backup.stop_nodes()
        shutil.rmtree(backup.directory)


@known_issue("loss-18")
def test_reinstalled_first_seed_founds_no_second_cluster(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    (cluster.get_node_directory(0) / "node.toml.members").unlink()
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:3]
    for index in (0, 1):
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
