"""Compute nodes during a rotation of credentials, and their answers about the queue."""

import shutil
from collections.abc import Callable
from pathlib import Path

from support.compute_nodes import list_members, start_compute_nodes
from support.harness import Cluster, wait_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, TINY_JOB, kill_nodes, submit_to_node


def test_compute_node_follows_a_rotation_of_credentials(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    (node,) = start_compute_nodes(cluster, 1)
    cluster.run("cluster", "init", "--directory", tmp_path / "new", "127.0.0.1", "127.0.0.2")
    certificate_path = cluster.directory / "cluster.crt"
    old_text, new_text = certificate_path.read_text(), (tmp_path / "new/cluster.crt").read_text()
    steps = (old_text + new_text, []), (new_text + old_text, ["cluster.key"]), (new_text, ["token"])
    for certificates, file_names in steps:
        certificate_path.write_text(certificates)
        for name in file_names:
            shutil.copy(tmp_path / "new" / name, cluster.directory)
        kill_nodes(cluster, 0, 1)
        cluster.start_nodes()
    cluster.complete_run(make_job(**TINY_JOB))
    assert node.process.poll() is None
    cluster.nodes.append(list_members(cluster)[node.name])
    wait_until(lambda: cluster.send_request(2, "GET", "/v1/runs").status == 200)


def test_compute_node_counts_the_queued_runs(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3, "--solve-slots", 0)
    restart_with_keys(cluster, max_started_runs=1)
    (node,) = start_compute_nodes(cluster, 1)
    for index in range(4):
        submit_to_node(cluster, 0, SLEEPING_JOB, f"run-{index}")
    cluster.nodes.append(list_members(cluster)[node.name])

    def get_status() -> dict[str, object]:
        return cluster.send_request(3, "GET", "/v1/cluster").body

    wait_until(lambda: get_status().get("queued_run_count") == 3)
    kill_nodes(cluster, 0, 1, 2)
    status = get_status()
    assert status["answering_node"] == node.name
    assert "queued_run_count" not in status
