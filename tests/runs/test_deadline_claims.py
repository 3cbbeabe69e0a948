"""Deadlines that several nodes admit at once."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import Cluster
from support.scenarios import TINY_JOB

# It takes 10,000 s on the only slot.
JOB = TINY_JOB | {"cost": {"mode": "sleep", "step_cost_us": 250e6}}
NODE_COUNT = 3


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(NODE_COUNT, "--solve-slots", 0)
    start_compute_nodes(cluster, 1)
    return cluster


def make_deadline(delay_s: float) -> dict[str, str]:
    deadline = datetime.now(UTC) + timedelta(seconds=delay_s)
    return {"deadline": deadline.isoformat(timespec="seconds")}


def submit_deadline(cluster: Cluster, node_index: int, delay_s: float) -> dict:
    job = JOB | make_deadline(delay_s)
    response = cluster.post_job(job, f"run-{node_index}", node_index=node_index)
    assert response.status == 200, response.body
    return response.body


def count_accepted_deadlines(set_deadline: Callable[[int], dict]) -> int:
    """Calls `set_deadline` with each node's index at once."""
    with ThreadPoolExecutor() as executor:
        statuses = executor.map(set_deadline, range(NODE_COUNT))
        return sum(status["deadline_accepted"] for status in statuses)


@pytest.mark.parametrize(("delay_s", "expected_count"), [(15_000, 1), (40_000, 3)])
def test_simultaneous_submissions_get_only_the_deadlines_that_fit(
    cluster: Cluster, delay_s: float, expected_count: int
) -> None:
    count = count_accepted_deadlines(lambda index: submit_deadline(cluster, index, delay_s))
    assert count == expected_count


def test_two_nodes_accept_one_of_two_deadlines_while_the_first_is_paused(cluster: Cluster) -> None:
    cluster.signal_node(0, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as executor:
            statuses = list(executor.map(lambda i: submit_deadline(cluster, i, 15_000), [1, 2]))
    finally:
        cluster.signal_node(0, signal.SIGCONT)
    assert sum(status["deadline_accepted"] for status in statuses) == 1


@pytest.mark.parametrize("delay_s", [0, 1.2])
def test_two_nodes_accept_one_of_two_deadlines_while_the_first_two_are_paused(
    start_cluster: Callable[..., Cluster], delay_s: float
) -> None:
    cluster = start_cluster(5, "--solve-slots", 0)
    start_compute_nodes(cluster, 1)

    def submit_job(node_index: int) -> bool:
        time.sleep(delay_s * (node_index - 2))
        return submit_deadline(cluster, node_index, 15_000)["deadline_accepted"]

    for index in (0, 1):
        cluster.signal_node(index, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as executor:
            verdicts = list(executor.map(submit_job, [2, 3]))
    finally:
        for index in (0, 1):
            cluster.signal_node(index, signal.SIGCONT)
    assert sum(verdicts) == 1


def test_simultaneous_updates_get_only_the_deadline_that_fits(cluster: Cluster) -> None:
    run_ids = [cluster.submit_by_http(JOB) for _ in range(NODE_COUNT)]
    for index in range(NODE_COUNT):  # Each node then has a recent listing, and the runs' samples.
        cluster.send_request(index, "GET", "/v1/runs")

    def update_deadline(index: int) -> dict:
        path = f"/v1/runs/{run_ids[index]}"
        response = cluster.send_request(index, "PATCH", path, make_deadline(15_000))
        assert response.status == 200, response.body
        return response.body

    assert count_accepted_deadlines(update_deadline) == 1


def test_claim_of_a_cancelled_run_declines_no_deadline(cluster: Cluster) -> None:
    run_id = submit_deadline(cluster, 1, 15_000)["run_id"]
    assert cluster.send_request(0, "POST", f"/v1/runs/{run_id}/cancel").status == 200
    assert submit_deadline(cluster, 2, 15_000)["deadline_accepted"]


def test_claim_that_an_update_has_replaced_declines_no_deadline(cluster: Cluster) -> None:
    run_id = submit_deadline(cluster, 1, 15_000)["run_id"]
    assert cluster.send_request(1, "PATCH", f"/v1/runs/{run_id}", {"deadline": None}).status == 200
    assert submit_deadline(cluster, 2, 15_000)["deadline_accepted"]


def test_refused_update_leaves_the_former_deadline_in_effect(cluster: Cluster) -> None:
    path = f"/v1/runs/{submit_deadline(cluster, 1, 15_000)['run_id']}"
    change = make_deadline(90_000) | {"expected_control_version": 7}
    assert cluster.send_request(1, "PATCH", path, change).status == 409
    response = cluster.post_job(JOB | make_deadline(15_000), "second", node_index=1)
    assert not response.body["deadline_accepted"]


def test_claim_of_a_repeated_submission_declines_no_deadline(cluster: Cluster) -> None:
    for delay_s in (90_000, 15_000):
        submit_deadline(cluster, 1, delay_s)
    assert submit_deadline(cluster, 2, 15_000)["deadline_accepted"]
