"""Data directories that are copied, moved, unmounted, unwritable or reused after a replacement."""

import os
import subprocess

import faults
import pytest
from cluster_copies import copy_cluster
from harness import wait_until
from known_issues.support import HEARTBEAT_OPTIONS, complete_on_node, get_member

EXIT_TIMEOUT_S = 30


@pytest.mark.parametrize("is_same_node_running", [True, False])
def test_backup_that_is_started_by_hand_does_not_join_its_original(
    start_cluster, is_same_node_running
):
    original, backup = (start_cluster(3, *HEARTBEAT_OPTIONS) for _ in range(2))
    run_id = complete_on_node(original, 0)
    copy_cluster(original, backup)
    original.start_nodes()
    original.run("delete", run_id)
    if not is_same_node_running:
        original.kill_node(0)
    for _ in range(2):
        assert backup.start_node(0).wait(EXIT_TIMEOUT_S) == 3
        assert "a copy" in backup.read_log(0).splitlines()[-1]
    original.stop_nodes()
    backup.start_nodes()
    assert backup.read_json("verify", run_id)["verified"]


def test_node_rejoins_at_another_address(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.kill_node(2)
    address = cluster.read_node_config(2)["listen_address"].replace("127.0.0.1", "127.0.0.2")
    cluster.configure_node(2, listen_address=address)
    cluster.start_node(2)
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_node_does_not_start_without_its_mount(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2)
    run_id = complete_on_node(cluster, 0)
    mount_point = cluster.get_data_directory(2).parent
    other_mount_point = mount_point.with_name("other_mount")
    other_mount_point.mkdir()
    cluster.kill_node(2)
    subprocess.run(["mount", "--move", mount_point, other_mount_point], check=True)
    try:
        assert cluster.start_node(2).wait(EXIT_TIMEOUT_S) == 1
    finally:
        subprocess.run(["mount", "--move", other_mount_point, mount_point], check=True)
    assert f"is not mounted at {mount_point}" in cluster.read_log(2).splitlines()[-1]
    faults.wipe_disk(cluster, 2)  # An empty file system at the mount point is a new disk.
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "complete", node_index=2)


def test_intact_disk_is_usable_after_start_with_an_empty_directory(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = [complete_on_node(cluster, 0)]
    deleted_id = complete_on_node(cluster, 0, request_id="deleted")
    for request_id, directory in [("a", "empty"), ("b", "data"), ("c", "empty")]:
        cluster.kill_node(2)
        cluster.configure_node(2, data_directory=directory)
        cluster.start_node(2)
        cluster.wait_until_connected()
        if request_id == "a":
            cluster.run("delete", deleted_id)
        run_ids.append(complete_on_node(cluster, 2, request_id=request_id))
        for run_id in run_ids:
            assert cluster.make_client(2).read_json("verify", run_id)["verified"]
        assert deleted_id not in cluster.make_client(2).run("list").stdout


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
