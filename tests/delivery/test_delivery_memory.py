"""The daemon's memory stays under 256 MiB while it delivers states or means."""

from collections.abc import Callable
from pathlib import Path

from support.harness import Cluster
from support.large_states import MIB, read_memory_bytes

# The brief's state of 16 MB, without means or snapshots.
JOB = {"steps": 6, "slices": 6, "tolerance": 0, "model": {"grid": [200, 200, 50]}}
STORE_NAMES = ("archive", "scratch")


def measure_delivery_peak_bytes(cluster: Cluster, directory: Path, jobs: list[dict]) -> int:
    cluster.stop_nodes()
    cluster.configure_node(0, stores={name: {"directory": str(directory)} for name in STORE_NAMES})
    cluster.start_nodes()
    run_ids = [cluster.submit_by_http(job, node_index=1) for job in jobs]
    cluster.run("wait", *run_ids)
    # The stores' outage ends, so the deliveries are concurrent.
    directory.mkdir()
    cluster.run("wait", "--delivered", *run_ids)
    return read_memory_bytes(cluster.nodes[0]["pid"], "VmHWM")


def test_delivery_of_states_stays_within_the_memory_limit(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    jobs = [JOB | {"deliver_to": STORE_NAMES[index % 2]} for index in range(6)]
    assert measure_delivery_peak_bytes(start_cluster(3), tmp_path / "store", jobs) < 256 * MIB


def test_delivery_of_means_holds_the_diagnostics_of_one_slice(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """Beside 32 MiB for the idle node: the mask, weights, diagnostics, sum and chunk of 16 MB."""
    output = {"means": "4 steps", "sampling": "1 step"}
    job = JOB | {"steps": 4, "slices": 4, "output": output, "deliver_to": STORE_NAMES[0]}
    peak_bytes = measure_delivery_peak_bytes(start_cluster(3), tmp_path / "store", [job])
    assert peak_bytes < 32 * MIB + 5 * 16e6
