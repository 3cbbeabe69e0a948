"""Lists of runs that are incomplete or unavailable."""

import signal

import faults
from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
    submit_to_node,
)


def assert_run_is_listed(cluster, node_index, run_id):
    client = cluster.make_client(node_index)
    process = client.run("list", "--retry-timeout", RECOVERY_TIMEOUT_S, exit_code=None)
    assert_promise(run_id in process.stdout, process.stderr)


@known_issue("promise-2")
def test_list_is_available_without_largest_failure_domain(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, ["rack-a", "rack-b", "rack-c", "rack-c"])
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 3)
    cluster.wait_until_connected([0, 1])
    assert_run_is_listed(cluster, 0, run_id)


@known_issue("promise-2")
def test_list_is_available_after_drained_nodes_stop(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, ["rack-a", "rack-b", *4 * ["rack-c"]])
    run_id = complete_on_node(cluster, 0)
    for index in (5, 4, 3):
        if cluster.run("cluster", "drain", f"node-{index}", exit_code=None).returncode == 2:
            break
        cluster.kill_node(index)
        cluster.wait_until_connected(range(index))
    assert_run_is_listed(cluster, 0, run_id)


@known_issue("promise-2", is_race=True)
def test_list_of_minority_omits_no_acknowledged_run(start_cluster):
    cluster = start_cluster(5)
    faults.install_link_proxies(cluster)
    complete_on_node(cluster, 0, request_id="earlier")
    for index in (3, 4):
        cluster.signal_node(index, signal.SIGSTOP)
    cluster.wait_until_connected([0, 1, 2])
    faults.isolate_nodes(cluster, 0, 1)
    for index in (3, 4):
        cluster.signal_node(index, signal.SIGCONT)
    run_id = submit_to_node(cluster, 3, SLEEPING_JOB)
    response = cluster.send_request(0, "GET", "/v1/runs")
    assert_promise(response.status != 200 or run_id in str(response.body), response)


@known_issue("hang-11")
def test_query_that_is_not_utf8_drops_no_message(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    for index in range(6):
        complete_on_node(cluster, 0, request_id=f"night-{index}")
    cluster.send_request(0, "GET", "/v1/runs?node=%ff")

    def has_dropped_message():
        return any("malformed message" in cluster.read_log(index) for index in range(3))

    assert_promise(
        not poll_until(has_dropped_message, RECOVERY_TIMEOUT_S), "a node logs a malformed message"
    )
