"""`cluster create`, and the configurations and data directories that a node accepts."""

import os
import shutil
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import BINARY_DIRECTORY, TIMEOUT_S, Client, Cluster
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node

HOSTS = ["127.0.0.3", "127.0.0.2"]


def initialize_hosts(directory: Path, *arguments: str) -> None:
    options = ["--directory", directory, "--data-directory", "data"]
    Client().run("cluster", "init", *HOSTS, *arguments, *options)


def read_cluster_ids(directory: Path) -> set[str | None]:
    return {tomllib.loads(path.read_text()).get("cluster_id") for path in directory.rglob("*.toml")}


def run_daemon(config_path: Path) -> subprocess.CompletedProcess[str]:
    command = [BINARY_DIRECTORY / "parareald", "--config", config_path]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def test_create_stores_one_id_and_refuses_a_second(client: Client, tmp_path: Path) -> None:
    initialize_hosts(tmp_path)
    process = run_daemon(tmp_path / "hosts" / HOSTS[0] / "parareald.toml")
    assert process.returncode == 2
    assert "parareal cluster create" in process.stderr

    created = client.read_json("cluster", "create", "--directory", tmp_path)
    assert created["first_node"] == HOSTS[0]
    initialize_hosts(tmp_path, "127.0.0.4")
    for _ in range(2):
        process = client.run("cluster", "create", "--directory", tmp_path, exit_code=2)
        assert f"has cluster_id={created['cluster_id']} already" in process.stderr
        shutil.rmtree(created["data_directory"], ignore_errors=True)
    assert read_cluster_ids(tmp_path) == {created["cluster_id"]}


def test_create_completes_an_interrupted_creation(client: Client, tmp_path: Path) -> None:
    initialize_hosts(tmp_path)
    config_path = tmp_path / "hosts" / HOSTS[0] / "parareald.toml"
    text = "# Rack 1.\n" + config_path.read_text()
    config_path.write_text(text)
    cluster_id = client.read_json("cluster", "create", config_path)["cluster_id"]
    client.run("cluster", "create", "--directory", tmp_path)
    assert read_cluster_ids(tmp_path) == {cluster_id}
    assert config_path.read_text().endswith(text)


def test_create_for_another_host_needs_an_output_directory(client: Client, tmp_path: Path) -> None:
    client.run("cluster", "init", "192.0.2.1", "--directory", tmp_path, "--data-directory", "data")
    arguments = ["cluster", "create", "--directory", tmp_path]
    assert "--output" in client.run(*arguments, exit_code=2).stderr
    assert read_cluster_ids(tmp_path) == {None}
    client.run(*arguments, "--output", tmp_path / "first")
    assert list(tmp_path.rglob("metadata.sqlite")) == [tmp_path / "first/metadata.sqlite"]


def test_init_gives_hosts_the_id_of_an_existing_cluster(tmp_path: Path) -> None:
    initialize_hosts(tmp_path, "--cluster-id", "0123456789ABCDEF")
    assert read_cluster_ids(tmp_path) == {"0123456789abcdef"}


@pytest.mark.parametrize("path", ["~/data", "$SCRATCH/data", "scratch/${USER}"])
def test_unexpanded_data_directory_is_refused(tmp_path: Path, path: str) -> None:
    (tmp_path / "node.toml").write_text(f'data_directory = "{path}"\n')
    process = run_daemon(tmp_path / "node.toml")
    assert process.returncode == 2
    assert "not expanded" in process.stderr
    assert os.listdir(tmp_path) == ["node.toml"]


def test_deleted_blob_directories_are_created_again(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    for index in range(3):
        (cluster.get_data_directory(index) / "blobs").rmdir()
    assert cluster.read_json("verify", complete_on_node(cluster, 0))["verified"]
