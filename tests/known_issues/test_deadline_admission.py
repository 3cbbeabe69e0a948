"""Deadlines that are declined although they can be met, or accepted although they cannot."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import Cluster
from support.scenarios import TINY_JOB, assert_promise, known_issue


def make_deadline_job(delay_s: float) -> dict[str, object]:
    """The job takes 10,000 s on the only slot."""
    deadline = datetime.now(UTC) + timedelta(seconds=delay_s)
    cost = {"mode": "sleep", "step_cost_us": 250e6}
    return TINY_JOB | {"cost": cost, "deadline": deadline.isoformat(timespec="seconds")}


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(3, "--solve-slots", 0)
    start_compute_nodes(cluster, 1)
    return cluster


@known_issue("promise-109")
def test_deadline_with_five_percent_of_slack_is_accepted(cluster: Cluster) -> None:
    response = cluster.post_job(make_deadline_job(10_500), "night")
    assert response.status == 200
    assert_promise(response.body["deadline_accepted"], response.body["warnings"])


@known_issue("promise-1156", is_race=True)
def test_deadline_counts_a_run_whose_creation_awaits_paused_holders(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(5, "--solve-slots", 0)
    start_compute_nodes(cluster, 1)

    def submit_job(node_index: int) -> bool:
        time.sleep(2.4 * (node_index - 3))
        job = make_deadline_job(15_000)
        response = cluster.post_job(job, f"run-{node_index}", node_index=node_index)
        return response.status == 200 and response.body["deadline_accepted"]

    for index in (1, 2):
        cluster.signal_node(index, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as executor:
            verdicts = list(executor.map(submit_job, [3, 4]))
    finally:
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGCONT)
    assert_promise(not all(verdicts), verdicts)
