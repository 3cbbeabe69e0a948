"""Clusters with stores, and checks of what they deliver."""

import re
import tempfile
from pathlib import Path
from typing import Any

from support.harness import Cluster, wait_until
from support.s3_server import S3Server
from support.zarr_results import assert_same_content

# Saves a slice about every 0.2 s on any number of nodes, and lasts 12 s.
PACED_JOB = {
    "steps": 600,
    "slices": 60,
    "tolerance": 0,
    "cost": {"step_cost_us": 20000, "mode": "sleep"},
}


def configure_stores(cluster: Cluster, **stores: dict[str, str]) -> Cluster:
    """Restarts all nodes with these stores, and with short timeouts."""
    cluster.stop_nodes()
    for node_index in range(len(cluster.nodes)):
        cluster.configure_node(node_index, stores=stores, heartbeat_interval_ms=300)
    cluster.start_nodes()
    return cluster


def sum_metric(cluster: Cluster, name: str) -> float:
    texts = [cluster.send_request(index, "GET", "/metrics").body.decode() for index in range(3)]
    return sum(float(re.findall(rf"^parareal_{name}\S* (.*)", text, re.M)[0]) for text in texts)


def get_delivery(cluster: Cluster, run_id: str, node_index: int = 0) -> dict[str, Any]:
    """Returns the node's response body, which has no "state" after an error."""
    return cluster.send_request(node_index, "GET", f"/v1/runs/{run_id}/delivery").body


def wait_for_delivery(
    cluster: Cluster, run_id: str, state: str, min_slice_count: int = 0, node_index: int = 0
) -> dict[str, Any]:
    def find_delivery() -> dict[str, Any] | None:
        delivery = get_delivery(cluster, run_id, node_index)
        is_expected = delivery.get("state") == state and delivery["slice_count"] >= min_slice_count
        return delivery if is_expected else None

    return wait_until(find_delivery)


def assert_equal_to_fetch(
    cluster: Cluster, run_id: str, url: str, server: S3Server | None = None
) -> None:
    """Compares each data set of a delivery with its file from `fetch --partial`."""
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        cluster.run("fetch", run_id, "--partial", "--output", directory / "result.nc")
        for netcdf_path in [directory / "result.nc", *directory.glob("result.snapshots.nc")]:
            suffix = netcdf_path.with_suffix(".zarr").name.removeprefix("result")
            series_url = url.removesuffix(".zarr") + suffix
            path = server.download_directory(series_url, directory) if server else series_url
            assert_same_content(path, netcdf_path)
