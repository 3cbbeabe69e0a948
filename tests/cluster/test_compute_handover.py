"""Runs on compute nodes that join, vanish and get SIGTERM, beside storage nodes without slots."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import Cluster, assert_within_bounds, wait_until

NOTICE_S = 25
TOLERANCE = 1e-3


@pytest.fixture
def storage_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(3, "--heartbeat-interval-ms", 250, "--solve-slots", 0)


@pytest.mark.parametrize("splitting", [False, True])
def test_run_resumes_on_a_new_fleet(
    storage_cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path, splitting: bool
) -> None:
    cluster = storage_cluster
    job_path = make_job(splitting=splitting, cost={"step_cost_us": 4000, "mode": "sleep"})
    run_id = cluster.submit(job_path)

    def waits_for_slots() -> bool:
        return "waits for slots" in (cluster.get_status(run_id).get("stall_cause") or "")

    assert waits_for_slots()
    nodes = start_compute_nodes(cluster, 2)
    cluster.wait_for_slices(run_id, 1)
    for node in nodes:
        node.kill()
    wait_until(waits_for_slots)
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "partial")

    nodes = start_compute_nodes(cluster, 2, slot_count=3)
    cluster.run("wait", run_id)
    for node in nodes:
        node.kill()
    storage_names = {node["name"] for node in cluster.nodes}
    for event in cluster.get_accepted_events(run_id):
        assert len(event["holders"]) >= 2
        assert set(event["holders"]) <= storage_names
    assert_within_bounds(cluster, job_path, run_id, tmp_path, TOLERANCE)


def test_sigterm_moves_a_gang_within_a_slice_and_blames_nobody(
    storage_cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster = storage_cluster
    nodes = start_compute_nodes(cluster, 2)
    job_path = make_job(
        steps=1000,
        slices=1,
        tolerance=0,
        splitting=True,
        cost={"step_cost_us": 30000, "mode": "sleep"},
    )
    run_id = cluster.submit(job_path)
    wait_until(lambda: "solving" in str(cluster.read_json("status", run_id)))
    successors = start_compute_nodes(cluster, 2)
    deadline = time.monotonic() + NOTICE_S
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        assert node.process.wait(timeout=deadline - time.monotonic()) == 0
    cluster.run("wait", run_id)
    assert_within_bounds(cluster, job_path, run_id, tmp_path, 0)
    for node in nodes + successors:
        assert "failed" not in node.read_log()


def test_sigint_ends_a_handover_at_once(start_cluster: Callable[..., Cluster]) -> None:
    # An idle node's handover takes 3.5 heartbeat intervals.
    (node,) = start_compute_nodes(start_cluster(2, "--heartbeat-interval-ms", 2000), 1)
    node.process.terminate()
    wait_until(lambda: "handing over" in node.read_log())
    node.process.send_signal(signal.SIGINT)
    assert node.process.wait(timeout=5) == 0
