"""The disk space that the fetched parts of a data set take on a compute node."""

import os

from support.compute_nodes import start_compute_nodes
from support.data_sets import import_forcing, list_blobs, write_forced_job, write_forcing
from support.faults import MIB
from support.harness import poll_until
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, known_issue

CACHE_MIB = 16
# The parts for which a worker waits are always admitted: here at most 4, 2 and 1 MiB.
REQUIRED_PARTS_MIB = 7


@known_issue("promise-485")
def test_files_of_parts_stay_within_the_input_cache(start_cluster, tmp_path):
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path)
    import_forcing(cluster, tmp_path)
    sizes_bytes = list_blobs(cluster)
    (node,) = start_compute_nodes(cluster, 1, "--input-cache-mib", CACHE_MIB)
    job_path = write_forced_job(tmp_path, {"data_set": "forcing"}, steps=796, slices=2)
    samples_mib = []

    def is_limit_exceeded():
        names = [name for _, _, file_names in os.walk(node.directory) for name in file_names]
        samples_mib.append(sum(sizes_bytes.get(name, 0) for name in names) / MIB)
        return samples_mib[-1] > CACHE_MIB + REQUIRED_PARTS_MIB

    cluster.run("submit", *[job_path] * 8)
    is_exceeded = poll_until(is_limit_exceeded, 30)
    assert max(samples_mib) > 0
    assert_promise(not is_exceeded, f"stored_mib={max(samples_mib)}, input_cache_mib={CACHE_MIB}")
