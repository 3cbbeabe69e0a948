"""Disks and seeds that belong to another cluster, or to another copy of one."""

import contextlib
import shutil
import sqlite3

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
    (cluster.get_node_directory(0) / "node.toml.members").unlink()
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:3]
    for index in (0, 1, 2):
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


@known_issue("loss-12")
def test_foreign_disk_without_its_cluster_row_deletes_no_run(start_cluster):
    trial, production = (start_cluster(4, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(trial, 3)
    trial.make_client(3).run("delete", run_id)
    complete_on_node(trial, 3, request_id="later")  # Its commit includes the deletion.
    trial.stop_nodes()
    database_path = trial.get_data_directory(3) / "metadata.sqlite"
    with contextlib.closing(sqlite3.connect(database_path, isolation_level=None)) as database:
        assert database.execute("DELETE FROM metadata WHERE key = ?", [b"cluster"]).rowcount == 1
    assert complete_on_node(production, 0) == run_id
    production.kill_node(3)
    faults.restore_disk(production, 3, trial.get_data_directory(3))
    production.start_node(3)
    assert_promise(not is_run_forgotten(production, run_id), "the complete run is unknown")


@known_issue("loss-12")
def test_empty_node_joins_no_foreign_seed_while_its_cluster_is_down(start_cluster):
    trial, production = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    for cluster in (trial, production):
        complete_on_node(cluster, 0)
        cluster.stop_nodes()
    faults.restore_disk(production, 0, trial.get_data_directory(0))
    faults.wipe_disk(production, 2)
    for index in (0, 2):
        production.start_node(index)
    has_joined = poll_until(
        lambda: production.send_request(2, "GET", "/v1/health").status == 200,
        2 * RECOVERY_TIMEOUT_S,
    )
    assert_promise(not has_joined, "node-2 has joined the foreign seed")
