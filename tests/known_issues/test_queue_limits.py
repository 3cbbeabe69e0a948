"""Runs that wait in the queue for runs that should come after them."""

import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import ComputeNode, start_compute_nodes
from support.harness import Cluster, poll_until, wait_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, assert_promise, known_issue

URGENT_JOB = SLEEPING_JOB | {
    "slices": 400,
    "priority": "urgent",
    "cost": {"mode": "sleep", "step_cost_us": 50_000},
}
LOW_JOB = SLEEPING_JOB | {"priority": "low"}
PROGRESS_TIMEOUT_S = 6
RUN_COUNT = 6


@pytest.fixture
def fleet_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Has no solve slots, and max_started_runs=1."""
    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    return cluster


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Has max_started_runs=1."""
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    return cluster


def kill_workers(node: ComputeNode) -> None:
    """As the kernel does while another program uses the machine's memory."""
    for task in Path(f"/proc/{node.process.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for pid in (task / "children").read_text().split():
                os.kill(int(pid), signal.SIGKILL)


def kill_workers_until_requeued(cluster: Cluster, node: ComputeNode) -> str:
    """Returns the ID of an urgent run, once a low-priority run has started instead of it."""
    run_id = cluster.submit_by_http(URGENT_JOB)
    cluster.wait_for_slices(run_id, 1)
    low_id = cluster.submit_by_http(LOW_JOB)

    def kill_and_check_start() -> bool:
        kill_workers(node)
        return bool(cluster.get_status(low_id)["state"] == "running")

    wait_until(kill_and_check_start)
    return run_id


def assert_run_advances(cluster: Cluster, run_id: str) -> None:
    """A slice takes 0.5 s. The two that may be in progress do not count."""
    expected_count = cluster.get_status(run_id)["accepted_count"] + 3
    has_advanced = poll_until(
        lambda: cluster.get_status(run_id)["accepted_count"] >= expected_count, PROGRESS_TIMEOUT_S
    )
    assert_promise(has_advanced, cluster.get_status(run_id).get("stall_cause"))


@known_issue("hang-593", is_race=True)
def test_urgent_run_resumes_once_its_worker_deaths_have_ended(fleet_cluster: Cluster) -> None:
    (node,) = start_compute_nodes(fleet_cluster, 1, slot_count=2)
    run_id = kill_workers_until_requeued(fleet_cluster, node)

    assert_run_advances(fleet_cluster, run_id)


def submit_runs(cluster: Cluster, owner: str, run_count: int) -> list[str]:
    return [cluster.submit_by_http(SLEEPING_JOB | {"owner": owner}) for _ in range(run_count)]


def list_starting_owners(cluster: Cluster, run_ids: list[str], start_count: int) -> list[str]:
    """Cancels each run once it has started."""

    def find_started_status() -> dict | None:
        statuses = map(cluster.get_status, run_ids)
        return next((status for status in statuses if status["state"] == "running"), None)

    owners = []
    for _ in range(start_count):
        status = wait_until(find_started_status)
        owners.append(status["owner"])
        cluster.run("cancel", status["run_id"])
    return owners


@known_issue("promise-610", is_race=True)
def test_held_runs_give_their_owner_no_further_turns(cluster: Cluster) -> None:
    (started_id,) = submit_runs(cluster, "third", 1)
    cluster.run("hold", *submit_runs(cluster, "first", RUN_COUNT))
    run_ids = submit_runs(cluster, "first", RUN_COUNT) + submit_runs(cluster, "second", RUN_COUNT)
    cluster.run("cancel", started_id)

    owners = list_starting_owners(cluster, run_ids, RUN_COUNT)

    assert_promise(owners.count("second") >= 2, owners)


@known_issue("promise-591", is_race=True)
def test_cancelled_runs_cost_their_owner_no_turns_after_a_restart(cluster: Cluster) -> None:
    (started_id,) = submit_runs(cluster, "third", 1)
    cancelled_ids = submit_runs(cluster, "first", RUN_COUNT)
    run_ids = submit_runs(cluster, "first", 1) + submit_runs(cluster, "second", RUN_COUNT)
    cluster.run("cancel", *cancelled_ids)
    cluster.stop_nodes()
    cluster.start_nodes()
    cluster.run("cancel", started_id)

    owners = list_starting_owners(cluster, run_ids, 4)

    assert_promise("first" in owners, owners)
