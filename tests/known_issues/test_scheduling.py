"""Runs that stall instead of failing."""

import pytest
from harness import poll_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    known_issue,
    submit_to_node,
)


@pytest.fixture
def cluster(start_cluster, model_directory, model_environment):
    compile_slab_plugin(model_directory, "abort();")
    return start_cluster(6, *HEARTBEAT_OPTIONS, environment=model_environment)


def assert_wide_runs_fail(cluster, large_node_indexes):
    """node-2 is down."""
    cluster.stop_nodes()
    for index in large_node_indexes:
        cluster.configure_node(index, solve_slots=2)
    cluster.start_nodes()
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
def test_crashing_wide_runs_fail_on_the_only_live_large_node(cluster):
    assert_wide_runs_fail(cluster, large_node_indexes=(1, 2))


@known_issue("hang-5", is_race=True)
def test_crashing_wide_runs_fail_while_a_large_node_is_down(cluster):
    assert_wide_runs_fail(cluster, large_node_indexes=(0, 1, 2))
