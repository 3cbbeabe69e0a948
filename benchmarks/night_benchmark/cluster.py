"""The cluster on which a night runs: a local one, or one that exists."""

import argparse
import contextlib
import os
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from night_benchmark.client import Client, Document


@dataclass(frozen=True)
class Cluster:
    client: Client
    nodes: list[Document]  # The active ones, as `cluster status` printed them at the start.
    solve_slot_count: int
    local_nodes: list[Document]  # As `cluster up` prints them; empty for an existing cluster.


def compute_cost_scales(node_count: int, speed_spread: float) -> list[float]:
    """The speeds, 1 / scale, are evenly spaced over a factor of `speed_spread` and have mean 1."""
    increment = (speed_spread - 1) / max(node_count - 1, 1)
    speeds = [1 + increment * index for index in range(node_count)]
    random.Random(0).shuffle(speeds)
    mean_speed = sum(speeds) / node_count
    return [mean_speed / speed for speed in speeds]


def get_speed_sum(options: argparse.Namespace, cluster: Cluster) -> float:
    """Local slots that compute, instead of sleeping, cannot be faster than the host's cores."""
    if options.speed_sum:
        return float(options.speed_sum)
    if cluster.local_nodes and (options.cost_mode == "spin" or not options.step_cost_us):
        return min(cluster.solve_slot_count, len(os.sched_getaffinity(0)))
    return cluster.solve_slot_count


def compute_live_speed_sum(
    options: argparse.Namespace, cluster: Cluster, lost_names: list[str]
) -> float:
    """As get_speed_sum, without the local nodes `lost_names`."""
    scales = compute_cost_scales(options.nodes, options.speed_spread)
    live_speed_sum = sum(
        1 / scale
        for node, scale in zip(cluster.local_nodes, scales, strict=True)
        if node["name"] not in lost_names
    )
    if options.speed_sum:
        return float(options.speed_sum * live_speed_sum / options.nodes)
    return min(live_speed_sum, get_speed_sum(options, cluster))


def describe_cluster(client: Client, local_nodes: list[Document]) -> Cluster:
    nodes = [node for node in client.list_nodes() if node["alive"] and node["mode"] == "active"]
    return Cluster(client, nodes, sum(node["solve_slots"] for node in nodes), local_nodes)


@contextlib.contextmanager
def open_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    executable = options.executable
    if options.config:
        yield describe_cluster(Client(executable, options.config), [])
        return

    scales = compute_cost_scales(options.nodes, options.speed_spread)
    up_options = ["--nodes", options.nodes, "--cost-scale", ",".join(map(str, scales))]
    if options.heartbeat_interval_ms:
        up_options += ["--heartbeat-interval-ms", options.heartbeat_interval_ms]
    launcher = Client(executable)
    try:
        (started,) = launcher.call(
            "cluster", "up", "--directory", directory, *up_options, shows_progress=True
        )
        yield describe_cluster(Client(executable, Path(started["client_config"])), started["nodes"])
    finally:
        # A start that was interrupted or failed may have left nodes too.
        if (directory / "cluster.json").exists():
            launcher.call("cluster", "down", "--directory", directory)
