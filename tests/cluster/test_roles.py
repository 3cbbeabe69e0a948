"""Compute nodes that start from a copy of a storage node's configuration."""

import contextlib
import shutil
import signal
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import list_members
from support.harness import (
    TIMEOUT_S,
    Client,
    Cluster,
    assert_within_bounds,
    compute_digests,
    format_toml,
    poll_until,
    wait_until,
)
from support.scenarios import start_command

RETIRED_EXIT_CODE = 3
UNAVAILABLE_EXIT_CODE = 3
EXIT_TIMEOUT_S = 30


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(3, "--heartbeat-interval-ms", 150, "--solve-slots", 0)


def wait_until_alive(cluster: Cluster, *names: str) -> None:
    def are_alive() -> bool:
        members = list_members(cluster)
        return all(name in members and members[name]["alive"] for name in names)

    wait_until(are_alive)


def read_log(cluster: Cluster, name: str) -> str:
    return (cluster.directory / name / "node.log").read_text()


def make_client(cluster: Cluster, name: str) -> Client:
    """A client that knows only this compute node."""
    config = tomllib.loads((cluster.directory / name / "node.toml").read_text())
    path = cluster.directory / f"client-{name}.toml"
    api_url = f"http://{config['api_listen_address']}"
    path.write_text(format_toml({"api_urls": [api_url], "token_file": "token"}))
    return Client(path)


def test_compute_node_serves_every_command_while_a_storage_node_is_down(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster.kill_node(0)
    cluster.start_compute_node("a", solve_slots=2)
    wait_until_alive(cluster, "a")
    client = make_client(cluster, "a")
    first_run_id = client.complete_run(make_job())
    client.run("fetch", first_run_id, "--restart", tmp_path / "restart.nc")
    # The restart file is an input, which the client uploads to the compute node.
    job_path = make_job(continue_from={"path": "restart.nc"})
    run_id = client.complete_run(job_path)

    cluster.start_compute_node("b")
    wait_until_alive(cluster, "b")
    client = make_client(cluster, "b")
    assert_within_bounds(client, job_path, run_id, tmp_path, 2e-3)
    client.run("verify", client.complete_run(make_job(continue_from={"run": run_id})))
    client.run("delete", first_run_id)
    client.run("status", first_run_id, exit_code=2)
    listing = client.run("list").stdout
    assert run_id in listing
    assert first_run_id not in listing


def test_commands_wait_for_a_compute_node_that_has_not_joined(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    first_process = cluster.start_compute_node("a")
    wait_until_alive(cluster, "a")
    job_path = make_job(steps=40, slices=4, tolerance=0)
    run_id = cluster.complete_run(job_path)
    cluster.run("fetch", run_id, "--raw", tmp_path / "expected")
    cluster.kill_node(0)
    first_process.kill()
    first_process.wait()
    # As before a node's start, the port refuses connections.
    make_client(cluster, "a").run("submit", job_path, exit_code=UNAVAILABLE_EXIT_CODE)

    commands = [
        ("list",),
        ("fetch", run_id, "--raw", tmp_path / "fetched"),
        ("run", job_path, "--raw", tmp_path / "new"),
    ]
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as pause_stack:
            for index in (1, 2):
                cluster.signal_node(index, signal.SIGSTOP)
                pause_stack.callback(cluster.signal_node, index, signal.SIGCONT)
            cluster.start_compute_node("b")
            client = make_client(cluster, "b")

            def has_refused_request() -> bool:
                process = client.run("status", run_id, "--retry-timeout", 1, exit_code=None)
                assert process.returncode == UNAVAILABLE_EXIT_CODE, process
                return "has not joined" in process.stderr

            wait_until(has_refused_request)
            processes = [stack.enter_context(start_command(client, *args)) for args in commands]
            assert not poll_until(lambda: any(p.poll() is not None for p in processes), 1.5)
        outputs = [process.communicate(timeout=TIMEOUT_S) for process in processes]
    assert [process.returncode for process in processes] == [0, 0, 0], outputs
    assert run_id in outputs[0][0]
    expected_digests = compute_digests(tmp_path / "expected")
    assert len(expected_digests) == 4
    assert compute_digests(tmp_path / "fetched") == expected_digests
    assert compute_digests(tmp_path / "new" / job_path.stem) == expected_digests


def test_silent_nodes_are_forgotten_and_a_paused_one_returns(
    cluster: Cluster, make_job: Callable[..., Path]
) -> None:
    processes = {name: cluster.start_compute_node(name) for name in ("killed", "paused", "ended")}
    wait_until_alive(cluster, *processes)
    processes["ended"].terminate()
    assert processes["ended"].wait(EXIT_TIMEOUT_S) == 0
    wait_until(lambda: "ended" not in list_members(cluster), timeout_s=5)

    processes["killed"].kill()
    processes["paused"].send_signal(signal.SIGSTOP)
    wait_until(lambda: len(list_members(cluster)) == 3)
    processes["paused"].send_signal(signal.SIGCONT)
    cluster.complete_run(make_job())
    assert set(list_members(cluster)) == {"node-0", "node-1", "node-2", "paused"}


def test_drain_resume_and_remove_last_as_long_as_the_process(
    cluster: Cluster, make_job: Callable[..., Path]
) -> None:
    process = cluster.start_compute_node("a")
    wait_until_alive(cluster, "a")
    assert cluster.read_json("cluster", "drain", "a")["drained"]
    run_id = cluster.submit(make_job())
    assert "waits for slots" in cluster.get_status(run_id)["stall_cause"]
    cluster.run("cluster", "resume", "a")
    cluster.run("wait", run_id)

    cluster.run("cluster", "remove", "a")
    assert process.wait(EXIT_TIMEOUT_S) == RETIRED_EXIT_CODE
    assert "a" not in list_members(cluster)
    cluster.start_compute_node("a")
    cluster.complete_run(make_job(steps=2000))


def test_name_of_a_storage_node_or_of_a_running_node_is_refused(cluster: Cluster) -> None:
    original = cluster.start_compute_node("a")
    wait_until_alive(cluster, "a")
    cluster.kill_node(1)
    for name, message in (("a", "already runs"), ("node-1", "storage node")):
        process = cluster.start_compute_node(f"copy-of-{name}", name=name)
        assert process.wait(EXIT_TIMEOUT_S) == RETIRED_EXIT_CODE
        assert message in read_log(cluster, f"copy-of-{name}")
    assert original.poll() is None

    original.kill()
    cluster.start_compute_node("successor", name="a", solve_slots=2)
    cluster.start_nodes()
    wait_until(lambda: list_members(cluster).get("a", {}).get("solve_slots") == 2)
    wait_until_alive(cluster, "a", "node-1")


def test_storage_directory_cannot_become_a_cache(
    cluster: Cluster, make_job: Callable[..., Path]
) -> None:
    cluster.start_compute_node("a")
    run_id = cluster.complete_run(make_job())
    cluster.kill_node(2)
    blob_directory = cluster.get_data_directory(2) / "blobs"
    blob_paths = set(blob_directory.rglob("?" * 64))
    assert blob_paths
    cluster.configure_node(2, role="compute", solve_slots=1)
    assert cluster.start_node(2).wait(EXIT_TIMEOUT_S) == RETIRED_EXIT_CODE
    assert "belongs to a storage node" in cluster.read_log(2)
    assert set(blob_directory.rglob("?" * 64)) == blob_paths
    cluster.configure_node(2, role="storage")
    cluster.start_nodes()
    cluster.run("verify", run_id)


def test_old_and_cloned_caches_join_a_recovered_cluster(
    cluster: Cluster, make_job: Callable[..., Path]
) -> None:
    process = cluster.start_compute_node("a")
    cluster.start_compute_node("outdated")
    wait_until_alive(cluster, "a", "outdated")
    run_id = cluster.complete_run(make_job())
    process.kill()
    process.wait()
    cluster.stop_nodes()
    cluster.recover()
    cluster.start_nodes()
    shutil.copytree(cluster.directory / "a", cluster.directory / "b")
    for name in ("a", "b"):
        cluster.start_compute_node(name)
    wait_until_alive(cluster, "a", "b")
    cluster.run("verify", cluster.complete_run(make_job(steps=2000)), "--serial")
    make_client(cluster, "b").run("verify", run_id)
    assert "outdated" not in list_members(cluster)


def test_create_and_recover_take_no_data_from_a_compute_node(
    client: Client, tmp_path: Path
) -> None:
    paths = {role: tmp_path / f"{role}.toml" for role in ("compute", "storage")}
    for role, path in paths.items():
        path.write_text(format_toml({"name": role, "role": role, "data_directory": role}))
    refusal = client.run("cluster", "create", paths["compute"], exit_code=2)
    assert "at least one storage node" in refusal.stderr
    assert client.read_json("cluster", "create", *paths.values())["first_node"] == "storage"
    refusal = client.run("cluster", "recover", paths["compute"], exit_code=2)
    assert "skipping the compute node" in refusal.stderr
    assert not (tmp_path / "compute").exists()
