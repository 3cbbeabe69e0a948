"""Lists of runs while some nodes are down or cut off."""

import signal

from support import faults
from support.harness import wait_until, write_job
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    complete_on_node,
    kill_nodes,
    submit_to_node,
)


def assert_run_is_listed(cluster, node_index, run_id):
    client = cluster.make_client(node_index)
    process = client.run("list", "--retry-timeout", RECOVERY_TIMEOUT_S, exit_code=None)
    assert run_id in process.stdout, process.stderr


def test_list_is_available_without_largest_failure_domain(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, ["rack-a", "rack-b", "rack-c", "rack-c"])
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 3)
    cluster.wait_until_connected([0, 1])
    assert_run_is_listed(cluster, 0, run_id)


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
    assert response.status != 200 or run_id in str(response.body), response


def test_metrics_and_plan_need_only_a_majority_of_the_nodes(start_cluster, tmp_path):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, [*3 * ["rack-a"], "rack-b", "rack-c"])
    submit_to_node(cluster, 0, SLEEPING_JOB)
    kill_nodes(cluster, 3, 4)
    cluster.wait_until_connected([0, 1, 2])
    sample = 'parareal_cluster_runs{state="unavailable"} 1'
    wait_until(lambda: sample in str(cluster.send_request(0, "GET", "/metrics/cluster").body))
    cluster.make_client(0).run("plan", write_job(tmp_path / "job.toml"))
    for path in ("/v1/runs", "/v1/nodes/node-1/drain"):
        response = cluster.send_request(0, "GET", path)
        assert response.status == 503
        assert "node-3, node-4" in response.body["error"]["message"]
