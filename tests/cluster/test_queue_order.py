"""The queue's order with many owners, a wrong clock, and a retry."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support import faults
from support.compute_nodes import start_compute_nodes
from support.harness import Cluster, wait_until
from support.run_records import restart_with_keys
from support.scenarios import SLEEPING_JOB, TINY_JOB, submit_to_node


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(3)
    restart_with_keys(cluster, max_started_runs=1)
    return cluster


def list_start_order(cluster: Cluster, run_ids: list[str]) -> list[int]:
    """Cancels each run once it has started."""

    def find_started_id() -> str | None:
        return next((i for i in run_ids if cluster.get_status(i)["state"] == "running"), None)

    indexes = []
    for _ in run_ids:
        run_id = wait_until(find_started_id)
        indexes.append(run_ids.index(run_id))
        cluster.run("cancel", run_id)
    return indexes


def test_owner_gets_a_turn_if_owners_outnumber_the_started_runs(cluster: Cluster) -> None:
    run_ids = [
        submit_to_node(cluster, 0, SLEEPING_JOB | {"owner": owner}, f"run-{index}")
        for index, owner in enumerate(["first", "first", "first", "first", "second"])
    ]
    assert 4 in list_start_order(cluster, run_ids)[:3]


@pytest.mark.parametrize("command", ["cancel", "hold"])
def test_runs_that_do_not_start_cost_their_owner_no_turns(cluster: Cluster, command: str) -> None:
    run_ids = [
        submit_to_node(cluster, 0, SLEEPING_JOB | {"owner": owner}, f"run-{index}")
        for index, owner in enumerate(["third", *["first"] * 6, *["second"] * 5])
    ]
    cluster.run(command, *run_ids[1:6])
    cluster.run("cancel", run_ids[0])
    assert 0 in list_start_order(cluster, run_ids[6:])[:3]


def test_wrong_clock_does_not_change_the_order(cluster: Cluster) -> None:
    faults.restart_with_clock(cluster, 2, 3600)
    run_ids: list[str] = []
    for index, node_index in enumerate([0, 2, 0, 1]):
        cluster.send_request(node_index, "GET", "/v1/runs")  # Merges the nodes' catalogs.
        run_ids.append(submit_to_node(cluster, node_index, SLEEPING_JOB, f"run-{index}"))
    assert list_start_order(cluster, run_ids) == [0, 1, 2, 3]


def test_retry_does_not_keep_a_deadline_that_has_become_infeasible(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path]
) -> None:
    """One slot has time for one of the two runs."""
    cluster = start_cluster(2, "--solve-slots", 0)
    start_compute_nodes(cluster, 1)
    client = cluster.make_client(0)
    job = TINY_JOB | {"cost": {"mode": "sleep", "step_cost_us": 25e6}, "deadline": "1500s"}
    first = client.read_json("submit", make_job(**job))
    client.run("cancel", first["run_id"])
    second = client.read_json("submit", make_job(**job))
    assert first["deadline_accepted"]
    assert second["deadline_accepted"]
    assert not client.read_json("retry", first["run_id"])["deadline_accepted"]


def submit_runs(cluster: Cluster, owner: str, run_count: int) -> list[str]:
    return [cluster.submit_by_http(SLEEPING_JOB | {"owner": owner}) for _ in range(run_count)]


def test_held_runs_give_their_owner_no_further_turns(cluster: Cluster) -> None:
    (started_id,) = submit_runs(cluster, "third", 1)
    cluster.run("hold", *submit_runs(cluster, "first", 6))
    run_ids = submit_runs(cluster, "first", 3) + submit_runs(cluster, "second", 3)
    cluster.run("cancel", started_id)
    assert list_start_order(cluster, run_ids) == [0, 3, 1, 4, 2, 5]
