"""The night's plan and deadlines, and how they turn out."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from night_benchmark.client import Document

from queue_benchmark.cluster import NODE_COUNT, Cluster
from queue_benchmark.jobs import get_serial_s

PLAN_TIMEOUT_S = 1800
LATE_OWNER = "analyst-0"


def plan_night(cluster: Cluster, jobs: list[Document]) -> Document:
    start_time_s = time.monotonic()
    status, content = cluster.send_request(0, "POST", "/v1/plan", {"jobs": jobs}, PLAN_TIMEOUT_S)
    if status != 200:
        raise RuntimeError(f"POST /v1/plan gave status={status}: {content!r}")
    planned_s = json.loads(content)["duration_s"]
    return {"planned_s": planned_s, "duration_s": time.monotonic() - start_time_s}


def assign_deadlines(jobs: list[Document], slot_count: int, slack: float) -> None:
    """The busiest owner's runs are due last. Each deadline leaves `slack` over the floor."""
    start_time_s = time.time()
    for due_jobs in (jobs, [job for job in jobs if job["owner"] != LATE_OWNER]):
        due_s = start_time_s + (1 + slack) * sum(map(get_serial_s, due_jobs)) / slot_count
        for job in due_jobs:
            job["deadline"] = datetime.fromtimestamp(due_s, UTC).isoformat()


def check_deadlines(cluster: Cluster, run_ids: list[str]) -> Document:
    def get_status(index: int) -> Document:
        return cluster.call(index % NODE_COUNT, "GET", f"/v1/runs/{run_ids[index]}")

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        runs = list(executor.map(get_status, range(len(run_ids))))
    slacks_s = [run["slack_s"] for run in runs if run["deadline_accepted"]]
    return {
        "accepted_count": len(slacks_s),
        "declined_count": len(runs) - len(slacks_s),
        "late_accepted_count": sum(slack_s < 0 for slack_s in slacks_s),
        "least_slack_s": min(slacks_s, default=None),
    }
