"""A node whose disk operations neither succeed nor fail."""

from support.harness import SLOW_JOB, assert_within_bounds, wait_until
from support.model_builders import compile_library

# Blocks the threads that create blob files or commit metadata, as a frozen file system does.
HUNG_DISK_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(void) {
  while (access(FLAG_PATH, F_OK) == 0) usleep(50000);
}
int fsync(int descriptor) { return wait_for_disk(), syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return wait_for_disk(), syscall(SYS_fdatasync, descriptor); }
int ftruncate(int descriptor, off_t size) {
  return wait_for_disk(), syscall(SYS_ftruncate, descriptor, size);
}
"""


def test_run_completes_without_the_node_which_returns_with_its_disk(
    start_cluster, make_job, tmp_path
):
    cluster = start_cluster(5, "--heartbeat-interval-ms", 250)
    flag_path = tmp_path / "is_hung"
    library_path = tmp_path / "hung_disk.so"
    compile_library(library_path, HUNG_DISK_SOURCE, f'-DFLAG_PATH="{flag_path}"')
    cluster.kill_node(4)
    cluster.start_node(4, {"LD_PRELOAD": library_path, "ASAN_OPTIONS": "verify_asan_link_order=0"})
    cluster.wait_until_connected()
    client = cluster.make_client(0, 1, 2, 3)
    keys = {"steps": 400, "slices": 40, "tolerance": 0}
    run_id = client.submit(make_job(**SLOW_JOB | keys))
    client.wait_for_slices(run_id, 2)

    flag_path.touch()
    try:
        wait_until(lambda: cluster.get_status(run_id).get("state") == "complete", timeout_s=150)
        wait_until(lambda: cluster.send_request(4, "GET", "/v1/health").status == 503)
    finally:
        flag_path.unlink()
    cluster.wait_until_connected()
    assert_within_bounds(cluster, make_job(**keys), run_id, tmp_path, 0)
