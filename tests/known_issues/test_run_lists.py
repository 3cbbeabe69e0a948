"""Queries of the list of runs."""

import faults

from .support import HEARTBEAT_OPTIONS, assert_promise, complete_on_node, known_issue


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
