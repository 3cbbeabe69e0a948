"""Submits a night of small runs, probes the cluster at its peak, and then restarts it."""

import argparse
import json
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from night_benchmark.client import Document

from queue_benchmark.cluster import NODE_COUNT, Cluster, open_cluster, wait_until
from queue_benchmark.deadlines import assign_deadlines, check_deadlines, plan_night
from queue_benchmark.jobs import get_serial_s, make_night
from queue_benchmark.probes import measure_requests, submit_job

REPOSITORY = Path(__file__).resolve().parents[2]
SUBMISSION_THREAD_COUNT = 16
PHASE_TIMEOUT_S = 3600


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--runs", type=int, default=5000, help="the number of small runs")
    add("--mean-run-s", type=float, default=4, help="their mean serial time")
    add("--max-slices", type=int, default=64, help="they have from 8 to this many")
    add("--slots", type=int, default=12, help="of each of the five nodes")
    add("--probe-s", type=float, default=30, help="the duration of each probe")
    add("--faults", nargs="*", choices=["kill", "pause"], default=[], help="one probe for each")
    add("--plan", action="store_true", help="first plans the whole night")
    add("--deadline-slack", type=float, help="gives each run a deadline with this much slack")
    add("--verify", type=int, default=50, help="the runs to compare with the serial solve")
    add("--cancel", action="store_true", help="ends after the probes, without the night")
    add("--restart", action="store_true", help="then restarts all nodes and replaces a disk")
    add("--seed", type=int, default=1, help="of the jobs")
    add("--executable", type=Path, default=REPOSITORY / "build/bin/parareal", help="the client")
    return parser.parse_args()


def print_result(phase: str, result: Document) -> None:
    values = {k: round(v, 3) if isinstance(v, float) else v for k, v in result.items()}
    print(json.dumps({"phase": phase} | values), flush=True)


def probe_fault(cluster: Cluster, run_ids: list[str], fault: str, duration_s: float) -> Document:
    """Node 0 fails as the probe begins, and returns after it."""
    cluster.failed_node_index = 0
    start_time_s = time.monotonic()
    cluster.signal_node(0, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    try:
        result = measure_requests(cluster, run_ids, duration_s)
    finally:
        if fault == "kill":
            cluster.start_nodes()
        else:
            cluster.signal_node(0, signal.SIGCONT)
        cluster.failed_node_index = None
    return result | {"outage_s": time.monotonic() - start_time_s}


def count_unfinished_runs(cluster: Cluster) -> int:
    return sum(cluster.count_states("&active=1").values())


def check_runs(cluster: Cluster, run_ids: list[str], verification_count: int) -> Document:
    listed_runs = cluster.call(1, "GET", "/v1/runs?brief=1&state=complete")["runs"]
    sample_ids = (
        run_ids[:: max(len(run_ids) // verification_count, 1)] if verification_count else []
    )
    reports = [cluster.client.call("verify", run_id, "--serial")[0] for run_id in sample_ids]
    return {
        "incomplete_count": len(set(run_ids) - {run["run_id"] for run in listed_runs}),
        "verified_count": len(reports),
        "wrong_count": sum(not report["verified"] for report in reports),
    }


def measure_recovery(cluster: Cluster, run_id: str) -> Document:
    run_count = sum(cluster.count_states().values())

    def is_caught_up() -> bool:
        return all(
            cluster.read_metric(index, "held_records") == run_count
            and cluster.read_metric(index, "active_records") == 0
            for index in range(NODE_COUNT)
        )

    wait_until(is_caught_up, PHASE_TIMEOUT_S)
    result: Document = {"stored_count": run_count, "rss_mib": cluster.read_memory_mib("VmRSS")}
    cluster.stop_nodes()
    start_time_s = time.monotonic()
    cluster.start_nodes()
    cluster.call(0, "GET", f"/v1/runs/{run_id}")
    cluster.call(0, "GET", "/v1/runs?limit=100")
    result["restart_answer_s"] = time.monotonic() - start_time_s
    result["restart_initial_rss_mib"] = cluster.read_memory_mib("VmRSS")
    wait_until(is_caught_up, PHASE_TIMEOUT_S)
    result["restart_idle_s"] = time.monotonic() - start_time_s
    result["restart_rss_mib"] = cluster.read_memory_mib("VmRSS")
    result["restart_peak_rss_mib"] = cluster.read_memory_mib("VmHWM")
    cluster.kill_node(0)
    cluster.erase_disk(0)
    start_time_s = time.monotonic()
    cluster.start_nodes()
    wait_until(is_caught_up, PHASE_TIMEOUT_S)
    return result | {"new_disk_idle_s": time.monotonic() - start_time_s}


def run_night(cluster: Cluster, options: argparse.Namespace) -> bool:
    """Returns whether every run has completed with the right answer."""
    jobs = make_night(options)
    if options.plan:
        print_result("plan", plan_night(cluster, jobs))
    if options.deadline_slack is not None:
        assign_deadlines(jobs, NODE_COUNT * options.slots, options.deadline_slack)
    start_time_s = time.monotonic()
    with ThreadPoolExecutor(SUBMISSION_THREAD_COUNT) as executor:
        run_ids = list(executor.map(lambda item: submit_job(cluster, *item), enumerate(jobs)))
    admission: Document = {"run_count": len(jobs), "duration_s": time.monotonic() - start_time_s}
    admission |= cluster.count_states() | {"rss_mib": cluster.read_memory_mib("VmRSS")}
    print_result("admission", admission)
    print_result("healthy", measure_requests(cluster, run_ids, options.probe_s))
    outage_s = 0.0
    for fault in options.faults:
        result = probe_fault(cluster, run_ids, fault, options.probe_s)
        outage_s += result["outage_s"]
        print_result(fault, result | cluster.count_states())
    if options.cancel:
        return True

    wait_until(lambda: count_unfinished_runs(cluster) == 0, PHASE_TIMEOUT_S)
    makespan_s = time.monotonic() - start_time_s
    floor_s = (sum(map(get_serial_s, jobs)) / options.slots + outage_s) / NODE_COUNT
    checks = check_runs(cluster, run_ids, options.verify)
    timing = {"makespan_s": makespan_s, "floor_s": floor_s, "ratio": makespan_s / floor_s}
    print_result("night", timing | checks)
    if options.deadline_slack is not None:
        print_result("deadlines", check_deadlines(cluster, run_ids))
    if options.restart:
        print_result("recovery", measure_recovery(cluster, run_ids[0]))
    return not checks["incomplete_count"] and not checks["wrong_count"]


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="parareal-queue-") as directory,
        open_cluster(options.executable, Path(directory) / "cluster", options.slots) as cluster,
    ):
        return 0 if run_night(cluster, options) else 1
