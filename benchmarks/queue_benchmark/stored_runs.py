"""Completes small runs, clones them, and then restarts all nodes and replaces a disk."""

import argparse
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from night_benchmark.client import Document

from queue_benchmark.cluster import NODE_COUNT, Cluster, open_cluster, wait_until
from queue_benchmark.jobs import make_night
from queue_benchmark.main import (
    PHASE_TIMEOUT_S,
    REPOSITORY,
    SUBMISSION_THREAD_COUNT,
    count_unfinished_runs,
    print_result,
)
from queue_benchmark.probes import measure_requests, submit_job

SLOTS_PER_NODE = 12


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--runs", type=int, default=1600, help="the runs that are solved")
    add("--clones", type=int, default=62, help="of each of them")
    add("--mean-run-s", type=float, default=0.001, help="their mean serial time")
    add("--max-slices", type=int, default=64, help="they have from 8 to this many")
    add("--probe-s", type=float, default=30, help="the duration of each probe")
    add("--seed", type=int, default=1, help="of the jobs")
    add("--executable", type=Path, default=REPOSITORY / "build/bin/parareal", help="the client")
    return parser.parse_args()


def complete_runs(cluster: Cluster, jobs: list[Document]) -> list[str]:
    start_time_s = time.monotonic()
    with ThreadPoolExecutor(SUBMISSION_THREAD_COUNT) as executor:
        run_ids = list(executor.map(lambda item: submit_job(cluster, *item), enumerate(jobs)))
    wait_until(lambda: count_unfinished_runs(cluster) == 0, PHASE_TIMEOUT_S)
    print_result("fill", {"runs_per_s": len(jobs) / (time.monotonic() - start_time_s)})
    return run_ids


def wait_until_idle(cluster: Cluster) -> None:
    def is_idle() -> bool:
        run_count = sum(cluster.count_states().values())
        return all(
            cluster.read_metric(index, "held_records") == run_count
            and cluster.read_metric(index, "active_records") == 0
            for index in range(NODE_COUNT)
        )

    wait_until(is_idle, PHASE_TIMEOUT_S, period_s=1)


def report_recovery(cluster: Cluster, phase: str, run_ids: list[str], probe_s: float) -> None:
    """Starts the nodes that are down, and probes the cluster while they catch up."""
    start_time_s = time.monotonic()
    cluster.start_nodes()
    cluster.call(0, "GET", f"/v1/runs/{run_ids[0]}")
    run_count = cluster.call(0, "GET", "/v1/runs?limit=100")["run_count"]
    result: Document = {"stored_count": run_count, "answer_s": time.monotonic() - start_time_s}
    result |= measure_requests(cluster, run_ids, probe_s)
    wait_until_idle(cluster)
    result["idle_s"] = time.monotonic() - start_time_s
    result["rss_mib"] = cluster.read_memory_mib("VmRSS")
    print_result(phase, result | {"peak_rss_mib": cluster.read_memory_mib("VmHWM")})


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="parareal-stored-") as directory,
        open_cluster(options.executable, Path(directory) / "cluster", SLOTS_PER_NODE) as cluster,
    ):
        run_ids = complete_runs(
            cluster, [job for job in make_night(options) if job["name"].startswith("small")]
        )
        wait_until_idle(cluster)
        cluster.stop_nodes()
        command = [options.executable.with_name("clone_runs"), str(options.clones)]
        subprocess.run([*command, *(node["data_directory"] for node in cluster.nodes)], check=True)
        report_recovery(cluster, "restart", run_ids, options.probe_s)
        print_result("idle", measure_requests(cluster, run_ids, options.probe_s))
        cluster.kill_node(0)
        cluster.erase_disk(0)
        report_recovery(cluster, "new_disk", run_ids, options.probe_s)
        reports = [cluster.client.call("verify", run_id, "--serial")[0] for run_id in run_ids[:20]]
        return 0 if all(report["verified"] for report in reports) else 1
