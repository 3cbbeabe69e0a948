"""The daemon's memory stays under 256 MiB while it delivers states."""

from collections.abc import Callable
from pathlib import Path

from support.harness import Cluster
from support.large_states import MIB, read_memory_bytes

# The brief's state of 16 MB, without means or snapshots.
JOB = {"steps": 6, "slices": 6, "tolerance": 0, "model": {"grid": [200, 200, 50]}}
STORE_NAMES = ("archive", "scratch")


def test_delivery_of_states_stays_within_the_memory_limit(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3)
    cluster.stop_nodes()
    directory = tmp_path / "store"
    cluster.configure_node(0, stores={name: {"directory": str(directory)} for name in STORE_NAMES})
    cluster.start_nodes()
    jobs = [JOB | {"deliver_to": STORE_NAMES[index % 2]} for index in range(6)]
    run_ids = [cluster.submit_by_http(job, node_index=1) for job in jobs]
    cluster.run("wait", *run_ids)
    # The stores' outage ends, so the deliveries are concurrent.
    directory.mkdir()
    cluster.run("wait", "--delivered", *run_ids)
    peak_bytes = read_memory_bytes(cluster.nodes[0]["pid"], "VmHWM")
    assert peak_bytes < 256 * MIB
