"""Data directories that are copied, moved, unmounted, unwritable or reused after a replacement."""

import os
import resource
import shutil
import socket
import subprocess

import pytest
from support import faults
from support.cluster_copies import copy_cluster
from support.harness import parse_node_indexes, wait_until
from support.model_builders import compile_library
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    TINY_JOB,
    complete_on_node,
    get_member,
    kill_nodes,
)

EXIT_TIMEOUT_S = 30
# While FLAG_PATH exists, FAILING_CALL fails with ERROR_NUMBER for blobs/ or its files.
QUOTA_SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int should_fail_path(const char* call_name, const char* path) {
  const char* suffix = strstr(path, "/blobs");
  if (strcmp(call_name, FAILING_CALL) != 0 || !suffix || access(FLAG_PATH, F_OK) != 0 ||
      (strcmp(suffix, "/blobs") == 0) != (strcmp(call_name, "directory_fsync") == 0)) return 0;
  errno = ERROR_NUMBER;
  return 1;
}
static int should_fail(const char* call_name, int descriptor) {
  char link_path[64], path[4096] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return readlink(link_path, path, sizeof path - 1) >= 0 && should_fail_path(call_name, path);
}
int rename(const char* source, const char* target) {
  return should_fail_path("rename", target) ? -1 : syscall(SYS_rename, source, target);
}
ssize_t write(int descriptor, const void* bytes, size_t size) {
  return should_fail("write", descriptor) ? -1 : syscall(SYS_write, descriptor, bytes, size);
}
int fsync(int descriptor) {
  if (should_fail("directory_fsync", descriptor)) return -1;
  return should_fail("fsync", descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}
"""


def test_backup_that_is_started_by_hand_does_not_join_its_original(start_cluster):
    original, backup = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(original, 0)
    copy_cluster(original, backup)
    original.start_nodes()
    original.run("delete", run_id)
    for _ in range(2):
        assert backup.start_node(0).wait(EXIT_TIMEOUT_S) == 3
        assert "a copy" in backup.read_log(0).splitlines()[-1]
    original.stop_nodes()
    backup.start_nodes()
    assert backup.read_json("verify", run_id)["verified"]


@pytest.mark.parametrize("original_indexes", [[0, 1], [1, 2], [2]], ids=str)
def test_recovered_backup_does_not_join_its_original(start_cluster, original_indexes):
    """Each side runs exactly the nodes that the other one lacks."""
    original, backup = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(original, 0)
    copy_cluster(original, backup)
    backup.recover()
    original.start_nodes()
    original.make_client(2).run("delete", run_id)
    later_id = complete_on_node(original, 2, request_id="later")  # Its commit has the deletion.
    original.stop_nodes()
    seed_addresses = original.read_node_config(0)["seed_addresses"]
    for index in range(3):
        backup.configure_node(index, seed_addresses=seed_addresses)
        (original if index in original_indexes else backup).start_node(index)
    wait_until(lambda: "different clusters" in original.read_log(original_indexes[0]))
    backup.start_nodes()
    assert backup.read_json("verify", run_id)["verified"]
    assert later_id not in backup.run("list").stdout


def test_node_rejoins_at_another_address(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.kill_node(2)
    address = cluster.read_node_config(2)["listen_address"].replace("127.0.0.1", "127.0.0.2")
    cluster.configure_node(2, listen_address=address)
    cluster.start_node(2)
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_rolling_change_of_all_addresses_stops_no_node(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    addresses = [
        cluster.read_node_config(index)["listen_address"].replace("127.0.0.1", "127.0.0.2")
        for index in range(3)
    ]
    for index, address in enumerate(addresses):
        cluster.kill_node(index)
        cluster.configure_node(index, listen_address=address, seed_addresses=addresses)
        cluster.start_node(index)
        cluster.wait_for_state(run_id, "complete", node_index=index)
    cluster.wait_until_connected()


def test_cluster_up_replaces_the_port_of_a_node_that_is_its_only_seed(start_cluster):
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)
    cluster.start_nodes("--nodes", 3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    host, port = cluster.read_node_config(0)["listen_address"].split(":")
    with socket.create_server((host, int(port))):
        cluster.start_nodes()
        cluster.wait_for_state(run_id, "complete")


@pytest.mark.parametrize("has_earlier_copy", [False, True])
def test_node_does_not_start_without_its_mount(start_cluster, has_earlier_copy):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2)
    cluster.kill_node(2)
    snapshot_directory = shutil.copytree(cluster.get_data_directory(2), cluster.directory / "copy")
    cluster.start_nodes()
    run_id = complete_on_node(cluster, 0)
    mount_point = cluster.get_data_directory(2).parent
    other_mount_point = mount_point.with_name("other_mount")
    other_mount_point.mkdir()
    cluster.kill_node(2)
    subprocess.run(["mount", "--move", mount_point, other_mount_point], check=True)
    try:
        if has_earlier_copy:
            snapshot_directory.rename(cluster.get_data_directory(2))
        assert cluster.start_node(2).wait(EXIT_TIMEOUT_S) == 1
    finally:
        subprocess.run(["mount", "--move", other_mount_point, mount_point], check=True)
    assert f"is not mounted at {mount_point}" in cluster.read_log(2).splitlines()[-1]
    faults.wipe_disk(cluster, 2)  # An empty file system at the mount point is a new disk.
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_node_does_not_start_with_a_wrong_empty_data_directory(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    data_directory = cluster.get_data_directory(2)
    cluster.kill_node(2)
    cluster.configure_node(2, data_directory="wrong")
    for _ in range(2):  # The first refusal must not change the record.
        assert cluster.start_node(2).wait(EXIT_TIMEOUT_S) == 1
        assert f"would retire {data_directory}," in cluster.read_log(2).splitlines()[-1]
    cluster.configure_node(2, data_directory="data")
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete", node_index=2)


@pytest.mark.parametrize("change", ["move", "copy", "lose_data", "delete_record", "block_record"])
def test_node_starts_after_an_intended_change_of_data_directory(start_cluster, change):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.kill_node(2)
    old_directory = cluster.get_data_directory(2)
    record_path = cluster.get_node_directory(2) / "node.toml.mount"
    cluster.configure_node(2, data_directory="new")
    if change in ("move", "copy"):
        shutil.copytree(old_directory, cluster.get_data_directory(2))
    if change in ("move", "lose_data"):
        shutil.rmtree(old_directory)
    if change in ("delete_record", "block_record"):
        record_path.unlink()
    if change == "block_record":
        record_path.mkdir()  # Unlike a permission, this also fails the write of root.
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_start_removes_the_temporary_files_of_an_interrupted_start(start_cluster):
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0)
    cluster.kill_node(0)
    paths = [
        cluster.get_node_directory(0) / "node.toml.mount.0123456789abcdef.tmp",
        cluster.get_data_directory(0) / "start_id.0123456789abcdef.tmp",
        cluster.get_node_directory(0) / "node.toml.mount.bak",
    ]
    for path in paths:
        path.touch()
    cluster.start_nodes()
    assert [path.exists() for path in paths] == [False, False, True]


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_node_starts_with_data_that_was_moved_from_its_mount(start_cluster, is_disk_full):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2)
    run_id = complete_on_node(cluster, 0)
    if is_disk_full:
        cluster.kill_node(2)
        faults.fill_disk(cluster, 2, free_mib=0)
        cluster.start_nodes()
    mount_point = cluster.get_data_directory(2).parent
    other_mount_point = mount_point.with_name("other_mount")
    other_mount_point.mkdir()
    cluster.kill_node(2)
    subprocess.run(["mount", "--move", mount_point, other_mount_point], check=True)
    cluster.exit_stack.callback(
        subprocess.run, ["mount", "--move", other_mount_point, mount_point], check=True
    )
    shutil.move(other_mount_point / "data", mount_point)
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_retired_directories_keep_the_last_copies_of_a_record(start_cluster):
    node_count = 20  # More than a record has holders, so the cluster outlives their disks.
    cluster = start_cluster(node_count, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    holder_indexes = parse_node_indexes(cluster.get_status(run_id)["record_holders"])
    kill_nodes(cluster, *holder_indexes)
    for index in holder_indexes:
        cluster.configure_node(index, data_directory="empty")
        (cluster.get_node_directory(index) / "node.toml.mount").unlink()
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "failed")
    kill_nodes(cluster, *holder_indexes)
    for index in holder_indexes:
        cluster.configure_node(index, data_directory="data")
    processes = [cluster.start_node(index) for index in holder_indexes]
    assert {process.wait(EXIT_TIMEOUT_S) for process in processes} == {3}
    cluster.stop_nodes()
    cluster.recover()
    cluster.start_nodes()
    assert cluster.read_json("verify", run_id)["verified"]


def test_node_without_free_inodes_gets_no_work_until_it_has_some(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2)
    mount_point = cluster.get_data_directory(2).parent

    def set_free_inode_count(count):
        status = os.statvfs(mount_point)
        options = f"remount,nr_inodes={status.f_files - status.f_ffree + count}"
        subprocess.run(["mount", "-o", options, mount_point], check=True)

    set_free_inode_count(0)
    wait_until(lambda: "node-2 gets no work: its disk" in cluster.run("cluster", "status").stdout)
    complete_on_node(cluster, 0)
    set_free_inode_count(1000)
    wait_until(lambda: get_member(cluster, 2)["free_disk_bytes"] > 0)


def test_node_whose_file_size_limit_is_below_the_state_size_gets_no_work(start_cluster):
    max_size_bytes = 6_000_000
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    resource.prlimit(cluster.nodes[2]["pid"], resource.RLIMIT_FSIZE, (max_size_bytes,) * 2)
    complete_on_node(cluster, 0, TINY_JOB | {"steps": 4, "model": {"grid": [200, 200, 25]}})
    wait_until(lambda: 0 < get_member(cluster, 2)["free_disk_bytes"] <= max_size_bytes)
    cluster.kill_node(1)  # Saving now needs node 2, which can still write small states.
    complete_on_node(cluster, 0, request_id="small")


@pytest.mark.parametrize(
    ("call_name", "error_name"),
    [
        *((call_name, "EDQUOT") for call_name in ("write", "fsync", "rename", "directory_fsync")),
        ("rename", "ESTALE"),
        ("write", "EUCLEAN"),
    ],
)
def test_node_over_its_quota_gets_no_work_until_writes_succeed(
    start_cluster, tmp_path, call_name, error_name
):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    flag_path, library_path = tmp_path / "is_over_quota", tmp_path / "quota.so"
    definitions = [f'-DFLAG_PATH="{flag_path}"', f'-DFAILING_CALL="{call_name}"']
    compile_library(library_path, QUOTA_SOURCE, *definitions, f"-DERROR_NUMBER={error_name}")
    cluster.kill_node(2)
    cluster.start_node(2, {"LD_PRELOAD": library_path, "ASAN_OPTIONS": "verify_asan_link_order=0"})
    cluster.wait_until_connected()
    flag_path.touch()
    complete_on_node(cluster, 0)
    wait_until(lambda: get_member(cluster, 2)["free_disk_bytes"] == 0)
    flag_path.unlink()
    wait_until(lambda: get_member(cluster, 2)["free_disk_bytes"] > 0)
