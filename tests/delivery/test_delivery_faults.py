"""Delivery to a directory while nodes or the store fail."""

import hashlib
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import SMALL_JOB, Cluster, wait_until
from support.stores import (
    PACED_JOB,
    assert_equal_to_fetch,
    configure_stores,
    sum_metric,
    wait_for_delivery,
)
from support.zarr_results import open_zarr

JOB = SMALL_JOB | {"deliver_to": "archive"}


@pytest.fixture
def store_directory(tmp_path: Path) -> Path:
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], store_directory: Path) -> Cluster:
    return configure_stores(start_cluster(3), archive={"directory": str(store_directory)})


def test_readers_see_a_growing_prefix_while_the_delivering_node_is_killed(cluster: Cluster) -> None:
    run_id = cluster.submit_by_http(JOB | PACED_JOB)
    delivery = wait_for_delivery(cluster, run_id, "pending", min_slice_count=1)
    record_counts = [0]

    def read_record_count() -> int:
        result = open_zarr(delivery["url"])
        states = result.temperature.fillna(0).values
        assert "".join(hashlib.sha256(state).hexdigest() for state in states) == "".join(
            result.slice_sha256
        )
        assert result.result_status == "partial" or len(states) == PACED_JOB["slices"]
        assert len(states) >= record_counts[-1]
        record_counts.append(len(states))
        return len(states)

    node_index = int(delivery["node"].removeprefix("node-"))
    cluster.kill_node(node_index)
    killed_count = read_record_count()
    wait_until(lambda: read_record_count() > killed_count)
    cluster.start_nodes()
    wait_until(lambda: read_record_count() == PACED_JOB["slices"])
    assert_equal_to_fetch(cluster, run_id, wait_for_delivery(cluster, run_id, "delivered")["url"])


def test_outage_delays_only_delivery_and_retention(cluster: Cluster, store_directory: Path) -> None:
    store_directory.rmdir()
    run_id = cluster.submit_by_http(JOB | {"retention_days": 1e-6})
    cluster.wait_for_state(run_id, "complete")
    assert str(store_directory) in wait_for_delivery(cluster, run_id, "retrying")["error"]
    assert "delivery is retrying" in cluster.run("status", run_id).stdout
    assert sum_metric(cluster, "delivery_failing_runs") >= 1
    cluster.stop_nodes()
    cluster.start_nodes()
    time.sleep(3)  # 30 retention periods.
    cluster.wait_for_state(run_id, "complete")
    assert not store_directory.exists()

    store_directory.mkdir()
    wait_until(lambda: cluster.send_request(0, "GET", f"/v1/runs/{run_id}").status == 404)
    (path,) = store_directory.iterdir()
    assert open_zarr(path).result_status == "complete"
    wait_until(lambda: sum_metric(cluster, "delivery_pending_runs") == 0)


def test_confirmation_restores_objects_that_were_removed(cluster: Cluster) -> None:
    output = {"means": 25, "sampling": 1, "snapshots": 35}
    run_id = cluster.submit_by_http(JOB | PACED_JOB | {"output": output})
    path = Path(wait_for_delivery(cluster, run_id, "pending", min_slice_count=8)["url"])
    (path / "temperature/0.0.0.0").unlink()
    (path / "temperature/1.0.0.0").write_bytes(b"")
    shutil.rmtree(path.with_suffix(".snapshots.zarr") / "depth")
    assert_equal_to_fetch(cluster, run_id, wait_for_delivery(cluster, run_id, "delivered")["url"])


def test_run_of_another_cluster_is_not_overwritten(
    cluster: Cluster, start_cluster: Callable[..., Cluster], store_directory: Path
) -> None:
    run_id = cluster.submit_by_http(JOB, "night")
    url = wait_for_delivery(cluster, run_id, "delivered")["url"]
    other_cluster = configure_stores(start_cluster(3), archive={"directory": str(store_directory)})
    assert other_cluster.submit_by_http(JOB | {"slices": 2}, "night") == run_id
    assert "another run" in wait_for_delivery(other_cluster, run_id, "retrying")["error"]
    assert_equal_to_fetch(cluster, run_id, url)
    Path(url).rename(store_directory / "earlier.zarr")
    wait_for_delivery(other_cluster, run_id, "delivered")
    assert_equal_to_fetch(other_cluster, run_id, url)


def test_node_that_resumes_within_an_upload_changes_nothing(cluster: Cluster) -> None:
    run_id = cluster.submit_by_http(JOB | PACED_JOB)
    delivery = wait_for_delivery(cluster, run_id, "pending", min_slice_count=1)
    path = Path(delivery["url"])
    node_index = int(delivery["node"].removeprefix("node-"))
    # The first of an attempt's metadata changes, which several others follow.
    chunk_path = path / "time/0"
    content, deadline = chunk_path.read_bytes(), time.monotonic() + 60
    while chunk_path.read_bytes() == content:
        assert time.monotonic() < deadline
    cluster.signal_node(node_index, signal.SIGSTOP)
    try:
        wait_for_delivery(cluster, run_id, "delivered", node_index=(node_index + 1) % 3)
    finally:
        cluster.signal_node(node_index, signal.SIGCONT)
    wait_until(lambda: sum_metric(cluster, "delivery_pending_runs") == 0)
    assert_equal_to_fetch(cluster, run_id, str(path))
    assert not list(path.rglob(".upload*"))
