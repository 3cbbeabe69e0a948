"""The metrics of "The end of a repair" in docs/monitoring.md, and a disk that fails."""

from pathlib import Path

from support import faults
from support.data_sets import (
    StartCluster,
    find_blob_files,
    import_forcing,
    list_blobs,
    write_forcing,
)
from support.harness import Cluster, wait_until
from support.model_builders import compile_library
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    complete_on_node,
    get_member,
    send_until_acknowledged,
)

METADATA_ERROR_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (access(FLAG_PATH, F_OK) != 0) return syscall(SYS_fdatasync, descriptor);
  errno = EIO;
  return -1;
}
"""


def count_degraded_items(cluster: Cluster, node_index: int) -> int:
    metrics = send_until_acknowledged(cluster, node_index, "GET", "/metrics/cluster").decode()
    samples = [
        line for line in metrics.splitlines() if line.startswith("parareal_cluster_degraded")
    ]
    return sum(int(sample.split()[1]) for sample in samples)


def test_repair_ends_once_every_part_of_a_data_set_has_its_copies(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path, day_count=24)
    import_forcing(cluster, tmp_path)
    digests = list_blobs(cluster)
    faults.replace_disks(cluster, 0)
    cluster.wait_until_connected()
    wait_until(lambda: count_degraded_items(cluster, 0) == 0)
    assert all(len(find_blob_files(cluster, digest)) == 3 for digest in digests)


def test_copy_that_a_full_node_lacks_is_degraded(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2, size_mib=300)
    faults.fill_disk(cluster, 2)
    wait_until(lambda: get_member(cluster, 2)["disk_full"])
    write_forcing(tmp_path, day_count=30)
    import_forcing(cluster, tmp_path)
    assert min(len(find_blob_files(cluster, digest)) for digest in list_blobs(cluster)) == 2
    assert count_degraded_items(cluster, 0) > 0


def test_token_of_one_node_is_degraded_until_others_have_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)
    cluster.run("token", "issue", "alice")
    assert count_degraded_items(cluster, 0) == 1
    assert cluster.send_request(0, "GET", "/v1/data-sets").body["degraded_record_count"] == 1
    cluster.start_nodes("--nodes", 3, *HEARTBEAT_OPTIONS)
    cluster.wait_until_connected()
    wait_until(lambda: count_degraded_items(cluster, 0) == 0)
    faults.replace_disks(cluster, 0)
    wait_until(lambda: cluster.send_request(1, "GET", "/v1/tokens/alice").status == 200)


def test_node_counts_as_dead_while_its_metadata_cannot_be_written(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    flag_path = tmp_path / "has_sync_errors"
    library_path = tmp_path / "sync_errors.so"
    compile_library(library_path, METADATA_ERROR_SOURCE, f'-DFLAG_PATH="{flag_path}"')
    cluster.kill_node(2)
    cluster.start_node(2, {"LD_PRELOAD": library_path, "ASAN_OPTIONS": "verify_asan_link_order=0"})
    cluster.wait_until_connected()
    flag_path.touch()
    complete_on_node(cluster, 0)
    wait_until(lambda: not get_member(cluster, 2)["alive"])
    assert "keeps failing to read or write the metadata" in cluster.read_log(2)
    flag_path.unlink()
    cluster.wait_until_connected()
