"""Disks and seeds that belong to another cluster, or to another copy of one."""

from support import faults
from support.cluster_copies import copy_cluster
from support.harness import poll_until
from support.scenarios import (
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
def test_backup_that_runs_in_part_does_not_join_its_restarted_original(start_cluster):
    """To the backup, the original's node-2 is its own absent member, which has returned."""
    original, backup = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(original, 0)
    copy_cluster(original, backup)
    original.start_nodes()
    original.make_client(2).run("delete", run_id)
    complete_on_node(original, 2, request_id="later")  # Its commit includes the deletion.
    original.stop_nodes()
    for index in (0, 1):
        backup.start_node(index)
    backup.wait_until_connected([0, 1])
    original.start_node(2)
    assert_promise(not is_run_forgotten(backup, run_id), "the backup has lost the run")


@known_issue("loss-12")
def test_intact_disk_is_usable_after_start_with_an_empty_directory(start_cluster):
    """Without CONFIG.mount, a start with an empty directory counts as a disk replacement."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = [complete_on_node(cluster, 0)]
    deleted_id = complete_on_node(cluster, 0, request_id="deleted")
    for request_id, directory in [("a", "empty"), ("b", "data"), ("c", "empty")]:
        cluster.kill_node(2)
        cluster.configure_node(2, data_directory=directory)
        (cluster.get_node_directory(2) / "node.toml.mount").unlink()
        process = cluster.start_node(2)
        if request_id != "a":
            assert_promise(
                not has_exited(process, 2 * RECOVERY_TIMEOUT_S),
                cluster.read_log(2).splitlines()[-1],
            )
        cluster.wait_until_connected()
        if request_id == "a":
            cluster.run("delete", deleted_id)
        run_ids.append(complete_on_node(cluster, 2, request_id=request_id))
        for run_id in run_ids:
            assert cluster.make_client(2).read_json("verify", run_id)["verified"]
        assert deleted_id not in cluster.make_client(2).run("list").stdout


@known_issue("loss-12")
def test_directories_that_were_retired_at_different_times_start_together(start_cluster):
    """The directory of node-1 has stored the retirement of that of node-0."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    for index in range(3):
        cluster.kill_node(index)
        cluster.configure_node(index, data_directory="empty")
        (cluster.get_node_directory(index) / "node.toml.mount").unlink()
        cluster.start_nodes()
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, data_directory="data")
    processes = [cluster.start_node(index) for index in range(3)]
    assert_promise(
        not has_exited(processes[0], 2 * RECOVERY_TIMEOUT_S), cluster.read_log(0).splitlines()[-1]
    )
    assert cluster.read_json("verify", run_id)["verified"]


@known_issue("loss-12")
def test_new_host_joins_no_foreign_seed_while_its_cluster_is_down(start_cluster):
    trial, production = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    complete_on_node(trial, 0)
    trial.stop_nodes()
    production.stop_nodes()
    faults.restore_disk(production, 0, trial.get_data_directory(0))
    faults.wipe_disk(production, 2)
    (production.get_node_directory(2) / "node.toml.members").unlink(missing_ok=True)
    join_count = production.read_log(2).count("joined the cluster")
    for index in (0, 2):
        production.start_node(index)

    def has_joined():
        return production.read_log(2).count("joined the cluster") > join_count

    assert_promise(
        not poll_until(has_joined, 2 * RECOVERY_TIMEOUT_S), "node-2 has joined the foreign seed"
    )
