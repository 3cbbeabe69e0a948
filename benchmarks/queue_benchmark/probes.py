"""Times an analyst's requests while the night runs."""

import math
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from night_benchmark.client import Document

from queue_benchmark.cluster import NODE_COUNT, Cluster, wait_until
from queue_benchmark.jobs import make_job

REQUEST_PERIOD_S = 0.1
PAGE_SIZE = 100
PROBE_JOB = make_job("probe", "analyst-0", 1, 0.01, 0)


def submit_job(cluster: Cluster, node_index: int, job: Document) -> str:
    body = {"request_id": str(uuid.uuid4()), "job": job}
    return str(cluster.call(node_index, "POST", "/v1/runs", body)["run_id"])


def measure_urgent_run_s(cluster: Cluster) -> float:
    """Until its only slice is saved, which is later than its start."""
    start_time_s = time.monotonic()
    run_id = submit_job(cluster, 1, PROBE_JOB | {"priority": "urgent"})
    wait_until(lambda: cluster.call(1, "GET", f"/v1/runs/{run_id}")["accepted_count"], 600, 0.05)
    return time.monotonic() - start_time_s


def measure_requests(cluster: Cluster, run_ids: list[str], duration_s: float) -> Document:
    """Sends requests at a fixed rate, so a slow answer does not thin out the samples."""
    generator = random.Random(0)

    def time_request(kind: str, node_index: int, run_id: str) -> tuple[str, float]:
        start_time_s = time.monotonic()
        if kind == "submit":
            submit_job(cluster, node_index, PROBE_JOB)
        elif kind == "status":
            cluster.call(node_index, "GET", f"/v1/runs/{run_id}")
        else:
            cluster.call(node_index, "GET", f"/v1/runs?limit={PAGE_SIZE}&cursor={cursor}")
        return kind, time.monotonic() - start_time_s

    kinds = ("submit", "status", "list")
    cursor = cluster.call(1, "GET", f"/v1/runs?brief=1&limit={len(run_ids) // 2}")["next_cursor"]
    futures = []
    with ThreadPoolExecutor(64) as executor:
        urgent_future = executor.submit(measure_urgent_run_s, cluster)
        for index in range(max(round(duration_s / REQUEST_PERIOD_S), len(kinds))):
            arguments = (generator.randrange(NODE_COUNT), generator.choice(run_ids))
            futures.append(executor.submit(time_request, kinds[index % len(kinds)], *arguments))
            time.sleep(REQUEST_PERIOD_S)
    result: Document = {"urgent_run_s": urgent_future.result()}
    samples = [future.result() for future in futures]
    for kind in kinds:
        times_s = sorted(time_s for sample_kind, time_s in samples if sample_kind == kind)
        result[f"{kind}_median_s"] = times_s[len(times_s) // 2]
        result[f"{kind}_p99_s"] = times_s[math.ceil(0.99 * len(times_s)) - 1]
    return result
