"""Derives the night's figures and formats them."""

import argparse
import operator
import os
import statistics

from night_benchmark.client import Document, TimedRuns
from night_benchmark.cluster import Cluster, get_speed_sum, list_capacity_changes
from night_benchmark.disturbances import Disturbances
from night_benchmark.forcing import format_forcing
from night_benchmark.options import FULL_STEP_COUNT
from night_benchmark.series import format_nights
from night_benchmark.timing import compute_floor_s

REPORT_VERSION = 1
FULL_SERIAL_DURATION_H = 30
FULL_FLOOR_H = FULL_SERIAL_DURATION_H * 40 / 512
RUN_KEYS = ("run_id", "name", "state", "error", "work_ratio", "error_bound", "tolerance", "scheme")
SETTING_KEYS = (
    *("runs", "case", "grid", "steps", "slices", "tolerance", "schedule", "step_cost_us"),
    *("cost_mode", "first_seed", "owners", "model", "scheme", "speed_spread", "night"),
    *("no_zero_tolerance", "no_splitting", "max_gang_size", "no_tile_interface"),
    *("label", "urgent", "forcing"),
)


def summarize_run(status: Document, plan: Document | None) -> Document:
    run = {key: status[key] for key in RUN_KEYS if key in status}
    for job in plan["jobs"] if plan else []:
        if job["name"] == run["name"]:
            run["predicted_work_ratio"] = job["work_ratio"]
    if "finished_at_ms" in status:
        run["duration_s"] = (status["finished_at_ms"] - status["submitted_at_ms"]) / 1000
    return run


def compute_figures(
    options: argparse.Namespace,
    cluster: Cluster,
    night: TimedRuns,
    arrival_times_s: list[float],
    serial_durations_s: dict[str, float],
) -> Document:
    """Utilization counts the work that the results needed, not hedged or repeated solves."""
    serial_duration_s = statistics.mean(serial_durations_s.values())
    speed_sum = get_speed_sum(options, cluster)
    floor_s = compute_floor_s(arrival_times_s, list(serial_durations_s.values()), speed_sum)
    serial_makespan_s = max(
        floor_s, *map(operator.add, arrival_times_s, serial_durations_s.values())
    )
    work_s = sum(run["work_ratio"] * serial_durations_s[run["name"]] for run in night.statuses)
    return {
        "settings": {key: getattr(options, key) for key in SETTING_KEYS},
        "node_count": len(cluster.fleet.machines) if cluster.fleet else len(cluster.nodes),
        "solve_slot_count": cluster.solve_slot_count,
        "host_core_count": len(os.sched_getaffinity(0)) if cluster.local_nodes else None,
        "serial_duration_s": serial_duration_s,
        "submission_duration_s": night.submission_duration_s,
        "makespan_s": night.duration_s,
        "scaled_makespan_h": FULL_SERIAL_DURATION_H * night.duration_s / serial_duration_s,
        "floor_s": floor_s,
        "floor_ratio": night.duration_s / floor_s,
        "scaled_night_h": FULL_FLOOR_H * night.duration_s / floor_s,
        "serial_makespan_s": serial_makespan_s,
        "speed_up": serial_makespan_s / night.duration_s,
        "work_ratio": work_s / sum(serial_durations_s.values()),
        "utilization": work_s / (speed_sum * night.duration_s),
    }


def summarize_faults(
    options: argparse.Namespace,
    cluster: Cluster,
    disturbances: Disturbances,
    arrival_times_s: list[float],
    serial_durations_s: list[float],
) -> Document:
    speed_sum = get_speed_sum(options, cluster)
    changes = list_capacity_changes(options, cluster)
    return {
        "time_s": disturbances.start_time_s,
        "killed_nodes": disturbances.killed_nodes,
        "paused_nodes": disturbances.paused_nodes,
        "replacement_count": cluster.get_fleet().replacement_count,
        "live_floor_s": compute_floor_s(arrival_times_s, serial_durations_s, speed_sum, changes),
    }


def estimate_full_night(figures: Document, steady_duration_s: float | None) -> Document | None:
    """Extends each run to FULL_STEP_COUNT at the steady rate, so the start and tail count once."""
    length_ratio = FULL_STEP_COUNT / figures["settings"]["steps"]
    if steady_duration_s is None or length_ratio <= 1:
        return None
    # Saves that catch up with earlier solves can exceed the rate that the slots can sustain.
    steady_floor_ratio = max(1, steady_duration_s / figures["floor_s"])
    floor_ratio = (figures["floor_ratio"] + (length_ratio - 1) * steady_floor_ratio) / length_ratio
    return {"steady_floor_ratio": steady_floor_ratio, "estimate_h": FULL_FLOOR_H * floor_ratio}


def get_exit_code(options: argparse.Namespace, report: Document) -> int:
    """1 after a miss, if a node was blamed without a fault, or if a killed one is still listed."""
    has_faults = options.external_faults or "faults" in report
    has_false_alarm = not has_faults and report.get("health", {}).get("blamed_nodes")
    has_stale_members = any(
        night["member_count"] != options.storage_nodes for night in report.get("nights", [])
    )
    return 1 if report["miss_count"] or has_false_alarm or has_stale_members else 0


def make_report(figures: Document, runs: list[Document]) -> Document:
    return {
        "version": REPORT_VERSION,
        **figures,
        "runs": runs,
        "verified_count": sum(run.get("verified", False) for run in runs),
        "miss_count": sum(run["state"] != "complete" or "check_failure" in run for run in runs),
        "error_bound": max((run.get("error_bound", 0) for run in runs), default=None),
        "true_error": max((run["true_error"] for run in runs if "true_error" in run), default=None),
    }


def format_number(value: float | None, specification: str) -> str:
    return "-" if value is None else format(value, specification)


def format_runs(runs: list[Document]) -> list[str]:
    row = "{:<25} {:<9} {:>9} {:<11} {:>8} {:>9} {:>5} {:>10} {:>9}  {}".format
    titles = ("run", "state", "tolerance", "scheme", "time, s", "planned W", "W", "true error")
    return [row(*titles, "bound", "check")] + [
        row(
            run["name"],
            run["state"],
            format_number(run.get("tolerance"), "g"),
            run.get("scheme", {}).get("method", "-"),
            format_number(run.get("duration_s"), ".1f"),
            format_number(run.get("predicted_work_ratio"), ".2f"),
            format_number(run.get("work_ratio"), ".2f"),
            format_number(run.get("true_error"), ".2e"),
            format_number(run.get("error_bound"), ".2e"),
            "passed" if run.get("verified") else run.get("check_failure", "skipped"),
        )
        for run in runs
    ]


def format_figures(report: Document) -> list[str]:
    settings = report["settings"]
    core_count = report["host_core_count"]
    return [
        f"night        {settings['night']}, seed {settings['first_seed']}",
        f"setup        {settings['runs']} runs of {settings['steps']} steps in {settings['slices']}"
        f" slices on {'x'.join(map(str, settings['grid']))}; {report['node_count']} nodes"
        + (f" on one host with {core_count} cores" if core_count else ""),
        f"cost         {settings['step_cost_us']:g} us per step in {settings['cost_mode']} mode,"
        f" and the mean serial run takes {report['serial_duration_s']:.1f} s",
        f"makespan     {report['makespan_s']:.1f} s"
        f" (submission {report['submission_duration_s']:.1f} s)",
        f"floor        {report['floor_s']:.1f} s; makespan / floor = {report['floor_ratio']:.3f},"
        f" or {report['scaled_night_h']:.2f} h for a floor of {FULL_FLOOR_H:.2f} h",
        f"scaled       {report['scaled_makespan_h']:.2f} h for {FULL_SERIAL_DURATION_H} h runs",
        f"speed-up     {report['speed_up']:.2f}x over one machine per run",
        f"W            {report['work_ratio']:.3f}",
        f"utilization  {report['utilization']:.1%}",
    ]


def format_slot_time(times_s: dict[str, float]) -> list[str]:
    total_s = sum(times_s.values())
    return [f"slot time    {total_s:.1f} s"] + [
        f"{time_s / total_s:>11.1%}  {name.replace('_', ' ')}" for name, time_s in times_s.items()
    ]


def format_node_costs(costs: Document) -> str:
    return (
        f"nodes        peak memory {costs['peak_memory_bytes'] / 2**20:.0f} MiB; a daemon uses"
        f" {costs['daemon_cpu_share']:.2%} of a core, sends {costs['sent_messages_per_s']:.1f}"
        f" messages/s and opens {costs['opened_connections_per_s']:.2f} connections/s"
    )


def format_health(health: Document) -> list[str]:
    return [
        f"gangs        {health['gang_attempt_count']} attempts,"
        f" {health['gang_failure_count']} failures",
        f"stalls       {health['stall_count']}",
        f"blamed nodes {', '.join(health['blamed_nodes']) or 'none'}",
    ]


def format_report(report: Document) -> str:
    lines = [*format_runs(report["runs"]), ""]
    if "nights" in report:
        lines += format_nights(report["nights"])
    if "makespan_s" in report:
        lines += format_figures(report)
    for key, basis in (("full_night", "saved slices"), ("counted_full_night", "counted work")):
        if full_night := report.get(key):
            lines.append(
                f"full night   {full_night['estimate_h']:.2f} h, extrapolated at the steady"
                f" {full_night['steady_floor_ratio']:.3f} x floor of the {basis}"
            )
    if equal_count := sum("is_delivery_equal" in run for run in report["runs"]):
        lines.append(f"delivery     the bucket equals `fetch` for {equal_count} runs")
    if "forcing" in report:
        lines.append(format_forcing(report))
    if costs := report.get("node_costs"):
        lines.append(format_node_costs(costs))
    if "host_cpu_share" in report:
        lines.append(
            f"host CPU     {report['host_cpu_share']:.0%} of {report['host_core_count']} cores were"
            " busy, other programs included"
        )
    if times_s := report.get("slot_time_s"):
        lines += format_slot_time(times_s)
    if health := report.get("health"):
        lines += format_health(health)
    if plan := report.get("plan"):
        lines.append(f"plan         {plan['duration_s']:.1f} s: {plan['ratio']:.2f}x the makespan")
    if forecast := report.get("forecast"):
        lines.append(
            f"forecast     {forecast['makespan_s']:.1f} s for {forecast['run_count']} runs, made"
            f" after {forecast['time_s']:.1f} s: {forecast['ratio']:.2f}x their makespan"
        )
    if path := report.get("critical_path"):
        shares = ", ".join(f"{name} {share:.1%}" for name, share in path["shares"].items())
        lines.append(f"last run     {shares} of its critical path of {path['duration_s']:.1f} s")
    if faults := report.get("faults"):
        lines.append(
            f"faults       {len(faults['killed_nodes'])} nodes killed and"
            f" {len(faults['paused_nodes'])} paused after {faults['time_s']:.1f} s;"
            f" {faults.get('replacement_count', 0)} replaced"
        )
        lines.append(
            f"live floor   {faults['live_floor_s']:.1f} s; makespan / live floor ="
            f" {faults['live_floor_ratio']:.3f}"
        )
    if urgent := report.get("urgent"):
        lines.append(
            f"urgent run   {urgent['duration_s']:.1f} s, against {urgent['idle_duration_s']:.1f} s"
            f" on the idle cluster: {urgent['slowdown']:.2f}x"
        )
    lines += [
        f"errors       true {format_number(report['true_error'], '.2e')},"
        f" certified bound {format_number(report['error_bound'], '.2e')}",
        f"checked      {report['verified_count']} of {len(report['runs'])} runs against the serial"
        f" solve; {report['miss_count']} misses",
    ]
    return "\n".join(lines)
