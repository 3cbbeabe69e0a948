"""Runs that wait for a second machine before they fail on a fleet's only one."""

import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import ComputeNode, start_compute_nodes
from support.harness import Cluster, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, TINY_JOB, has_exited

PLUGIN_JOB = SLAB_JOB | {"model": {"source": "slab.so"}}
LOW_JOB = SLEEPING_JOB | {"priority": "low"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)


def test_machine_that_refuses_a_continuation_is_not_idle(cluster, make_job, tmp_path):
    """Otherwise the next machine begins the timeout of the refusal anew."""
    create_body = """const PararealArray* state = config->get_input(config, "initial_state");
  if (state && state->values[0] > 3) return 1;"""
    compile_slab_plugin(tmp_path, create_body=create_body)
    first_id = cluster.submit(make_job(**PLUGIN_JOB))
    run_id = cluster.submit(make_job(**PLUGIN_JOB, continue_from=first_id))
    (node,) = start_compute_nodes(cluster, 1, "--idle-timeout", 8)
    wait_until(lambda: "could not start" in cluster.get_status(run_id).get("stall_cause", ""))
    assert not has_exited(node.process, 12)
    cluster.run("cancel", run_id)
    assert has_exited(node.process, 60)


def test_crashing_runs_block_no_run_of_another_model(cluster, make_job, tmp_path):
    restart_with_keys(cluster, max_started_runs=1)
    start_compute_nodes(cluster, 1, slot_count=4)
    compile_slab_plugin(tmp_path, "abort();")
    crashing_ids = [cluster.submit(make_job(**PLUGIN_JOB)) for _ in range(3)]
    cluster.wait_for_state(cluster.submit(make_job(**TINY_JOB)), "complete")
    assert all(cluster.get_status(run_id)["state"] == "running" for run_id in crashing_ids)


def test_crashing_runs_block_no_run_of_their_model(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    restart_with_keys(cluster, max_started_runs=1)
    start_compute_nodes(cluster, 1, slot_count=4)
    compile_slab_plugin(tmp_path, "if (first_step_index + step_count > 4) abort();")
    crashing_ids = [cluster.submit(make_job(**PLUGIN_JOB)) for _ in range(3)]
    cluster.wait_for_state(cluster.submit(make_job(**PLUGIN_JOB | {"steps": 4})), "complete")
    statuses = [cluster.get_status(run_id) for run_id in crashing_ids]
    assert all(status["state"] == "running" for status in statuses)
    assert sum("other queued runs" in status.get("stall_cause", "") for status in statuses) >= 2
    start_compute_nodes(cluster, 1)
    for run_id in crashing_ids:
        cluster.wait_for_state(run_id, "failed")


def kill_workers(node: ComputeNode) -> None:
    """As the kernel does while another program uses the machine's memory."""
    for task in Path(f"/proc/{node.process.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for pid in (task / "children").read_text().split():
                os.kill(int(pid), signal.SIGKILL)


def requeue_urgent_run(cluster: Cluster, node: ComputeNode) -> tuple[str, str]:
    """Returns its ID, and that of the low-priority run that has started instead."""
    cost = {"mode": "sleep", "step_cost_us": 50_000}
    run_id = cluster.submit_by_http(
        SLEEPING_JOB | {"slices": 400, "priority": "urgent", "cost": cost}
    )
    low_id = cluster.submit_by_http(LOW_JOB)

    def kill_until_requeued() -> bool:
        kill_workers(node)
        return cluster.get_status(low_id)["state"] == "running"

    wait_until(kill_until_requeued)
    return run_id, low_id


def wait_for_further_slices(cluster: Cluster, run_id: str) -> None:
    cluster.wait_for_slices(run_id, cluster.get_status(run_id)["accepted_count"] + 3)


def test_run_that_has_recovered_from_worker_deaths_regains_its_priority(cluster: Cluster) -> None:
    restart_with_keys(cluster, max_started_runs=1)
    (node,) = start_compute_nodes(cluster, 1, slot_count=2)
    run_id, low_id = requeue_urgent_run(cluster, node)
    cluster.run("cancel", low_id)
    wait_for_further_slices(cluster, run_id)
    cluster.run("hold", run_id)
    cluster.wait_for_state(cluster.submit_by_http(LOW_JOB), "running")
    cluster.run("release", run_id)
    wait_for_further_slices(cluster, run_id)


def test_urgent_run_resumes_once_its_worker_deaths_have_ended(cluster: Cluster) -> None:
    restart_with_keys(cluster, max_started_runs=1)
    (node,) = start_compute_nodes(cluster, 1, slot_count=2)
    run_id, low_id = requeue_urgent_run(cluster, node)
    wait_for_further_slices(cluster, run_id)
    assert cluster.get_status(low_id)["state"] == "running"
