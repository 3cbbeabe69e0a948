"""Reads the counters in each node's /metrics."""

import contextlib
import http.client
import os
import re
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from parareal._config import read_config

from night_benchmark.client import Document, map_in_parallel
from night_benchmark.cluster import Cluster

# By metric name, without "parareal_" and "_total". "clock_seconds" is the time of the reading.
Counters = dict[str, float]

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
        pattern = r"^parareal_(\w+(?:_total|_peak_memory_bytes)) (\S+)$"
        return {"clock_seconds": time.monotonic()} | {
            name.removesuffix("_total"): float(value)
            for name, value in re.findall(pattern, text, re.MULTILINE)
        }

    return map_in_parallel(read_node_counters, cluster.nodes, METRICS_THREAD_COUNT)


def read_idle_time_s() -> float:
    """The mean idle time since the host's start of the cores that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    tick_count = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)  # With iowait.
    return tick_count / os.sysconf("SC_CLK_TCK") / len(names)


@contextlib.contextmanager
def record_counters(cluster: Cluster, times_s: list[float]) -> Iterator[list[list[Counters]]]:
    """Calls read_counters at each of `times_s` that precedes the end of the context."""
    readings: list[list[Counters]] = []
    start_time_s = time.monotonic()
    has_ended = threading.Event()

    def take_readings() -> None:
        for time_s in times_s:
            if not has_ended.wait(start_time_s + time_s - time.monotonic()):
                readings.append(read_counters(cluster))

    thread = threading.Thread(target=take_readings)
    thread.start()
    try:
        yield readings
    finally:
        has_ended.set()
        thread.join()


def sum_counter_increases(
    cluster: Cluster, initial_counters: list[Counters], final_counters: list[Counters]
) -> Counters:
    """Omits the nodes that stopped or restarted. "nodes" and "solve_slots" count the others."""
    totals: Counters = defaultdict(float)
    for node, initial, final in zip(cluster.nodes, initial_counters, final_counters, strict=True):
        if initial and final and all(final[name] >= initial[name] for name in initial):
            totals["nodes"] += 1
            totals["solve_slots"] += node["solve_slots"]
            for name in initial:
                totals[name] += final[name] - initial[name]
    return dict(totals)
