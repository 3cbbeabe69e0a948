"""Further processes that are configured from a running node's files."""

import shutil
import signal
import subprocess
from collections.abc import Callable

import pytest
from support.harness import Cluster, format_toml, is_process_running, start_daemon, wait_until
from support.network import reserve_port
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node, get_member

EXIT_TIMEOUT_S = 30
parametrize_data = pytest.mark.parametrize("has_data", [False, True], ids=["empty", "copied"])


@pytest.fixture
def original(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(3, *HEARTBEAT_OPTIONS)


def start_copy(cluster: Cluster, has_data: bool, **keys: str) -> subprocess.Popen[bytes]:
    """Starts a copy of node 2, which is paused, at other addresses."""
    directory = cluster.directory / "copy"
    directory.mkdir()
    if has_data:
        shutil.copytree(cluster.get_data_directory(2), directory / "data")
    for key in ("listen_address", "api_listen_address"):
        keys[key] = f"127.0.0.2:{reserve_port(cluster.exit_stack)}"
    (directory / "copy.toml").write_text(format_toml(cluster.read_node_config(2) | keys))
    return cluster.exit_stack.enter_context(start_daemon(directory / "copy.toml"))


def start_copy_of_running_node(
    cluster: Cluster, has_data: bool, **keys: str
) -> subprocess.Popen[bytes]:
    cluster.signal_node(2, signal.SIGSTOP)
    process = start_copy(cluster, has_data, **keys)
    cluster.signal_node(2, signal.SIGCONT)
    return process


def test_copy_of_a_configuration_joins_under_a_new_name(original: Cluster) -> None:
    start_copy_of_running_node(original, has_data=False, name="added")
    wait_until(lambda: original.run("cluster", "status").stdout.count(" alive") == 4)


@parametrize_data
@pytest.mark.parametrize("has_same_address", [False, True])
def test_clone_of_a_running_node_stops_itself(
    original: Cluster, capfd: pytest.CaptureFixture[str], has_data: bool, has_same_address: bool
) -> None:
    address = original.read_node_config(2)["listen_address"]
    keys = {"advertised_address": address} if has_same_address else {}
    assert start_copy_of_running_node(original, has_data, **keys).wait(EXIT_TIMEOUT_S) == 3
    assert f"node-2 already runs at address={address}" in capfd.readouterr().err
    complete_on_node(original, 2)
    assert get_member(original, 2)["address"] == address


@parametrize_data
def test_one_process_remains_after_a_clone_joins_during_a_pause(
    original: Cluster, has_data: bool
) -> None:
    """An empty disk has then replaced a node that the cluster had declared dead."""
    original.signal_node(2, signal.SIGSTOP)
    clone = start_copy(original, has_data)
    wait_until(lambda: get_member(original, 2)["address"].startswith("127.0.0.2:"))
    run_id = complete_on_node(original, 0)
    original.signal_node(2, signal.SIGCONT)
    pids = [original.nodes[2]["pid"], clone.pid]
    wait_until(lambda: not all(map(is_process_running, pids)))
    assert original.read_json("verify", run_id)["verified"]
    complete_on_node(original, 0, request_id="later")
    assert list(map(is_process_running, pids)) == [has_data, not has_data]
