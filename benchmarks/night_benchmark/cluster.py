"""The cluster on which a night runs: a local one, or one that exists."""

import argparse
import contextlib
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from night_benchmark.client import Client, CommandError, Document
from night_benchmark.delivery import configure_store, open_store
from night_benchmark.fleet import Fleet
from night_benchmark.timing import CapacityChange

JOIN_TIMEOUT_S = 120


@dataclass(frozen=True)
class Cluster:
    client: Client
    nodes: list[Document]  # The active ones, as `cluster status` printed them at the start.
    solve_slot_count: int
    local_nodes: list[Document]  # As `cluster up` prints them; empty for an existing cluster.
    fleet: Fleet | None = None
    store_server: Any = None  # With --deliver.

    def get_fleet(self) -> Fleet:
        assert self.fleet, "expected a local cluster"
        return self.fleet


def get_speed_sum(options: argparse.Namespace, cluster: Cluster) -> float:
    """Local slots that compute, instead of sleeping, cannot be faster than the host's cores."""
    if options.speed_sum:
        return float(options.speed_sum)
    speed_sum = cluster.fleet.get_speed_sum() if cluster.fleet else cluster.solve_slot_count
    if cluster.local_nodes and (options.cost_mode == "spin" or not options.step_cost_us):
        return min(speed_sum, len(os.sched_getaffinity(0)))
    return speed_sum


def list_capacity_changes(options: argparse.Namespace, cluster: Cluster) -> list[CapacityChange]:
    """The values of get_speed_sum for the local nodes that were alive during the night."""
    fleet = cluster.get_fleet()
    speed_sum = get_speed_sum(options, cluster)
    scale = speed_sum / fleet.get_speed_sum() if options.speed_sum else 1
    return [
        CapacityChange(change.time_s, min(scale * change.live_speed_sum, speed_sum))
        for change in fleet.capacity_changes
    ]


def describe_cluster(client: Client, local_nodes: list[Document]) -> Cluster:
    nodes = [node for node in client.list_nodes() if node["alive"] and node["mode"] == "active"]
    return Cluster(client, nodes, sum(node["solve_slots"] for node in nodes), local_nodes)


def start_storage_nodes(options: argparse.Namespace, directory: Path, fleet: Fleet) -> Cluster:
    """Also restarts those that are down."""
    scales = ",".join(str(machine.cost_scale) for machine in fleet.storage_machines)
    up_options = ["--nodes", len(fleet.storage_machines), "--cost-scale", scales]
    up_options += ["--solve-slots", options.storage_slots]
    if options.heartbeat_interval_ms:
        up_options += ["--heartbeat-interval-ms", options.heartbeat_interval_ms]
    (started,) = Client(options.executable).call(
        "cluster", "up", "--directory", directory, *up_options, shows_progress=True
    )
    fleet.add_storage_nodes(started["nodes"])
    client = Client(options.executable, Path(started["client_config"]))
    slot_count = sum(machine.slot_count for machine in fleet.machines)
    return Cluster(client, [], slot_count, started["nodes"], fleet)


def start_compute_nodes(options: argparse.Namespace, cluster: Cluster) -> Cluster:
    """Starts those that precede the submissions, and waits until they have joined."""
    fleet = cluster.get_fleet()
    if not options.join_fraction:
        fleet.start_compute_nodes()
    expected_names = {machine.name for machine in fleet.machines if machine.is_live}
    deadline_s = time.monotonic() + JOIN_TIMEOUT_S
    while True:
        nodes = describe_cluster(cluster.client, cluster.local_nodes).nodes
        missing_names = expected_names - {node["name"] for node in nodes}
        if not missing_names:
            return replace(cluster, nodes=nodes)
        if time.monotonic() > deadline_s:
            raise CommandError(f"{sorted(missing_names)} did not join in {JOIN_TIMEOUT_S} s")
        time.sleep(options.heartbeat_interval_s / 2)


@contextlib.contextmanager
def open_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    executable = options.executable
    if options.config:
        yield describe_cluster(Client(executable, options.config), [])
        return

    fleet = Fleet(options, directory)
    try:
        with open_store(options, directory.with_name("store")) as server:
            cluster = start_storage_nodes(options, directory, fleet)
            if server:
                Client(executable).call("cluster", "down", "--directory", directory)
                configure_store(server, directory)
                cluster = start_storage_nodes(options, directory, fleet)
            yield start_compute_nodes(options, replace(cluster, store_server=server))
    finally:
        fleet.end_night()
        fleet.destroy_nodes(fleet.compute_machines)
        # A start that was interrupted or failed may have left nodes too.
        if (directory / "cluster.json").exists():
            Client(executable).call("cluster", "down", "--directory", directory)
