"""Compute nodes fetch the parts of a data set from each other, into caches of any size."""

import os
import re
import signal
import urllib.request
from collections import Counter
from pathlib import Path

import pytest
from support.compute_nodes import ComputeNode, list_members, start_compute_nodes
from support.data_sets import (
    StartCluster,
    find_blob_files,
    import_forcing,
    list_blobs,
    write_forced_job,
    write_forcing,
)
from support.harness import Cluster, wait_until
from support.scenarios import HEARTBEAT_OPTIONS

STEP_COUNT = 796  # All days of the data set.
PART_SIZE_BYTES = 4 << 20
INPUTS = {"data_set": "forcing"}


@pytest.fixture
def storage_cluster(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path)
    import_forcing(cluster, tmp_path)
    return cluster


def sum_metrics(cluster: Cluster, nodes: list[ComputeNode]) -> Counter[str]:
    members = list_members(cluster)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {cluster.get_token()}")]
    totals: Counter[str] = Counter()
    for node in nodes:
        text = opener.open(f"{members[node.name]['api_url']}/metrics").read().decode()
        for name, value in re.findall(r"^parareal_(input_\w+) (\S+)$", text, re.MULTILINE):
            totals[name] += int(float(value))
    return totals


def assert_no_faulty_node(cluster: Cluster) -> None:
    assert not [
        name for name, member in list_members(cluster).items() if member.get("model_faults")
    ]


@pytest.mark.parametrize("cache_mib", [0, 16])
def test_task_reads_more_than_the_cache_holds(
    storage_cluster: Cluster, tmp_path: Path, cache_mib: int
) -> None:
    cluster = storage_cluster
    nodes = start_compute_nodes(cluster, 3, "--input-cache-mib", cache_mib)
    cost = {"step_cost_us": 8000, "mode": "sleep"}
    job_path = write_forced_job(tmp_path, INPUTS, steps=STEP_COUNT, slices=2, cost=cost)
    run_id = cluster.complete_run(job_path)
    limit_bytes = max(cache_mib << 20, PART_SIZE_BYTES)
    for node in nodes:
        assert sum_metrics(cluster, [node])["input_cache_bytes"] <= limit_bytes
    cluster.run("verify", run_id, "--serial")
    sizes_bytes = {key: size for key, size in list_blobs(cluster).items() if size >= 1 << 20}

    def get_stored_bytes(node: ComputeNode) -> int:
        return sum(sizes_bytes.get(path.name, 0) for path in node.directory.rglob("*"))

    # The store erases the files of evicted parts in the background.
    wait_until(lambda: max(map(get_stored_bytes, nodes)) <= limit_bytes)
    assert sum_metrics(cluster, nodes)["input_fetched_bytes_total"] >= sum(sizes_bytes.values())
    assert_no_faulty_node(cluster)


def test_files_of_parts_stay_within_the_input_cache(
    storage_cluster: Cluster, tmp_path: Path
) -> None:
    sizes_bytes = list_blobs(storage_cluster)
    (node,) = start_compute_nodes(storage_cluster, 1, "--input-cache-mib", 16)
    job_path = write_forced_job(tmp_path, INPUTS, steps=STEP_COUNT, slices=2)
    run_ids = [storage_cluster.submit(job_path) for _ in range(8)]
    samples_bytes = []

    def sample_until_complete() -> bool:
        names = [name for _, _, file_names in os.walk(node.directory) for name in file_names]
        samples_bytes.append(sum(sizes_bytes.get(name, 0) for name in names))
        if storage_cluster.get_status(run_ids[-1])["state"] == "complete":
            run_ids.pop()
        return not run_ids

    wait_until(sample_until_complete)
    # The parts for which a worker waits are always admitted: here at most 4, 2 and 1 MiB.
    assert 0 < max(samples_bytes) <= (16 + 7) << 20


def test_node_fetches_only_the_parts_of_its_steps(storage_cluster: Cluster, tmp_path: Path) -> None:
    nodes = start_compute_nodes(storage_cluster, 1)
    storage_cluster.complete_run(write_forced_job(tmp_path, INPUTS, steps=4))
    # One part of the currents, the surface and the boundary has at most 4, 2 and 1 MiB.
    assert 0 < sum_metrics(storage_cluster, nodes)["input_fetched_bytes_total"] <= 7 << 20


def test_run_continues_if_the_import_is_repeated_in_time(
    storage_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = storage_cluster
    start_compute_nodes(cluster, 3)
    digest = next(key for key, size in list_blobs(cluster).items() if size == PART_SIZE_BYTES)
    for path in find_blob_files(cluster, digest).values():
        path.write_bytes(bytes(PART_SIZE_BYTES))
    run_id = cluster.submit(write_forced_job(tmp_path, INPUTS, steps=STEP_COUNT))
    wait_until(lambda: "face_velocities" in (cluster.get_status(run_id).get("stall_cause") or ""))
    import_forcing(cluster, tmp_path)
    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")
    assert_no_faulty_node(cluster)


def test_long_wait_for_storage_nodes_is_no_fault(storage_cluster: Cluster, tmp_path: Path) -> None:
    cluster = storage_cluster
    (node,) = start_compute_nodes(cluster, 1, "--input-cache-mib", 0, slot_count=4)
    cost = {"step_cost_us": 20000, "mode": "sleep"}
    run_id = cluster.submit(
        write_forced_job(tmp_path, INPUTS, steps=STEP_COUNT, slices=8, cost=cost)
    )
    cluster.wait_for_slices(run_id, 1)
    try:
        for index in range(3):
            cluster.signal_node(index, signal.SIGSTOP)
        wait_until(lambda: "for its input" in node.read_log())
    finally:
        for index in range(3):
            cluster.signal_node(index, signal.SIGCONT)
    wait_until(lambda: list_members(cluster).get(node.name, {}).get("alive"))
    assert_no_faulty_node(cluster)
    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")
