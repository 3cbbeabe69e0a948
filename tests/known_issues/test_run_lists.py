"""Queries of the list of runs."""

from support import faults
from support.harness import poll_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    known_issue,
)


@known_issue("promise-2")
def test_list_is_available_while_every_run_is(start_cluster):
    cluster = start_cluster(7, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, [*5 * ["rack-a"], "rack-b", "rack-c"])
    run_id = complete_on_node(cluster, 0)
    cluster.run("cluster", "drain", "node-4")
    for index in (4, 6):
        cluster.kill_node(index)
    cluster.wait_until_connected([0, 1, 2, 3, 5])
    cluster.wait_for_state(run_id, "complete")
    response = cluster.send_request(0, "GET", "/v1/runs")
    assert_promise(response.status == 200, str(response))


@known_issue("promise-2")
def test_rolling_restart_while_a_node_is_down_blocks_no_list(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, ["rack-a", "rack-a", "rack-b", "rack-b", "rack-c"])
    run_id = complete_on_node(cluster, 0)
    cluster.run("cluster", "drain", "node-1")
    cluster.kill_node(1)
    live_indexes = [0, 2, 3, 4]
    for index in live_indexes:
        cluster.kill_node(index)
        cluster.start_node(index)
        cluster.wait_until_connected(live_indexes)
        cluster.wait_for_state(run_id, "complete", node_index=index)

    def is_list_available():
        return cluster.send_request(0, "GET", "/v1/runs").status == 200

    assert_promise(poll_until(is_list_available, RECOVERY_TIMEOUT_S), "the list is unavailable")
