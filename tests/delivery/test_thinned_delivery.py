"""Delivery of runs with keep_every_slices, which compute nodes solve."""

from collections.abc import Callable
from pathlib import Path

import pytest
import xarray
from support import faults
from support.compute_nodes import start_compute_nodes
from support.harness import SMALL_JOB, Cluster, compute_digests, wait_until
from support.stores import PACED_JOB, assert_equal_to_fetch, configure_stores, wait_for_delivery
from support.zarr_results import open_zarr

JOB = SMALL_JOB | PACED_JOB | {"steps": 200, "slices": 20, "deliver_to": "archive"}
JOB |= {"keep_every_slices": 8}
KEPT_INDEXES = [7, 15, 19]


@pytest.fixture
def store_directory(tmp_path: Path) -> Path:
    """Is absent until a test creates it."""
    return tmp_path / "store"


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], store_directory: Path) -> Cluster:
    cluster = configure_stores(start_cluster(3), archive={"directory": str(store_directory)})
    start_compute_nodes(cluster, 3)
    return cluster


def list_stored_indexes(cluster: Cluster, run_id: str) -> list[int]:
    return [
        entry["slice_index"]
        for entry in cluster.list_slices(run_id)
        if faults.find_copies(cluster, entry["sha256"])
    ]


def test_states_stay_until_the_store_has_all_of_them(
    cluster: Cluster, store_directory: Path, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    job_path = make_job(**JOB)
    run_id = cluster.complete_run(job_path)
    wait_for_delivery(cluster, run_id, "retrying")
    later_id = cluster.submit_by_http(SMALL_JOB | {"keep_every_slices": 16}, "undelivered")
    wait_until(lambda: list_stored_indexes(cluster, later_id) == [15])
    assert cluster.get_status(run_id)["thinned_slice_count"] == 0
    assert list_stored_indexes(cluster, run_id) == list(range(20))

    store_directory.mkdir()
    delivered = open_zarr(wait_for_delivery(cluster, run_id, "delivered")["url"])
    wait_until(lambda: list_stored_indexes(cluster, run_id) == KEPT_INDEXES)
    cluster.run("serial", job_path, "--raw", tmp_path / "serial")
    assert list(delivered.slice_sha256) == compute_digests(tmp_path / "serial")
    cluster.run("fetch", run_id, "--output", tmp_path / "kept.zarr")
    xarray.testing.assert_equal(
        open_zarr(tmp_path / "kept.zarr").temperature, delivered.temperature[KEPT_INDEXES]
    )


def test_delivery_of_means_continues_on_another_node_after_a_release(
    cluster: Cluster, store_directory: Path
) -> None:
    keys = {"steps": 5000, "slices": 500, "output": {"means": 25, "sampling": 5}}
    run_id = cluster.submit_by_http(JOB | keys)
    cluster.wait_for_slices(run_id, 12)
    assert cluster.get_status(run_id)["thinned_slice_count"] == 0
    store_directory.mkdir()
    wait_until(lambda: list_stored_indexes(cluster, run_id)[:1] == [7])
    delivery = wait_for_delivery(cluster, run_id, "pending")
    cluster.kill_node(int(delivery["node"].removeprefix("node-")))
    cluster.start_nodes()
    wait_for_delivery(cluster, run_id, "pending", delivery["slice_count"] + 5)
    cluster.run("cancel", run_id)
    assert_equal_to_fetch(cluster, run_id, wait_for_delivery(cluster, run_id, "delivered")["url"])
