"""Divides a night's slot time into its uses, from the counters in each node's /metrics."""

import http.client
import math
import re
import urllib.request
from collections import defaultdict

from parareal._config import read_config

from night_benchmark.client import CommandError, Document, map_in_parallel
from night_benchmark.cluster import Cluster
from night_benchmark.monitoring import count_saved_steps

Counters = dict[str, float]  # By metric name, without "parareal_" and "_total".

METRICS_TIMEOUT_S = 20
METRICS_THREAD_COUNT = 64  # So that the timeouts of lost nodes overlap.


def read_counters(cluster: Cluster) -> list[Counters]:
    """Returns the counters of each of cluster.nodes, which are empty if it does not answer."""
    config = read_config(cluster.client.config_path)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=config.tls_context)
    )
    opener.addheaders = [("Authorization", f"Bearer {config.token}")]

    def read_node_counters(node: Document) -> Counters:
        try:
            with opener.open(f"{node['api_url']}/metrics", timeout=METRICS_TIMEOUT_S) as response:
                text = response.read().decode()
        except (OSError, http.client.HTTPException):
            return {}
        samples = re.findall(r"^parareal_(\w+)_total (\S+)$", text, re.MULTILINE)
        return {name: float(value) for name, value in samples}

    return map_in_parallel(read_node_counters, cluster.nodes, METRICS_THREAD_COUNT)


def sum_counter_increases(cluster: Cluster, initial_counters: list[Counters]) -> Counters:
    """Omits the nodes that stopped or restarted. "solve_slots" counts the slots of the others."""
    totals: Counters = defaultdict(float)
    for node, initial, final in zip(
        cluster.nodes, initial_counters, read_counters(cluster), strict=True
    ):
        if initial and final and all(final[name] >= initial[name] for name in initial):
            totals["solve_slots"] += node["solve_slots"]
            for name in initial:
                totals[name] += final[name] - initial[name]
    if not totals:
        raise CommandError("no node answered GET /metrics both before and after the night")
    return dict(totals)


def divide_work(totals: Counters, statuses: list[Document]) -> dict[str, float]:
    """Divides the fine steps of all finished tasks and tiles."""
    # Both minima matter only if the counters of a lost node are missing.
    gang_steps = min(totals["gang_task_work_steps"], totals["gang_tile_work_steps"])
    task_steps = totals["task_work_steps"] + gang_steps
    solver_steps = min(task_steps, sum(run["work_ratio"] * run["step_count"] for run in statuses))
    accepted_steps = min(solver_steps, count_saved_steps(statuses))
    return {
        "accepted_work": accepted_steps,
        "further_solver_work": solver_steps - accepted_steps,
        "redundant_cells": totals["gang_tile_work_steps"] - gang_steps,
        "abandoned_work": task_steps - solver_steps,
    }


def divide_slot_time_s(
    totals: Counters,
    statuses: list[Document],
    step_cost_s: float,
    slot_count: int,
    duration_s: float,
) -> dict[str, float] | None:
    """The values sum to slot_count x duration_s. Returns None if the nodes counted no work."""
    if not (totals.get("task_work_steps") or totals.get("gang_tile_work_steps")):
        return None
    step_counts = divide_work(totals, statuses)
    computation_s = totals["task_finished_seconds"] + totals["gang_busy_seconds"]
    step_time_s = min(step_cost_s or math.inf, computation_s / sum(step_counts.values()))
    times_s = {name: step_count * step_time_s for name, step_count in step_counts.items()}
    times_s["task_overhead"] = max(0, computation_s - sum(times_s.values()))
    times_s["abandoned_work"] += totals["task_abandoned_seconds"] + totals["gang_abandoned_seconds"]
    times_s["gang_waits_in_exchanges"] = totals["gang_communication_seconds"]
    times_s["gang_waits_between_tasks"] = totals["gang_member_seconds"] - sum(
        totals[f"gang_{use}_seconds"] for use in ("busy", "communication", "abandoned")
    )
    times_s["idle"] = totals["solve_slots"] * duration_s - sum(times_s.values())
    times_s["lost_nodes"] = (slot_count - totals["solve_slots"]) * duration_s
    return times_s
