"""Runs that wait for a slot, or stall instead of failing."""

import resource
import time

import pytest
from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    assert_run_completes,
    known_issue,
    run_disabled_simulator_test,
    submit_to_node,
)


@pytest.fixture
def crashing_cluster(start_cluster, model_directory, model_environment):
    compile_slab_plugin(model_directory, "abort();")
    return start_cluster(6, *HEARTBEAT_OPTIONS, environment=model_environment)


def assert_wide_runs_fail(cluster, large_node_indexes, is_drained=False):
    """node-2 is down, or drained if `is_drained`."""
    cluster.stop_nodes()
    for index in large_node_indexes:
        cluster.configure_node(index, solve_slots=2)
    cluster.start_nodes()
    if is_drained:
        cluster.run("cluster", "drain", "node-2")
    else:
        cluster.kill_node(2)
        cluster.wait_until_connected([0, 1, 3, 4, 5])
    job = SLAB_JOB | {"slots_per_solve": 2}
    run_ids = [submit_to_node(cluster, 0, job, f"run-{index}") for index in range(3)]
    have_failed = poll_until(
        lambda: all(cluster.get_status(run_id).get("state") == "failed" for run_id in run_ids),
        2 * RECOVERY_TIMEOUT_S,
    )
    assert_promise(have_failed, "a crashing run is still running")


@known_issue("hang-5")
def test_crashing_wide_runs_fail_on_the_only_live_large_node(crashing_cluster):
    assert_wide_runs_fail(crashing_cluster, large_node_indexes=(1, 2))


@known_issue("hang-5", is_race=True)
def test_crashing_wide_runs_fail_while_a_large_node_is_down(crashing_cluster):
    assert_wide_runs_fail(crashing_cluster, large_node_indexes=(0, 1, 2))


@known_issue("hang-5", is_race=True)
def test_crashing_wide_runs_fail_while_a_large_node_is_drained(crashing_cluster):
    assert_wide_runs_fail(crashing_cluster, large_node_indexes=(1, 2), is_drained=True)


@known_issue("hang-5")
def test_crashing_run_fails_while_a_node_lacks_space_for_its_input(
    start_cluster, model_directory, model_environment
):
    create_body = 'config->get_input(config, "forcing");'
    compile_slab_plugin(model_directory, "if (first_step_index > 0) abort();", create_body)
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    model = SLAB_JOB["model"] | {"inputs": {"forcing": cluster.upload_array([1] * 1_000_000, 0)}}
    resource.prlimit(cluster.nodes[2]["pid"], resource.RLIMIT_FSIZE, (6_000_000,) * 2)
    run_id = submit_to_node(cluster, 0, SLAB_JOB | {"model": model})
    has_failed = poll_until(
        lambda: cluster.get_status(run_id).get("state") == "failed", RECOVERY_TIMEOUT_S
    )
    assert_promise(has_failed, "the crashing run is still running")


@known_issue("hang-17")
@pytest.mark.parametrize(
    "test_name",
    [
        "CoarseSolveOfAGang",
        "WholeRunOnASingleSlot",
        "PartThatWasAlreadyAbandoned",
        "SolvesWithoutTiles",
        "MoreNewRunsThanSlots",
    ],
)
def test_tiny_run_does_not_wait_for_long_runs(test_name):
    run_disabled_simulator_test(
        f"Split/TinyRunDelayTest.DISABLED_{test_name}/0", "the tiny run has waited"
    )


@known_issue("hang-17")
def test_tiny_run_does_not_wait_for_a_slice_that_samples_output(start_cluster):
    """That slice has no parts, and takes 60 s."""
    cluster = start_cluster(3)
    job = {
        "steps": 200,
        "slices": 1,
        "model": {"grid": [24, 24, 4]},
        "output": {"means": "month"},
        "cost": {"mode": "sleep", "step_cost_us": 900000},
    }
    gang_run_id = submit_to_node(cluster, 0, job, "gang")
    wait_until(lambda: cluster.get_status(gang_run_id).get("gang_size") == 3)
    time.sleep(5)  # A task that has just started is restarted at once.
    assert_run_completes(cluster, submit_to_node(cluster, 0, TINY_JOB))


@known_issue("hang-34")
def test_first_task_leaves_a_very_slow_node() -> None:
    run_disabled_simulator_test(
        "GangSlotsTest.DISABLED_FirstTaskMovesFromAVerySlowNodeToAnIdleOne",
        "the slow node has kept the task",
    )


@known_issue("hang-1117")
def test_many_crashing_urgent_runs_leave_the_slot_to_a_started_run() -> None:
    run_disabled_simulator_test(
        "QueueTest.DISABLED_ManyCrashingUrgentRunsLeaveMostAttemptsToAStartedRun",
        "the crashing runs have kept the slot",
    )
