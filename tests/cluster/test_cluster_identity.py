"""Data directories and seeds that belong to another cluster, or to another copy of one."""

import contextlib
import shutil
import sqlite3

import pytest
from support import faults
from support.harness import Cluster, is_process_running, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    complete_on_node,
    kill_nodes,
    send_until_acknowledged,
)

CONFLICT_TEXT = "different clusters"
WAITING_TEXT = "waiting for a member of cluster_id="
EXIT_TIMEOUT_S = 30


def delete_metadata_rows(cluster, node_index, *keys):
    path = cluster.get_data_directory(node_index) / "metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        for key in keys:
            assert database.execute("DELETE FROM metadata WHERE key = ?", [key.encode()]).rowcount


def wait_for_log_without_joining(cluster, node_index, text):
    def is_logged():
        assert cluster.send_request(node_index, "GET", "/v1/health").status != 200
        return text in cluster.read_log(node_index)

    wait_until(is_logged)


def assert_start_is_refused(cluster: Cluster, node_index: int, text: str = CONFLICT_TEXT) -> None:
    assert cluster.start_node(node_index).wait(EXIT_TIMEOUT_S) == 3
    assert text in cluster.read_log(node_index).splitlines()[-1]


def test_data_directory_of_another_cluster_deletes_no_run(start_cluster):
    trial, production = (start_cluster(count, *HEARTBEAT_OPTIONS) for count in (4, 4))
    run_id = complete_on_node(trial, 3)
    send_until_acknowledged(trial, 3, "DELETE", f"/v1/runs/{run_id}")
    other_id = complete_on_node(trial, 3, request_id="later")  # Its commit includes the deletion.
    trial.stop_nodes()
    assert complete_on_node(production, 0) == run_id
    production.kill_node(3)
    faults.restore_disk(production, 3, trial.get_data_directory(3))
    assert_start_is_refused(production, 3)
    for index in range(3):
        production.wait_for_state(run_id, "complete", node_index=index)
    assert other_id not in production.run("list").stdout


def test_intact_disk_is_not_retired_after_start_with_empty_directories(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, data_directory="empty")
        (cluster.get_node_directory(index) / "node.toml.mount").unlink()
    cluster.start_nodes()
    for index in range(3):
        cluster.kill_node(index)
        faults.wipe_disk(cluster, index)
        cluster.configure_node(index, data_directory="data")
        assert_start_is_refused(cluster, index)
    cluster.recover()
    cluster.start_nodes()
    assert cluster.read_json("verify", run_id)["verified"]


@pytest.mark.parametrize("log_name", ["node.log", "node.log.1", "../archived.log"])
def test_backup_starts_only_while_its_original_is_stopped(start_cluster, tmp_path, log_name):
    original = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(original, 0)
    original.stop_nodes()
    backup = Cluster(shutil.copytree(original.directory, tmp_path / "backup"))
    original.exit_stack.callback(shutil.rmtree, backup.directory)
    original.exit_stack.callback(backup.stop_nodes)
    original.start_nodes()
    original.run("delete", run_id)
    for directory in map(original.get_node_directory, range(3)):
        (directory / "node.log").rename(directory / log_name)
        (directory / "node.log").touch()
    process = backup.run("cluster", "up", "--directory", backup.directory, exit_code=2)
    assert "copies of one cluster" in process.stderr
    original.stop_nodes()
    backup.start_nodes()
    assert backup.read_json("verify", run_id)["verified"]


@pytest.mark.parametrize(("seed_count", "reinstalled_count"), [(3, 3), (3, 2), (1, 1)])
def test_reinstalled_seeds_found_no_second_cluster(start_cluster, seed_count, reinstalled_count):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:seed_count]
    for index in range(reinstalled_count):
        for path in cluster.get_node_directory(index).glob("node.toml.*"):
            path.unlink()
        cluster.configure_node(index, seed_addresses=seed_addresses)
        faults.wipe_disk(cluster, index)
        cluster.start_node(index)

    def has_answered():
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}").status not in (0, 503)

    wait_until(lambda: has_answered() or cluster.read_log(0).count(WAITING_TEXT) >= 3)
    assert not has_answered()
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete")


@pytest.mark.parametrize("should_stop", [False, True], ids=["running", "stopped"])
def test_removed_and_deleted_seeds_found_no_second_cluster(start_cluster, should_stop):
    cluster = start_cluster(7, *HEARTBEAT_OPTIONS)
    cluster.make_client(6).run("cluster", "remove", *(f"node-{index}" for index in range(5)))
    for index in range(5):
        wait_until(lambda index=index: not is_process_running(cluster.nodes[index]["pid"]))
        shutil.rmtree(cluster.get_node_directory(index))
    run_id = complete_on_node(cluster, 5)
    if should_stop:
        kill_nodes(cluster, 5, 6)
    cluster.start_nodes()
    wait_until(lambda: "was removed from the cluster" in cluster.read_log(0))
    assert cluster.read_json("status", run_id)["state"] == "complete"


def test_down_stops_the_nodes_of_a_renamed_directory(start_cluster):
    cluster = start_cluster(2)
    renamed_directory = cluster.directory.rename(cluster.directory.with_suffix(".renamed"))
    try:
        cluster.run("cluster", "down", "--directory", renamed_directory)
        assert not any(is_process_running(node["pid"]) for node in cluster.nodes)
    finally:
        renamed_directory.rename(cluster.directory)


@pytest.mark.parametrize("seed_count", [1, 5])
def test_reinstalled_only_seed_founds_no_cluster_with_an_empty_node(start_cluster, seed_count):
    cluster = start_cluster(5)
    run_id = complete_on_node(cluster, 0)
    addresses = [cluster.read_node_config(index)["listen_address"] for index in range(5)]
    kill_nodes(cluster, 0, 1)
    cluster.wait_until_connected([2, 3, 4])
    (cluster.get_node_directory(0) / "node.toml.members").unlink()
    for index, count in [(0, 1), (1, seed_count)]:
        cluster.configure_node(index, seed_addresses=addresses[:count])
        faults.wipe_disk(cluster, index)
        cluster.start_node(index)

    def is_run_served():
        statuses = {cluster.send_request(i, "GET", f"/v1/runs/{run_id}").status for i in (0, 1)}
        assert 404 not in statuses
        return statuses == {200}

    wait_until(is_run_served)


def test_foreign_seed_admits_no_node_with_an_empty_disk(start_cluster):
    trial, production = (start_cluster(5, *HEARTBEAT_OPTIONS) for _ in range(2))
    complete_on_node(trial, 0, request_id="trial")
    trial.stop_nodes()
    run_id = complete_on_node(production, 0)
    kill_nodes(production, 0, 3)
    faults.restore_disk(production, 0, trial.get_data_directory(0))
    production.configure_node(0, cluster_id=trial.read_node_config(0)["cluster_id"])
    production.start_node(0)
    wait_until(lambda: CONFLICT_TEXT in production.read_log(0))
    faults.wipe_disk(production, 3)
    production.configure_node(3, seed_addresses=[production.read_node_config(0)["listen_address"]])
    production.start_node(3)
    production.wait_for_state(run_id, "complete", node_index=3)


@pytest.mark.parametrize("has_id_file", [True, False])
def test_foreign_disk_without_its_cluster_row_deletes_no_run(start_cluster, has_id_file):
    trial, production = (start_cluster(4, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(trial, 3)
    trial.make_client(3).run("delete", run_id)
    complete_on_node(trial, 3, request_id="later")  # Its commit includes the deletion.
    trial.stop_nodes()
    delete_metadata_rows(trial, 3, "cluster")
    assert complete_on_node(production, 0) == run_id
    production.kill_node(3)
    faults.restore_disk(production, 3, trial.get_data_directory(3))
    if not has_id_file:
        (production.get_data_directory(3) / "cluster_id").unlink()
    assert_start_is_refused(production, 3, CONFLICT_TEXT if has_id_file else "lost its cluster ID")
    for index in range(3):
        production.wait_for_state(run_id, "complete", node_index=index)


@pytest.mark.parametrize("damaged_indexes", [[0], [2], [0, 1, 2]], ids=str)
def test_disks_without_their_cluster_row_rejoin_their_cluster(start_cluster, damaged_indexes):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.replace_disks(cluster, 0)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    for index in damaged_indexes:
        delete_metadata_rows(cluster, index, "cluster", "member/node-0")
    if len(damaged_indexes) == 3:
        cluster.recover()
    cluster.start_nodes()
    assert cluster.read_json("verify", run_id)["verified"]


@pytest.mark.parametrize("is_new_host", [False, True])
def test_empty_node_joins_no_foreign_seed_while_its_cluster_is_down(start_cluster, is_new_host):
    trial, production = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    complete_on_node(trial, 0, request_id="trial")
    run_id = complete_on_node(production, 0)
    trial.stop_nodes()
    production.stop_nodes()
    faults.restore_disk(production, 0, trial.get_data_directory(0))
    production.configure_node(0, cluster_id=trial.read_node_config(0)["cluster_id"])
    faults.wipe_disk(production, 2)
    if is_new_host:
        (production.get_node_directory(2) / "node.toml.members").unlink()
    for index in (0, 2):
        production.start_node(index)
    wait_for_log_without_joining(production, 2, WAITING_TEXT)
    wait_until(lambda: CONFLICT_TEXT in str(production.send_request(2, "GET", "/v1/cluster")))
    production.start_node(1)
    production.configure_node(0, cluster_id=production.read_node_config(1)["cluster_id"])
    faults.replace_disks(production, 0)
    production.wait_for_state(run_id, "complete", node_index=2)


def test_empty_node_joins_another_cluster_only_with_its_id(start_cluster):
    source, target = (start_cluster(count, *HEARTBEAT_OPTIONS) for count in (3, 2))
    source.stop_nodes()
    faults.wipe_disk(source, 2)
    for name in ("cluster.crt", "cluster.key"):
        shutil.copy(target.directory / name, source.directory)
    source.configure_node(2, seed_addresses=target.read_node_config(0)["seed_addresses"])
    source.start_node(2)
    wait_for_log_without_joining(source, 2, CONFLICT_TEXT)
    source.kill_node(2)
    source.configure_node(2, cluster_id=target.read_node_config(0)["cluster_id"])
    source.start_node(2)
    wait_until(lambda: len(target.read_json("cluster", "status")["nodes"]) == 3)
