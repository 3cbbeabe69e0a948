"""The format version and the cluster identity of upgraded data directories."""

import contextlib
import functools
import json
import random
import shutil
import signal
import sqlite3
from collections.abc import Callable
from pathlib import Path

import pytest
from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster
from support import faults
from support.harness import Cluster, wait_until


def read_version_and_checksum(directory):
    path = directory / "cluster/node-0/data/metadata.sqlite"
    queries = [
        "PRAGMA user_version",
        "SELECT checksum FROM metadata WHERE key = CAST('identity' AS BLOB)",
    ]
    with contextlib.closing(sqlite3.connect(path)) as database:
        return [database.execute(query).fetchone()[0] for query in queries]


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_upgraded_directory_has_a_later_version_and_other_checksums(release, tmp_path):
    """These releases refuse a later version only if no row matches their checksum."""
    extract_archive(RELEASE_DIRECTORY / f"{release}.tar.xz", tmp_path)
    old_version, old_checksum = read_version_and_checksum(tmp_path)
    with start_stored_cluster(tmp_path):
        pass
    version, checksum = read_version_and_checksum(tmp_path)
    assert version > old_version
    assert checksum != old_checksum


def test_directories_of_two_earlier_clusters_do_not_merge(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    extract_archive(RELEASE_DIRECTORY / "0.2.0.tar.xz", tmp_path / "other")
    data_directory = tmp_path / "cluster/node-2/data"
    own_directory = shutil.copytree(data_directory, tmp_path / "own")
    with start_stored_cluster(tmp_path) as cluster, cluster.exit_stack:

        def restart_with_directory(source_directory):
            shutil.rmtree(data_directory)
            source_directory.rename(data_directory)
            return cluster.start_node(2)

        cluster.kill_node(2)
        assert restart_with_directory(tmp_path / "other/cluster/node-2/data").wait(30) == 3
        assert "different clusters" in cluster.read_log(2)
        restart_with_directory(own_directory)
        cluster.wait_until_connected()


@pytest.mark.parametrize("release", ["0.1.1", "0.4.0"])
def test_upgrade_stores_one_cluster_id_although_a_data_directory_is_gone(release, tmp_path):
    extract_archive(RELEASE_DIRECTORY / f"{release}.tar.xz", tmp_path)
    shutil.rmtree(tmp_path / "cluster/node-0/data")
    with start_stored_cluster(tmp_path) as cluster:
        cluster_id = cluster.read_json("cluster", "status")["cluster_id"]
        assert {cluster.read_node_config(index)["cluster_id"] for index in range(3)} == {cluster_id}
        assert cluster_id in cluster.config_path.read_text()


def test_nodes_that_were_upgraded_with_different_rosters_agree_on_the_cluster_id(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path)
    for index in range(3):  # One of them then lacks the lowest disk ID.
        path = tmp_path / f"cluster/node-{index}/data/metadata.sqlite"
        key = f"member/node-{(index + 1) % 3}".encode()
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            assert database.execute("DELETE FROM metadata WHERE key = ?", [key]).rowcount
    with start_stored_cluster(tmp_path) as cluster:
        assert len({cluster.read_node_config(index)["cluster_id"] for index in range(3)}) == 2
        for index in range(3):
            faults.replace_disks(cluster, index)
        views = [cluster.send_request(index, "GET", "/v1/cluster").body for index in range(3)]
        assert len({view["cluster_id"] for view in views}) == 1


def test_node_with_full_disk_is_upgraded(tmp_path):
    for directory in (tmp_path, tmp_path / "stored"):
        extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", directory)
    with start_stored_cluster(tmp_path) as cluster, cluster.exit_stack:
        faults.mount_small_disks(cluster, 2)
        cluster.kill_node(2)
        data_directory = cluster.get_data_directory(2)
        for path in data_directory.glob("metadata.sqlite*"):
            path.write_bytes(b"")  # Frees the blocks even while the killed process has it open.
        for path in tmp_path.glob("stored/cluster/node-2/data/metadata.sqlite*"):
            shutil.copy(path, data_directory)
        # The migration could otherwise reuse the blocks of the log.
        with contextlib.closing(sqlite3.connect(data_directory / "metadata.sqlite")) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        faults.fill_disk(cluster, 2, free_mib=0)
        cluster.start_node(2)
        cluster.wait_until_connected()


@pytest.mark.parametrize("key_prefix", ["run/", "record/"])
@pytest.mark.parametrize("flipped_field", [b"\x28\x01", b"\x20\x03"], ids=["deleted", "cancelled"])
def test_flipped_outcome_bit_of_format_1_does_not_spread(tmp_path, key_prefix, flipped_field):
    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path)
    run_id = json.loads((RELEASE_DIRECTORY / "0.1.1.json").read_text())["runs"][0]["status"][
        "run_id"
    ]
    key = (key_prefix + run_id).encode()
    path = tmp_path / "cluster/node-2/data/metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        (value,) = database.execute("SELECT value FROM metadata WHERE key = ?", [key]).fetchone()
        # RunSummary.state is RUN_STATE_COMPLETE, and the tag of storage_bytes follows.
        index = value.index(b"\x20\x01\x30")
        value = value[:index] + flipped_field + value[index + 2 :]
        database.execute("UPDATE metadata SET value = ? WHERE key = ?", [value, key])
    with start_stored_cluster(tmp_path) as cluster:
        for node_index in (2, 1, 0):
            assert (
                cluster.make_client(node_index).read_json("status", run_id)["state"] == "complete"
            )
        assert ["run_count=1 " in cluster.read_log(i) for i in range(3)] == [False, False, True]


def flip_row_bit(
    directory: Path, node_index: int, key: str, find_bit_index: Callable[[bytes], int]
) -> None:
    path = directory / f"cluster/node-{node_index}/data/metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        query = "SELECT value FROM metadata WHERE key = ?"
        value = bytearray(database.execute(query, [key.encode()]).fetchone()[0])
        bit_index = find_bit_index(bytes(value))
        value[bit_index // 8] ^= 1 << bit_index % 8
        database.execute("UPDATE metadata SET value = ? WHERE key = ?", [value, key.encode()])


def test_bit_of_format_1_that_contradicts_no_other_row_changes_no_answer(tmp_path: Path) -> None:
    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path)
    status = json.loads((RELEASE_DIRECTORY / "0.1.1.json").read_text())["runs"][0]["status"]
    run_id, name = status["run_id"], status["name"]
    flip_row_bit(tmp_path, 2, f"record/{run_id}", lambda row: 8 * row.index(name.encode()))
    # Byte 20 is part of the start state's digest, and byte 19 of a summary is its version.
    flip_row_bit(tmp_path, 1, f"saved/{run_id}/1", lambda _: 8 * 20)
    flip_row_bit(tmp_path, 0, f"run/{run_id}", lambda _: 8 * 19 + 6)
    with start_stored_cluster(tmp_path) as cluster:
        # The first live holder answers, so each node in turn is absent.
        for absent_index in range(3):
            cluster.wait_for_state(run_id, "complete")
            cluster.signal_node(absent_index, signal.SIGSTOP)
            try:
                client = cluster.make_client((absent_index + 1) % 3)
                assert client.read_json("status", run_id)["name"] == name
                slices = cluster.list_slices(run_id, (absent_index + 1) % 3)
            finally:
                cluster.signal_node(absent_index, signal.SIGCONT)
            assert faults.find_copies(cluster, slices[1]["start_sha256"])
        assert ["outvoted" in cluster.read_log(index) for index in range(3)] == [False, True, True]


def read_ended_runs(cluster: Cluster, node_index: int) -> dict[str, object] | None:
    """Returns the job and the certificates of each run, or None while one is unavailable."""
    runs: dict[str, object] = {}
    for entry in json.loads((RELEASE_DIRECTORY / "0.1.1.json").read_text())["runs"]:
        if entry.get("status", {}).get("state") not in ("complete", "cancelled"):
            continue
        path = f"/v1/runs/{entry['status']['run_id']}"
        status = cluster.send_request(node_index, "GET", path + "?job=1")
        listing = cluster.send_request(node_index, "GET", path + "/slices")
        if 503 in (status.status, listing.status):
            return None
        certificates = [
            {key: value for key, value in item.items() if "holder" not in key}
            for item in listing.body["slices"]
        ]
        runs[path] = [status.body[key] for key in ("state", "job", "problem")] + certificates
    return runs


def test_random_bits_of_one_disk_of_format_1_change_no_answer(tmp_path: Path) -> None:
    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path / "intact")
    with start_stored_cluster(tmp_path / "intact") as cluster:
        expected_runs = wait_until(lambda: read_ended_runs(cluster, 0))
    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path)
    path = tmp_path / "cluster/node-0/data/metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        keys = database.execute("SELECT key FROM metadata WHERE length(value) > 0").fetchall()
    generator = random.Random(0)
    for (key,) in generator.sample(keys, len(keys) // 2):
        if key != b"identity":
            flip_row_bit(tmp_path, 0, key.decode(), lambda row: generator.randrange(8 * len(row)))
    with start_stored_cluster(tmp_path) as cluster:
        for index in range(3):
            read_runs = functools.partial(read_ended_runs, cluster, index)
            assert wait_until(read_runs) == expected_runs
