"""Faults and an urgent run, injected while the night is at its peak."""

import argparse
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from night_benchmark.client import Client, TimedRuns
from night_benchmark.cluster import Cluster
from night_benchmark.timing import time_job

POLL_INTERVAL_S = 1


@dataclass
class Disturbances:
    start_time_s: float  # Since the first submission.
    killed_nodes: list[str] = field(default_factory=list)
    paused_nodes: list[str] = field(default_factory=list)
    urgent_run: TimedRuns | None = None


def count_saved_slices(client: Client) -> int:
    return sum(run.get("accepted_count", 0) for run in client.list_runs())


def disturb_night(
    options: argparse.Namespace,
    cluster: Cluster,
    urgent_job_path: Path | None,
    night_ended: threading.Event,
) -> Disturbances | None:
    """Starts with the night. Returns None if it ends before the peak is seen."""
    start_time_s = time.monotonic()
    initial_count = count_saved_slices(cluster.client)
    peak_count = initial_count + options.disturb_at * options.runs * options.slices
    while count_saved_slices(cluster.client) < peak_count:
        if night_ended.wait(POLL_INTERVAL_S):
            return None
    if night_ended.is_set():
        return None
    disturbances = Disturbances(time.monotonic() - start_time_s)
    if cluster.fleet:
        disturbances.killed_nodes, disturbances.paused_nodes = cluster.fleet.inject_faults()
    if urgent_job_path:
        disturbances.urgent_run = time_job(cluster.client, urgent_job_path)
    return disturbances
