"""`parareald --join`: compute nodes without a configuration file."""

import os
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from support.compute_nodes import list_members, make_join_command, start_compute_nodes
from support.harness import BINARY_DIRECTORY, SLOW_JOB, Client, Cluster, start_daemon, wait_until

StartCluster = Callable[..., Cluster]


def start_process(cluster: Cluster, command: list[Any], directory: Path) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(command, env=os.environ | {"TMPDIR": str(directory)})
    cluster.exit_stack.enter_context(process)
    cluster.exit_stack.callback(process.kill)
    return process


def wait_for_compute_nodes(cluster: Cluster, node_count: int) -> list[Any]:
    def find_nodes() -> list[Any]:
        nodes = [node for node in list_members(cluster).values() if node["role"] == "compute"]
        return nodes if len(nodes) == node_count else []

    return wait_until(find_nodes)


def test_defaults_give_unique_nodes_with_a_slot_for_each_core(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), *make_join_command(cluster)]
    processes = [start_process(cluster, command, tmp_path) for _ in range(3)]
    nodes = wait_for_compute_nodes(cluster, 3)
    assert [node["solve_slots"] for node in nodes] == [1, 1, 1]
    assert len({node["api_url"] for node in nodes}) == 3
    for process in processes:
        process.terminate()
    assert [process.wait(timeout=30) for process in processes] == [0, 0, 0]
    assert not list(tmp_path.iterdir())


def test_next_node_removes_only_the_cache_of_a_killed_one(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    killed_process = start_process(cluster, make_join_command(cluster), tmp_path)
    wait_for_compute_nodes(cluster, 1)
    (abandoned_directory,) = tmp_path.iterdir()
    start_process(cluster, make_join_command(cluster), tmp_path)
    wait_for_compute_nodes(cluster, 2)
    (tmp_path / "parareal-compute.notes").mkdir()
    kept_directories = set(tmp_path.iterdir()) - {abandoned_directory}
    killed_process.kill()
    killed_process.wait()
    start_process(cluster, make_join_command(cluster, "--name", "next"), tmp_path)
    wait_until(lambda: "next" in list_members(cluster))
    assert not abandoned_directory.exists()
    assert kept_directories < set(tmp_path.iterdir())


def test_idle_timeout_ends_a_node_only_without_work(
    start_cluster: StartCluster, make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(2, "--heartbeat-interval-ms", 250)
    run_id = cluster.submit(make_job(**SLOW_JOB, splitting=True, model={"grid": [64, 64, 2]}))
    (node,) = start_compute_nodes(cluster, 1, "--idle-timeout", "5s")
    with pytest.raises(subprocess.TimeoutExpired):
        node.process.wait(timeout=8)
    cluster.run("cancel", run_id)
    assert node.process.wait(timeout=40) == 0
    assert "idle_timeout_s=5" in node.read_log()


def test_node_joins_with_a_host_directory_of_init(tmp_path: Path) -> None:
    """The compute node starts first, and waits for the storage node."""
    cluster = Cluster(tmp_path / "cluster")
    host = f"127.44.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
    options = ["--listen-on-host", "--data-directory", tmp_path / "data"]
    Client().run("cluster", "init", "--directory", cluster.directory, *options, host)
    Client().run("cluster", "create", "--directory", cluster.directory)
    host_directory = cluster.directory / "hosts" / host
    with cluster.exit_stack:
        command = [BINARY_DIRECTORY / "parareald", "--join", host, "--credentials", host_directory]
        start_process(cluster, command, tmp_path)
        with start_daemon(host_directory / "parareald.toml"):
            assert wait_for_compute_nodes(cluster, 1)[0]["alive"]


def test_invalid_options_name_their_cause(cluster: Cluster, tmp_path: Path) -> None:
    def assert_refusal(exit_code: int, cause: str, *arguments: object) -> None:
        command = [BINARY_DIRECTORY / "parareald", *map(str, arguments)]
        process = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert (process.returncode, cause in process.stderr) == (exit_code, True), process.stderr

    node = cluster.nodes[0]
    join, credentials = ["--join", node["address"]], ["--credentials", cluster.directory]
    assert_refusal(2, "--credentials", *join)
    assert_refusal(2, "--join", "--config", node["config"], "--idle-timeout", 5)
    assert_refusal(2, "advertised_address", "--join", node["api_url"], *credentials)
    assert_refusal(2, "solve_slots", *join, *credentials, "--solve-slots", 5000)
    assert_refusal(2, "idle_timeout_s", *join, *credentials, "--idle-timeout", 0)
    assert_refusal(2, str(tmp_path / "token"), *join, "--credentials", tmp_path)
    Client().run("cluster", "init", "--directory", tmp_path, "127.0.0.1")
    assert_refusal(2, "cluster's certificate and key", *join, "--credentials", tmp_path)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        assert_refusal(1, "refused", "--join", address, *credentials, "--join-timeout", 0)
