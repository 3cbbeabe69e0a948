"""Saved blobs that are unreadable or missing on running nodes."""

import shutil

import pytest
from support.faults import find_copies
from support.harness import SMALL_JOB, wait_until
from support.model_builders import compile_library

READ_ERROR_SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t size) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (access(FLAG_PATH, F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, "/blobs/")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--heartbeat-interval-ms", 250)


def complete_run(cluster, slice_count):
    """Returns the run ID and the digests of its blobs, of which the first is the input."""
    state = cluster.upload_array([10.0] * (16 * 12 * 6))
    input_digest = state["sha256"]
    model = SMALL_JOB["model"] | {"inputs": {"initial_state": state}}
    run_id = cluster.submit_by_http(SMALL_JOB | {"slices": slice_count, "model": model})
    cluster.run("wait", run_id)
    wait_until(lambda: find_copies(cluster, input_digest) == [0, 1, 2])
    slices = cluster.list_slices(run_id)
    return run_id, [
        input_digest,
        *(row[key] for row in slices for key in ("sha256", "start_sha256")),
    ]


def test_read_errors_on_all_nodes_delete_nothing(cluster, tmp_path):
    run_id, digests = complete_run(cluster, slice_count=16)
    cluster.stop_nodes()
    flag_path = tmp_path / "has_read_errors"
    flag_path.touch()
    library_path = tmp_path / "read_errors.so"
    compile_library(library_path, READ_ERROR_SOURCE, f'-DFLAG_PATH="{flag_path}"')
    environment = {"LD_PRELOAD": library_path, "ASAN_OPTIONS": "verify_asan_link_order=0"}
    for index in range(3):
        cluster.start_node(index, environment)
    cluster.wait_until_connected()

    def download_input(index):
        return cluster.send_request(index, "GET", f"/v1/runs/{run_id}/blobs/{digests[0]}")

    assert [download_input(index).status for index in range(3)] == [503] * 3
    assert find_copies(cluster, digests[0]) == [0, 1, 2]
    flag_path.unlink()
    wait_until(lambda: all(download_input(index).status == 200 for index in range(3)))
    cluster.run("verify", run_id)


def test_copies_of_a_deleted_directory_are_restored_without_a_client(cluster):
    # The scrub alone would need two minutes for so many files.
    _, digests = complete_run(cluster, slice_count=800)
    blob_directory = cluster.get_data_directory(2) / "blobs"
    shutil.rmtree(blob_directory.rename(blob_directory.with_name("deleted")))

    def count_copies(digest: str) -> int:
        return sum((directory / digest).exists() for directory in blob_directories)

    blob_directories = [cluster.get_data_directory(index) / "blobs" for index in range(3)]
    wait_until(lambda: min(map(count_copies, digests)) >= 2)
