"""Runs the timed part, then the checks, and prints the report."""

import argparse
import contextlib
import copy
import json
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from night_benchmark.accounting import (
    STEADY_FLOOR_FRACTIONS,
    divide_slot_time_s,
    extrapolate_counted_duration_s,
    summarize_node_costs,
)
from night_benchmark.checking import (
    add_trajectory_digests,
    check_reported_run,
    check_runs,
    select_shard,
)
from night_benchmark.client import CommandError, Document, TimedRuns, map_in_parallel
from night_benchmark.cluster import (
    Cluster,
    get_speed_sum,
    open_cluster,
    start_compute_nodes,
    start_storage_nodes,
)
from night_benchmark.counters import (
    Counters,
    read_counters,
    read_idle_time_s,
    record_counters,
    sum_counter_increases,
)
from night_benchmark.delivery import check_deliveries, time_unattended_night
from night_benchmark.disturbances import Disturbances, disturb_night
from night_benchmark.forcing import prepare_forcing
from night_benchmark.jobs import write_job
from night_benchmark.monitoring import (
    Sample,
    compute_steady_duration_s,
    count_stalls,
    describe_progress,
    evaluate_forecast,
    find_blamed_nodes,
    record_samples,
)
from night_benchmark.options import compute_run_count, parse_options
from night_benchmark.report import (
    compute_figures,
    estimate_full_night,
    format_report,
    get_exit_code,
    make_report,
    summarize_faults,
    summarize_run,
)
from night_benchmark.series import NIGHTS_PER_STORAGE_OUTAGE, measure_idle_cluster
from night_benchmark.timing import (
    compute_artificial_floor_s,
    find_serial_durations_s,
    time_arrivals,
    time_job,
)
from night_benchmark.workload import make_night_jobs, make_urgent_job

# A reference run stores about 7 GB until its check has ended.
MAX_REPEATED_RUN_COUNT = 5


def time_night(
    options: argparse.Namespace,
    cluster: Cluster,
    job_paths: list[Path],
    arrival_times_s: list[float],
    urgent_path: Path | None,
) -> tuple[TimedRuns, Disturbances | None]:
    if options.deliver:
        return time_unattended_night(cluster.client, cluster.store_server, job_paths), None
    if not (options.kill_fraction or options.pause_fraction or urgent_path):
        return time_arrivals(cluster.client, job_paths, arrival_times_s), None
    night_ended = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(disturb_night, options, cluster, urgent_path, night_ended)
        try:
            night = time_arrivals(cluster.client, job_paths, arrival_times_s)
        finally:
            night_ended.set()
    disturbances = future.result()
    if disturbances is None:
        raise CommandError("the night ended before its disturbances; raise --step-cost-us")
    return night, disturbances


def trace_night(options: argparse.Namespace, cluster: Cluster) -> Document:
    if not options.trace:
        return {}
    try:
        (summary,) = cluster.client.call("trace", "--output", options.trace)
    except CommandError as error:
        print(f"warning: the report has no trace: {error}", file=sys.stderr)
        return {}
    return {"critical_path": summary["critical_path"]}


def summarize_health(
    cluster: Cluster, night: TimedRuns, samples: list[Sample], totals: Counters
) -> Document:
    return {
        "gang_attempt_count": round(totals["gang_attempts"]),
        "gang_failure_count": round(totals["gang_failures"]),
        "blamed_nodes": find_blamed_nodes(samples, cluster.nodes),
        "stall_count": count_stalls(samples, night),
    }


def measure_night(
    options: argparse.Namespace, cluster: Cluster, directory: Path
) -> tuple[Document, list[Document]]:
    """Returns the figures, and the final status of every run."""
    jobs = make_night_jobs(options, directory)
    job_paths = [write_job(options, directory, job) for job in jobs]
    work_time_s = compute_artificial_floor_s(options, jobs, get_speed_sum(options, cluster))
    arrival_times_s = [job.arrival_fraction * work_time_s for job in jobs]
    steady_times_s = [fraction * work_time_s for fraction in STEADY_FLOOR_FRACTIONS if work_time_s]
    urgent_path = (
        write_job(options, directory, make_urgent_job(options)) if options.urgent else None
    )
    plan = None if options.no_plan else cluster.client.call("plan", *job_paths)[0]
    initial_counters = read_counters(cluster)
    initial_idle_time_s = read_idle_time_s()
    start_time_s = time.monotonic()
    if cluster.fleet:
        cluster.fleet.start_night(work_time_s)
    with (
        contextlib.nullcontext(list[Sample]())
        if options.deliver
        else record_samples(cluster.client) as samples,
        record_counters(cluster, [] if options.deliver else steady_times_s) as readings,
    ):
        night, disturbances = time_night(options, cluster, job_paths, arrival_times_s, urgent_path)
    if cluster.fleet:
        cluster.fleet.end_night()
    counted_duration_s = time.monotonic() - start_time_s  # An urgent run may outlast the night.
    idle_share = (read_idle_time_s() - initial_idle_time_s) / counted_duration_s
    print(f"the night took {night.duration_s:.1f} s", file=sys.stderr)
    final_counters = read_counters(cluster)
    totals = sum_counter_increases(cluster, initial_counters, final_counters)
    if not totals:
        raise CommandError("no node answered GET /metrics both before and after the night")

    figures = trace_night(options, cluster)
    durations_s = find_serial_durations_s(options, jobs, directory)
    durations_by_name = dict(zip((job.name for job in jobs), durations_s, strict=True))
    figures |= compute_figures(options, cluster, night, arrival_times_s, durations_by_name)
    if not any(arrival_times_s):
        steady_duration_s = compute_steady_duration_s(samples, night)
        figures["full_night"] = estimate_full_night(figures, steady_duration_s)
        if len(readings) == len(STEADY_FLOOR_FRACTIONS):
            steady_totals = sum_counter_increases(cluster, *readings)
            steady_duration_s = extrapolate_counted_duration_s(totals, steady_totals)
            figures["counted_full_night"] = estimate_full_night(figures, steady_duration_s)
    if cluster.local_nodes:
        figures["host_cpu_share"] = max(0, 1 - idle_share)
    figures["node_costs"] = summarize_node_costs(totals, final_counters)
    if options.forcing:
        figures["input_parts"] = {
            "fetched_bytes": totals["input_fetched_bytes"],
            "wait_count": round(totals["input_waits"]),
        }
    urgent_run = disturbances.urgent_run if disturbances else None
    statuses = night.statuses + (urgent_run.statuses if urgent_run else [])
    figures["slot_time_s"] = divide_slot_time_s(
        totals, statuses, options.step_cost_us / 1e6, cluster.solve_slot_count, counted_duration_s
    )
    figures["health"] = summarize_health(cluster, night, samples, totals)
    figures["progress"] = describe_progress(samples, night)
    figures["forecast"] = evaluate_forecast(samples, night)
    if plan:
        figures["plan"] = plan | {"ratio": plan["duration_s"] / night.duration_s}
    if options.changes_capacity:
        disturbances = disturbances or Disturbances(start_time_s=0)
        faults = summarize_faults(options, cluster, disturbances, arrival_times_s, durations_s)
        figures["faults"] = faults | {"live_floor_ratio": night.duration_s / faults["live_floor_s"]}
    if not (urgent_path and urgent_run):
        return figures, statuses
    idle_run = time_job(cluster.client, urgent_path)
    figures["urgent"] = {
        "duration_s": urgent_run.duration_s,
        "idle_duration_s": idle_run.duration_s,
        "slowdown": urgent_run.duration_s / idle_run.duration_s,
    }
    return figures, statuses + idle_run.statuses


def measure_nights(
    options: argparse.Namespace, cluster: Cluster, directory: Path
) -> tuple[Document, list[Document]]:
    """As measure_night, for --nights. Each night has its own seed and compute nodes."""
    fleet = cluster.get_fleet()
    nights: list[Document] = []
    all_statuses: list[Document] = []
    for index in range(options.nights):
        night_options = copy.copy(options)
        night_options.first_seed += index * options.runs
        night_options.label += f"-{index + 1}"
        if index > 0:
            cluster = start_compute_nodes(options, cluster)
        stopped_name = None
        if (index + 1) % NIGHTS_PER_STORAGE_OUTAGE == 0:
            machine = fleet.storage_machines[
                index // NIGHTS_PER_STORAGE_OUTAGE % options.storage_nodes
            ]
            fleet.destroy_nodes([machine])
            stopped_name = machine.name
        figures, statuses = measure_night(night_options, cluster, directory)
        all_statuses += statuses
        fleet.destroy_nodes(fleet.compute_machines)
        cluster = start_storage_nodes(options, directory / "cluster", fleet)
        night = {
            "makespan_s": figures["makespan_s"],
            "live_floor_ratio": figures["faults"]["live_floor_ratio"],
            "stopped_node": stopped_name,
        }
        nights.append(night | measure_idle_cluster(options, cluster))
    return {"nights": nights}, all_statuses


def check_report(options: argparse.Namespace, cluster: Cluster, directory: Path) -> Document:
    jobs = make_night_jobs(options, directory)
    if options.urgent:
        jobs.append(make_urgent_job(options))
    job_paths = {job.name: write_job(options, directory, job) for job in jobs}
    runs = map_in_parallel(
        lambda run: check_reported_run(cluster.client, run, job_paths[run["name"]]),
        options.check_report["runs"],
        MAX_REPEATED_RUN_COUNT,
    )
    return make_report(options.check_report, runs)


def produce_report(options: argparse.Namespace, directory: Path) -> Document:
    with open_cluster(options, directory / "cluster") as cluster:
        forcing = {} if options.check_only else prepare_forcing(options, cluster.client, directory)
        if options.check_report:
            return check_report(options, cluster, directory)
        if options.check_only:
            figures: Document = {}
            statuses = select_shard(cluster.client, options.label, *options.check_only)
            if not statuses:
                raise CommandError(f"this shard has no run with --label={options.label}")
        elif options.nights:
            figures, statuses = measure_nights(options, cluster, directory)
        else:
            options.runs = options.runs or compute_run_count(len(cluster.nodes))
            figures, statuses = measure_night(options, cluster, directory)
            if options.shrink:
                cluster.get_fleet().destroy_nodes(cluster.get_fleet().compute_machines)
        runs = [summarize_run(status, figures.get("plan")) for status in statuses]
        if options.no_check:
            runs = add_trajectory_digests(cluster.client, runs)
        else:
            print(f"checking {len(runs)} runs against the serial solve", file=sys.stderr)
            runs = check_runs(cluster.client, runs)
        if options.deliver:
            runs = check_deliveries(cluster.client, cluster.store_server, runs, statuses)
    return make_report(figures | forcing, runs)


def run_benchmark(arguments: list[str]) -> int:
    """Returns the exit code: 1 if a run was refused, and otherwise that of get_exit_code."""
    options = parse_options(arguments)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    try:
        with tempfile.TemporaryDirectory(prefix="parareal-night-") as temporary_directory:
            directory = options.directory or Path(temporary_directory)
            directory.mkdir(parents=True, exist_ok=True)
            report = produce_report(options, directory)
    except (CommandError, FileNotFoundError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(json.dumps(report) if options.json else format_report(report))
    return get_exit_code(options, report)
