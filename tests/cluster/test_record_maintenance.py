"""Records expire, become idle and report stalls despite wrong clocks, outages and full disks."""

import signal
import time

import pytest
from support.faults import (
    fill_disk,
    make_clock_environment,
    mount_small_disks,
    restart_with_clock,
    set_clock_offset,
)
from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.run_records import DAY_S, submit_runs, wait_until_idle
from support.scenarios import send_until_acknowledged

HEARTBEAT_OPTIONS = ("--heartbeat-interval-ms", 250)


def start_skewed_cluster(start_cluster, clock_offset_s):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    cluster.kill_node(2)
    cluster.start_node(2, make_clock_environment(cluster, clock_offset_s))
    cluster.wait_until_connected()
    return cluster


def test_slow_clock_of_first_holder_postpones_no_expiry(start_cluster):
    cluster = start_skewed_cluster(start_cluster, -DAY_S)
    paths = [f"/v1/runs/{run_id}" for run_id in submit_runs(cluster, retention_days=5 / DAY_S)]
    wait_until(lambda: all(cluster.send_request(0, "GET", path).status == 404 for path in paths))


def test_fast_clock_of_first_holder_keeps_no_record_active(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = submit_runs(cluster, retention_days=1)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")
    cluster.kill_node(2)
    cluster.start_node(2, make_clock_environment(cluster, 2 * DAY_S))
    cluster.wait_until_connected()
    wait_until_idle(cluster)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")


def complete_runs_with_steppable_clocks(cluster, retention_days):
    for index in range(len(cluster.nodes)):
        restart_with_clock(cluster, index)
    run_ids = submit_runs(cluster, retention_days)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")
    wait_until_idle(cluster)
    return run_ids


def test_clocks_that_are_fast_in_turn_expire_no_run(start_cluster):
    cluster = start_cluster(3)
    run_ids = complete_runs_with_steppable_clocks(cluster, retention_days=1)

    def read_statuses(**options):
        return [
            cluster.send_request(0, "GET", f"/v1/runs/{run_id}", **options).status
            for run_id in run_ids
        ]

    set_clock_offset(cluster, 1, 2 * DAY_S)
    read_statuses()
    wait_until_idle(cluster)
    set_clock_offset(cluster, 1, 0)
    cluster.signal_node(1, signal.SIGSTOP)
    set_clock_offset(cluster, 2, 2 * DAY_S)
    read_statuses(timeout_s=0.05)
    time.sleep(0.5)  # Node 0 then has the reply of node 2, and awaits that of node 1.
    cluster.signal_node(0, signal.SIGSTOP)
    set_clock_offset(cluster, 2, 0)
    cluster.signal_node(1, signal.SIGCONT)
    set_clock_offset(cluster, 0, 2 * DAY_S)
    cluster.signal_node(0, signal.SIGCONT)
    assert not poll_until(lambda: 404 in read_statuses(), 5)


@pytest.mark.parametrize(
    ("node_count", "phases"),
    [
        (3, [([0], 0, 1.3), ([2], 2, 0.4), ([0], 1, 5)]),
        (5, [([0], 0, 1.3), ([0, 1], 1, 0.4), ([0, 2], 2, 5)]),
    ],
    ids=["three_nodes", "five_nodes"],
)
def test_clocks_that_alternate_within_one_confirmation_expire_no_run(
    start_cluster, node_count, phases
):
    """In each phase, a minority of the clocks is fast, and one paused node resumes."""
    cluster = start_cluster(node_count)
    run_ids = complete_runs_with_steppable_clocks(cluster, retention_days=1)
    for index in (1, 2):
        cluster.signal_node(index, signal.SIGSTOP)
    for fast_indexes, resumed_index, duration_s in phases:
        for index in sorted(range(node_count), key=fast_indexes.count):
            set_clock_offset(cluster, index, 2 * DAY_S if index in fast_indexes else 0)
        cluster.signal_node(resumed_index, signal.SIGCONT)
        time.sleep(duration_s)
    set_clock_offset(cluster, 0, 0)
    assert len(send_until_acknowledged(cluster, 0, "GET", "/v1/runs")["runs"]) == len(run_ids)


def test_clock_step_keeps_no_record_active_while_a_node_is_down(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    complete_runs_with_steppable_clocks(cluster, retention_days=1)
    cluster.kill_node(2)
    cluster.wait_until_connected([0, 1])
    set_clock_offset(cluster, 0, 2 * DAY_S)
    time.sleep(1)  # The next tick notices the step.
    wait_until_idle(cluster, node_count=2)


def test_queued_run_with_full_holders_has_stall_cause(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    fine_body = f"""while (first_step_index == 6 && access("{tmp_path}/resumed", F_OK))
          usleep(10000);
        while (first_step_index == 8 && step_count == 4 && access("{tmp_path}/started", F_OK))
          usleep(10000);
        state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS, environment=model_environment)
    mount_small_disks(cluster, 2, 3, 4)
    predecessor_id = cluster.submit(make_job(**SLAB_JOB))
    run_id = cluster.submit(make_job(**SLAB_JOB | {"steps": 16}, continue_from=predecessor_id))
    filler_paths = [fill_disk(cluster, index) for index in (2, 3, 4)]

    def count_full_nodes():
        nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
        return sum(bool(node.get("disk_full")) for node in nodes)

    wait_until(lambda: count_full_nodes() == 3)
    # A solve that has begun on a full node would leave the predecessor's final state there.
    for index in (2, 3, 4):
        cluster.kill_node(index)
    cluster.start_nodes()
    (tmp_path / "resumed").touch()
    cluster.wait_for_state(predecessor_id, "complete")
    wait_until(
        lambda: (
            "node-2, node-3, node-4 are full" in cluster.get_status(run_id).get("stall_cause", "")
        )
    )
    for path in filler_paths:
        path.unlink()
    assert "stall_cause" not in cluster.wait_for_state(run_id, "running")
    (tmp_path / "started").touch()
    cluster.wait_for_state(run_id, "complete")
