"""Summarizes one healthy night with artificial cost: phases, request latencies and time shares."""

import contextlib
import hashlib
import json
import math
import signal
import statistics
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from night_benchmark.checking import check_runs
from night_benchmark.client import Client, Document
from night_benchmark.cluster import open_cluster
from night_benchmark.counters import Counters, read_counters, record_counters, sum_counter_increases
from night_benchmark.main import measure_night
from night_benchmark.options import compute_run_count, parse_options
from night_benchmark.report import get_exit_code, make_report, summarize_run

READING_FLOOR_FRACTIONS = (0.9, 1.0, 1.05, 1.1, 1.15, 1.2, 1.3, 1.5)
STATUS_INTERVAL_S = 0.5
SHARE_COUNTER_NAMES = (
    *("task_finished", "task_abandoned", "gang_member", "gang_busy", "gang_communication"),
    *("gang_abandoned", "sent_blob", "blob_sync", "metadata_commit", "daemon_cpu"),
)


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    """Uses the nearest rank."""
    sorted_values = sorted(values)
    return sorted_values[math.ceil(fraction * len(sorted_values)) - 1]


def format_quantiles(name: str, values: list[float], tail_fraction: float = 0.9) -> str:
    quantiles = [compute_quantile(values, q) for q in (0.5, tail_fraction, 1)] if values else []
    return f"{name} n={len(values)} p50/p{tail_fraction * 100:.0f}/max " + "/".join(
        f"{value:.3f}" for value in quantiles
    )


def format_shares(values: dict[str, float], total: float) -> str:
    return " ".join(f"{name}={100 * value / total:.2f}" for name, value in values.items())


@contextlib.contextmanager
def record_status_latencies(client: Client) -> Iterator[list[float]]:
    """Times `status` of the listed runs in turn, with the start of the client's process."""
    latencies_s: list[float] = []
    has_ended = threading.Event()

    def time_requests() -> None:
        runs: list[Document] = []
        while not has_ended.wait(STATUS_INTERVAL_S):
            if runs := runs or client.list_runs():
                start_time_s = time.monotonic()
                client.call("status", runs[len(latencies_s) % len(runs)]["run_id"])
                latencies_s.append(time.monotonic() - start_time_s)

    thread = threading.Thread(target=time_requests)
    thread.start()
    try:
        yield latencies_s
    finally:
        has_ended.set()
        thread.join()


def get_end_times_s(spans: list[Document], key: str) -> dict[object, float]:
    end_times_s: dict[object, float] = {}
    for span in spans:
        end_times_s[span[key]] = max(end_times_s.get(span[key], 0), span["end_s"])
    return end_times_s


def read_finished_spans(trace_path: Path, origin_s: float) -> list[Document]:
    return [
        event["args"]
        | {"pid": event["pid"], "start_s": event["ts"] / 1e6 - origin_s}
        | {"end_s": (event["ts"] + event["dur"]) / 1e6 - origin_s}
        for event in json.loads(trace_path.read_text())["traceEvents"]
        if event.get("args", {}).get("outcome") == "finished"
    ]


def format_phases(spans: list[Document], statuses: list[Document], origin_s: float) -> list[str]:
    start_times_s = {
        span["pid"]: span["start_s"]
        for span in sorted(spans, key=lambda span: -float(span["start_s"]))
    }
    finish_times_s = {run["run_id"]: run["finished_at_ms"] / 1e3 - origin_s for run in statuses}
    solve_end_times_s = get_end_times_s(spans, "run_id")
    save_durations_s = [time_s - solve_end_times_s[key] for key, time_s in finish_times_s.items()]
    task_durations_s = [s["end_s"] - s["start_s"] for s in spans if s["role"] != "member"]
    return [
        format_quantiles("submitted", [r["submitted_at_ms"] / 1e3 - origin_s for r in statuses]),
        format_quantiles("node start", list(start_times_s.values())),
        format_quantiles("node end", list(get_end_times_s(spans, "pid").values())),
        format_quantiles("run end", list(finish_times_s.values())),
        format_quantiles("last save", save_durations_s),
        format_quantiles("task", task_durations_s, 0.99),
    ]


def format_outcome(report: Document) -> str:
    digests = "".join(run.get("trajectory_sha256", "") for run in report["runs"])
    return (
        f"makespan {report['makespan_s']:.2f} floor {report['floor_s']:.1f}"
        f" nodes {report['node_count']} submit {report['submission_duration_s']:.2f}"
        f" W {report['work_ratio']:.3f} host CPU {report['host_cpu_share']:.2f}"
        f" verified {report['verified_count']} misses {report['miss_count']}"
        f" digest {hashlib.sha256(digests.encode()).hexdigest()[:8]} {report['health']}"
    )


def format_longest_runs(report: Document) -> list[str]:
    """Each run's gang sizes are the means over the quarters of the samples."""
    lines = []
    runs = sorted(enumerate(report["runs"]), key=lambda entry: -float(entry[1]["duration_s"]))
    for index, run in runs[:3]:
        sizes = [sample["gang_sizes"][index] for sample in report["progress"]]
        quarters = [sizes[i * len(sizes) // 4 : (i + 1) * len(sizes) // 4] for i in range(4)]
        mean_sizes = [round(statistics.mean(quarter or [0])) for quarter in quarters]
        lines.append(
            f"{run['name']} {run['scheme']['method']} W {run['work_ratio']:.2f}"
            f" {run['duration_s']:.1f} s gang {mean_sizes}"
        )
    return [*lines, "critical path % " + format_shares(report["critical_path"]["shares"], 1)]


def get_reading_time_s(reading: list[Counters]) -> float:
    return statistics.mean(node["clock_seconds"] for node in reading if node)


def run_benchmark(arguments: list[str]) -> int:
    """Times are seconds since the first run's submitted_at_ms. Shares are percentages."""
    options = parse_options(arguments)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    with (
        tempfile.TemporaryDirectory(prefix="parareal-night-") as directory,
        open_cluster(options, Path(directory, "cluster")) as cluster,
    ):
        options.trace = options.trace or Path(directory, "trace.json")
        options.runs = options.runs or compute_run_count(len(cluster.nodes))
        work_s = options.runs * options.steps * options.step_cost_us / 1e6
        times_s = [f * work_s / cluster.solve_slot_count for f in READING_FLOOR_FRACTIONS]
        initial_counters = read_counters(cluster)
        with (
            record_counters(cluster, times_s) as readings,
            record_status_latencies(cluster.client) as latencies_s,
        ):
            figures, statuses = measure_night(options, cluster, Path(directory))
        origin_s = min(run["submitted_at_ms"] for run in statuses) / 1e3
        spans = read_finished_spans(Path(options.trace), origin_s)
        runs = check_runs(cluster.client, [summarize_run(run, None) for run in statuses])
    report = make_report(figures, runs)
    print(format_outcome(report))
    print(*format_phases(spans, statuses, origin_s), sep="\n")
    print(format_quantiles("status", latencies_s, 0.99))
    slot_times_s = report["slot_time_s"]
    print("slot time %", format_shares(slot_times_s, sum(slot_times_s.values())))
    tail_start_s = compute_quantile(get_end_times_s(spans, "pid").values(), 0.9)
    monotonic_origin_s = origin_s - time.time() + time.monotonic()
    for reading in reversed(readings):
        if (time_s := get_reading_time_s(reading) - monotonic_origin_s) <= tail_start_s:
            totals = sum_counter_increases(cluster, initial_counters, reading)
            shares = {name: totals[f"{name}_seconds"] for name in SHARE_COUNTER_NAMES}
            print(f"until {time_s:.1f} s %", format_shares(shares, totals["nodes"] * time_s))
            break
    print(*format_longest_runs(report), sep="\n")
    return get_exit_code(options, report)
