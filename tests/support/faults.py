"""Faults of the disks, links and clocks of a harness.Cluster."""

import ctypes
import itertools
import os
import shutil
import subprocess

import pytest
from execution_benchmark.link_proxies import LinkProxies
from history.inventory import scan_disk

from support.harness import wait_until
from support.model_builders import compile_library

MIB = 1 << 20
_CLONE_NEWNS = 0x20000
_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
}
"""


def get_blob_path(cluster, node_index, digest):
    return cluster.get_data_directory(node_index) / "blobs" / digest


def find_copies(cluster, digest):
    """Returns the indexes of the nodes with an intact copy, without sending a request."""
    scans = [scan_disk(cluster.get_data_directory(index)) for index in range(len(cluster.nodes))]
    return [index for index, scan in enumerate(scans) if digest in scan["digests"]]


def wipe_disk(cluster, node_index):
    """Removes the data directory of a stopped node."""
    shutil.rmtree(cluster.get_data_directory(node_index))


def replace_disks(cluster, *node_indexes):
    """Kills the nodes together, and restarts them with empty disks. Starts all other nodes too."""
    for index in node_indexes:
        cluster.kill_node(index)
    for index in node_indexes:
        wipe_disk(cluster, index)
    cluster.start_nodes()


def snapshot_disk(cluster, node_index):
    """Copies the data directory of a stopped or paused node, for restore_disk."""
    snapshot_directory = cluster.get_node_directory(node_index) / "snapshot"
    cluster.exit_stack.callback(shutil.rmtree, snapshot_directory, ignore_errors=True)
    ignore_reserve = shutil.ignore_patterns("reserve")  # Preallocated space without content.
    shutil.copytree(
        cluster.get_data_directory(node_index), snapshot_directory, ignore=ignore_reserve
    )
    return snapshot_directory


def restore_disk(cluster, node_index, snapshot_directory):
    """Replaces the data directory of a stopped node."""
    wipe_disk(cluster, node_index)
    shutil.copytree(snapshot_directory, cluster.get_data_directory(node_index))


def enter_mount_namespace():
    """Ensures that no mount outlives pytest, or skips the test if mounting is not permitted."""
    if ctypes.CDLL(None).unshare(_CLONE_NEWNS) != 0:
        pytest.skip("mounting a tmpfs requires root, with CAP_SYS_ADMIN")
    subprocess.run(["mount", "--make-rslave", "/"], check=True)


def mount_tmpfs(cluster, mount_point, options):
    """Creates and returns `mount_point`, which is unmounted when `cluster` has stopped."""
    enter_mount_namespace()
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", mount_point], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    return mount_point


def mount_small_disks(cluster, *node_indexes, size_mib=200):
    """Restarts each node with its data on a tmpfs, of which it keeps 128 MiB free."""
    for index in node_indexes:
        mount_point = cluster.get_node_directory(index) / "mount"
        mount_tmpfs(cluster, mount_point, f"size={size_mib}m")
        cluster.kill_node(index)
        shutil.move(cluster.get_data_directory(index), mount_point / "data")
        cluster.configure_node(index, data_directory="mount/data", disk_share=1)
    cluster.start_nodes()


def fill_disk(cluster, node_index, free_mib=20):
    """Fills a disk of mount_small_disks as another program would, and returns the file's path."""
    mount_point = cluster.get_data_directory(node_index).parent
    assert mount_point.is_mount(), f"node_index={node_index} has no small disk"
    path = mount_point / "filler"
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free - free_mib * MIB)
    return path


def limit_blob_space(cluster, node_index, free_mib):
    """Calls fill_disk, and waits until the node reports about `free_mib` of space for new blobs."""
    fill_disk(cluster, node_index, free_mib + 64)  # kMinFreeBytes is not available for blobs.

    def read_free_bytes():
        metrics = cluster.send_request(node_index, "GET", "/metrics").body
        return float(metrics.split(b"\nparareal_free_disk_bytes ")[1].split()[0])

    wait_until(lambda: read_free_bytes() < (free_mib + 4) * MIB)


def install_link_proxies(cluster):
    """Founds the cluster anew, with empty disks and with proxies between its nodes."""
    cluster.stop_nodes()
    cluster.link_proxies = LinkProxies(cluster.directory, len(cluster.nodes))
    cluster.exit_stack.callback(cluster.link_proxies.close)
    cluster.start_nodes()


def isolate_nodes(cluster, *node_indexes):
    """Blocks the links between these nodes and the others. Requires install_link_proxies."""
    other_indexes = set(range(len(cluster.nodes))) - set(node_indexes)
    for first, second in itertools.product(node_indexes, other_indexes):
        cluster.link_proxies.rates_bytes_s.update({(first, second): 0, (second, first): 0})


def restore_links(cluster):
    """Also delivers the bytes that were sent while the links were blocked."""
    cluster.link_proxies.rates_bytes_s.clear()


def make_clock_environment(cluster, offset_s):
    """Returns the `environment` of Cluster.start_node that adds `offset_s` to the wall clock."""
    path = cluster.directory / f"clock{offset_s}.so"
    if not path.exists():
        compile_library(path, _CLOCK_SOURCE, f"-DOFFSET_S={offset_s}")
    return {"LD_PRELOAD": path}


def set_clock_offset(cluster, node_index, offset_s):
    """Steps the wall clock of a node that restart_with_clock has started."""
    path = cluster.directory / f"clock-offset-{node_index}"
    os.close(os.open(path, os.O_CREAT))
    os.utime(path, (0, offset_s))
    return path


def restart_with_clock(cluster, node_index, offset_s=0):
    """The node reads its clock offset from the modification time of a file."""
    path = set_clock_offset(cluster, node_index, offset_s)
    offset = f'-DOFFSET_S=({{ struct stat file; stat("{path}", &file); file.st_mtime; }})'
    cluster.kill_node(node_index)
    compile_library(path.with_suffix(".so"), "#include <sys/stat.h>\n" + _CLOCK_SOURCE, offset)
    cluster.start_node(node_index, {"LD_PRELOAD": path.with_suffix(".so")})
    cluster.wait_until_connected()


def assign_failure_domains(cluster, domains):
    """Restarts all nodes, each in the failure domain at its index in `domains`.

    Returns once all have caught up, so that a later outage does not overlap this restart (hang-15).
    """
    cluster.stop_nodes()
    for index, domain in enumerate(domains):
        cluster.configure_node(index, failure_domain=domain)
    cluster.start_nodes()
    wait_until_caught_up(cluster)


def wait_until_caught_up(cluster):
    """Waits until every node has caught up with the runs since its last start."""

    def has_caught_up(index):
        return "caught up with the runs" in cluster.read_log(index).rpartition(" started: ")[2]

    wait_until(lambda: all(map(has_caught_up, range(len(cluster.nodes)))))
