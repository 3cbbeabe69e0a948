"""Adds compute nodes to a local cluster with `parareald --join`."""

import itertools
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.harness import BINARY_DIRECTORY, Cluster, wait_until

NAME_INDEXES = itertools.count()
# `cluster up` chooses these for the host.
INHERITED_KEYS = ("isolation", "bundle_cache_directory", "model_directory")


@dataclass(frozen=True)
class ComputeNode:
    name: str
    process: subprocess.Popen[bytes]
    directory: Path  # Holds node.log, and the cache directory.

    def read_log(self) -> str:
        return (self.directory / "node.log").read_text(errors="replace")

    def kill(self) -> None:
        """Ends the node without notice, and destroys its disk."""
        self.process.kill()
        self.process.wait()
        for cache_directory in self.directory.glob("parareal-compute.*"):
            shutil.rmtree(cache_directory, ignore_errors=True)


def make_join_command(cluster: Cluster, *options: object) -> list[str]:
    addresses = ",".join(node["address"] for node in cluster.nodes)
    arguments = ["--join", addresses, "--credentials", cluster.directory, *options]
    return [str(BINARY_DIRECTORY / "parareald"), *map(str, arguments)]


def list_members(cluster: Cluster) -> dict[str, Any]:
    """The nodes of `cluster status`, by name."""
    return {node["name"]: node for node in cluster.read_json("cluster", "status")["nodes"]}


def start_compute_node(cluster: Cluster, *options: object, slot_count: int = 1) -> ComputeNode:
    """Does not wait for the join. The node has its own failure domain, and ends with `cluster`."""
    name = f"compute-{next(NAME_INDEXES)}"
    directory = cluster.directory / name
    directory.mkdir()
    config = cluster.read_node_config(0)
    keys = {"name": name, "failure_domain": name, "data_directory": directory}
    keys |= {key: config[key] for key in INHERITED_KEYS if key in config}
    key_options = [f"--{key.replace('_', '-')}={value}" for key, value in keys.items()]
    command = make_join_command(
        cluster, "--allow-job-code", "--solve-slots", slot_count, *key_options, *options
    )
    environment = os.environ | {key: str(value) for key, value in cluster.environment.items()}
    with (directory / "node.log").open("w") as log_file:
        process = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)
    node = ComputeNode(name, process, directory)
    cluster.exit_stack.callback(node.kill)
    return node


def start_compute_nodes(
    cluster: Cluster, node_count: int, *options: object, slot_count: int = 1
) -> list[ComputeNode]:
    """Returns once `cluster status` shows all of them alive."""
    nodes = [
        start_compute_node(cluster, *options, slot_count=slot_count) for _ in range(node_count)
    ]

    def have_joined() -> bool:
        for node in nodes:
            assert node.process.poll() is None, node.read_log()
        members = list_members(cluster)
        return all(members.get(node.name, {}).get("alive") for node in nodes)

    wait_until(have_joined)
    return nodes
