"""Divides a night's slot time into its uses, from the nodes' counters."""

import math

from night_benchmark.client import Document
from night_benchmark.counters import Counters
from night_benchmark.monitoring import count_saved_steps

STEADY_FLOOR_FRACTIONS = (0.3, 0.9)


def extrapolate_counted_duration_s(totals: Counters, steady_totals: Counters) -> float | None:
    """The time for all counted work, at its rate in `steady_totals`."""
    names = ("task_work_steps", "gang_task_work_steps")
    steady_work = sum(steady_totals.get(name, 0) for name in names)
    if not steady_work:
        return None
    steady_time_s = steady_totals["clock_seconds"] / steady_totals["nodes"]
    return steady_time_s * sum(totals[name] for name in names) / steady_work


def summarize_node_costs(totals: Counters, final_counters: list[Counters]) -> Document:
    """The peak is that of any node since its start, and the rates are means over the nodes."""
    node_time_s = totals["clock_seconds"]
    return {
        "peak_memory_bytes": max(
            node.get("daemon_peak_memory_bytes", 0) + node.get("worker_peak_memory_bytes", 0)
            for node in final_counters
        ),
        "daemon_cpu_share": totals["daemon_cpu_seconds"] / node_time_s,
        "sent_messages_per_s": totals["sent_messages"] / node_time_s,
        "opened_connections_per_s": totals["opened_connections"] / node_time_s,
    }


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
