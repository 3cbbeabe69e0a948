"""Runs that stay unavailable after several faults."""

from support import faults
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    assert_run_completes,
    complete_on_node,
    kill_nodes,
    known_issue,
)


@known_issue("hang-15")
def test_restart_of_second_node_during_outage_keeps_runs_available(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 1)
    cluster.start_node(1)
    cluster.wait_until_connected([0, 1])
    assert_run_completes(cluster, run_id)


@known_issue("hang-15")
def test_restart_of_four_of_five_nodes_keeps_runs_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    faults.assign_failure_domains(cluster, ["a", "a", "b", "c", "d"])
    assert len(cluster.wait_for_state(run_id, "complete")["record_holders"]) == 5
    kill_nodes(cluster, *range(5))
    for index in range(4):
        cluster.start_node(index)
    cluster.wait_until_connected(range(4))
    assert_run_completes(cluster, run_id)
