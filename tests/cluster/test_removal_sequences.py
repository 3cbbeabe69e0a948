"""Removals of several running nodes."""

from concurrent.futures import ThreadPoolExecutor

from support import faults
from support.harness import parse_node_indexes, poll_until, wait_until
from support.node_losses import remove_second_domain
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    complete_on_node,
    get_member,
    kill_nodes,
    submit_to_node,
)


def remove_during_outage(cluster, absent_indexes, removed_indexes, retry_timeout_s=3):
    """Kills `absent_indexes`, requests the removal, and returns the ID of a complete run."""
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, *absent_indexes)
    cluster.wait_until_connected([i for i in range(len(cluster.nodes)) if i not in absent_indexes])
    complete_on_node(cluster, 0, request_id="outage")
    names = [f"node-{index}" for index in removed_indexes]
    cluster.make_client(0).run(
        "cluster", "remove", *names, "--retry-timeout", retry_timeout_s, exit_code=None
    )
    for index in removed_indexes:
        if get_member(cluster, index)["mode"] == "removed":
            cluster.kill_node(index)  # It would exit by itself.
    return run_id


def test_removal_of_two_running_nodes_keeps_runs_available(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    run_ids = [complete_on_node(cluster, 0, request_id=f"run-{index}") for index in range(8)]
    remove_during_outage(cluster, [5], [1, 2], retry_timeout_s=30)
    assert [get_member(cluster, index)["mode"] for index in (1, 2)] == ["removed"] * 2
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")


def test_removal_with_uneven_domains_keeps_runs_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, "aaabc")
    run_id = remove_during_outage(cluster, [4], [3], retry_timeout_s=1)
    assert get_member(cluster, 3)["mode"] == "active"
    cluster.wait_for_state(run_id, "complete")
    cluster.start_node(4)
    cluster.make_client(0).run("cluster", "remove", "node-3")
    cluster.wait_for_state(run_id, "complete")


def test_removal_keeps_submissions_available(start_cluster):
    cluster = start_cluster(7, *HEARTBEAT_OPTIONS)
    remove_during_outage(cluster, [5, 6], [1], retry_timeout_s=1)
    assert get_member(cluster, 1)["mode"] == "active"
    complete_on_node(cluster, 0, request_id="after-refusal")
    cluster.make_client(0).run("cluster", "remove", "node-1", "node-5", "node-6")
    complete_on_node(cluster, 0, request_id="after-removal")


def start_active_runs(start_cluster):
    """Returns a cluster of five nodes and the IDs of its runs."""
    cluster = start_cluster(5, "--solve-slots", 1)  # Longer heartbeat intervals favour the race.
    return cluster, [submit_to_node(cluster, 0, SLEEPING_JOB, f"run-{index}") for index in range(8)]


def find_failed_run(cluster, run_ids):
    """Returns the status of a run that fails within RECOVERY_TIMEOUT_S, if any."""

    def find_failed_status():
        statuses = map(cluster.get_status, run_ids)
        return next((status for status in statuses if status.get("state") == "failed"), None)

    return poll_until(find_failed_status, RECOVERY_TIMEOUT_S)


def find_run_failed_by_removals(start_cluster, *name_lists):
    """Runs one command for each list, and returns the status of a failed run, if any."""
    cluster, run_ids = start_active_runs(start_cluster)
    for names in name_lists:
        cluster.make_client(0).run("cluster", "remove", *names)
    return find_failed_run(cluster, run_ids)


def test_removal_of_most_running_nodes_fails_no_active_run(start_cluster):
    assert not find_run_failed_by_removals(start_cluster, ["node-1", "node-2", "node-3"])


def test_separate_removals_of_most_running_nodes_fail_no_active_run(start_cluster):
    assert not find_run_failed_by_removals(start_cluster, ["node-1"], ["node-2"], ["node-3"])


def test_concurrent_removals_on_two_nodes_fail_no_active_run(start_cluster):
    cluster, run_ids = start_active_runs(start_cluster)

    def request_removal(node_index, member_index):
        path = f"/v1/nodes/node-{member_index}/mode"
        return cluster.send_request(node_index, "PUT", path, {"mode": "removed"})

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(request_removal, [0, 0, 4], [1, 2, 3]))
    assert not find_failed_run(cluster, run_ids)


def test_only_record_holder_is_not_removed(start_cluster):
    cluster, run_id, holder_index = remove_second_domain(start_cluster)
    name, other_index = f"node-{holder_index}", 1 - holder_index
    client = cluster.make_client(other_index)
    assert (
        f"only record of run {run_id}" in client.run("cluster", "remove", name, exit_code=2).stderr
    )
    assert get_member(cluster, holder_index)["mode"] == "active"
    assert cluster.get_status(run_id, other_index)["state"] == "complete"


def test_only_record_holder_is_removed_by_http_only_as_a_lost_node(start_cluster):
    cluster, run_id, holder_index = remove_second_domain(start_cluster)
    other_index = 1 - holder_index

    def request_removal(**keys):
        path = f"/v1/nodes/node-{holder_index}/mode"
        return cluster.send_request(other_index, "PUT", path, {"mode": "removed"} | keys).status

    assert request_removal() == 409
    assert request_removal(permanently_lost=True) == 503
    assert cluster.get_status(run_id, other_index)["state"] == "complete"
    cluster.kill_node(holder_index)
    cluster.wait_until_connected([other_index])
    assert request_removal() == 503
    assert request_removal(permanently_lost=True) == 200


def test_only_record_holder_is_removed_after_a_drain(start_cluster):
    cluster, run_id, holder_index = remove_second_domain(start_cluster)
    name, other_index = f"node-{holder_index}", 1 - holder_index
    client = cluster.make_client(other_index)
    client.run("cluster", "drain", name, "--no-wait")
    wait_until(lambda: client.run("cluster", "remove", name, exit_code=None).returncode == 0)
    cluster.kill_node(holder_index)  # It would exit by itself.
    cluster.wait_for_state(run_id, "complete", node_index=other_index)


def test_single_domain_removes_no_running_node_without_a_list(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, "aaaaab")
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    cluster.make_client(0).run("cluster", "remove", "node-5")
    cluster.kill_node(5)  # It would exit by itself.
    wait_until(lambda: len(cluster.get_status(run_id).get("record_holders", ())) == 1)
    (holder_index,) = parse_node_indexes(cluster.get_status(run_id)["record_holders"])
    absent_index, other_index, *_ = (index for index in range(5) if index != holder_index)
    cluster.kill_node(absent_index)
    wait_until(lambda: cluster.send_request(other_index, "GET", "/v1/runs").status == 503)
    arguments = ["cluster", "remove", f"node-{holder_index}", "--retry-timeout", 1]
    assert "only record" in cluster.make_client(other_index).run(*arguments, exit_code=2).stderr
    assert cluster.get_status(run_id, other_index)["state"] == "complete"
