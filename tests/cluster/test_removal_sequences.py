"""Removals of several running nodes."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support import faults
from support.harness import parse_node_indexes, poll_until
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


def complete_run_in_two_domains(cluster):
    """Moves the last node to a second domain. Returns a run's ID and its other holder's index."""
    faults.assign_failure_domains(cluster, "a" * (len(cluster.nodes) - 1) + "b")
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    return run_id, min(parse_node_indexes(cluster.get_status(run_id)["record_holders"]))


def test_no_removal_leaves_a_record_with_one_holder(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id, holder_index = complete_run_in_two_domains(cluster)
    other_index = 1 - holder_index
    client = cluster.make_client(other_index)
    assert run_id in client.run("cluster", "remove", "node-2", exit_code=2).stderr
    for index in (2, holder_index):
        cluster.kill_node(index)
        cluster.wait_until_connected([other for other in range(3) if other != index])
        arguments = ["cluster", "remove", f"node-{index}", "--retry-timeout", 1]
        assert run_id in client.run(*arguments, exit_code=3).stderr
        assert get_member(cluster, index, other_index)["mode"] == "active"
        cluster.start_node(index)
        cluster.wait_until_connected()
    client.run("cluster", "remove", f"node-{holder_index}")
    cluster.kill_node(holder_index)  # It would exit by itself.
    status = cluster.wait_for_state(run_id, "complete", node_index=other_index)
    assert sorted(parse_node_indexes(status["record_holders"])) == [other_index, 2]
    assert status["degraded_slice_count"] == 0


class RatesWithPartitionAtRemoval(dict):
    """Link rates that isolate `node_index` before it sends the removal of `member_index`."""

    def __init__(self, cluster, node_index, member_index):
        super().__init__({(node_index, node_index): 0})  # LinkProxies does not read an empty dict.
        self.cluster = cluster
        self.node_index = node_index
        self.member_index = member_index
        self.has_partitioned = False

    def get(self, link, default=None):
        if (
            not self.has_partitioned
            and link[0] == self.node_index
            and get_member(self.cluster, self.member_index, self.node_index)["mode"] == "removed"
        ):
            faults.isolate_nodes(self.cluster, self.node_index)
            self.has_partitioned = True
        return super().get(link, default)


@pytest.mark.parametrize("domains", ["aaaaab", "aaaabb"])
def test_delayed_removal_loses_no_complete_run(start_cluster, domains):
    cluster = start_cluster(6, "--solve-slots", 1, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    faults.assign_failure_domains(cluster, domains)
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    holder_index, *_, last_index = sorted(
        parse_node_indexes(cluster.get_status(run_id)["record_holders"])
    )
    first_index, second_index, *_ = (index for index in range(4) if index != holder_index)
    rates = RatesWithPartitionAtRemoval(cluster, first_index, last_index)
    cluster.link_proxies.rates_bytes_s = rates
    arguments = ["cluster", "remove", "--retry-timeout"]
    cluster.make_client(first_index).run(*arguments, 2, f"node-{last_index}", exit_code=None)
    assert rates.has_partitioned == (domains == "aaaabb")
    cluster.make_client(second_index).run(*arguments, 5, f"node-{holder_index}", exit_code=None)
    faults.restore_links(cluster)

    def has_failed():
        return cluster.get_status(run_id, second_index).get("state") == "failed"

    assert not poll_until(has_failed, RECOVERY_TIMEOUT_S)
    assert cluster.make_client(second_index).read_json("verify", run_id)["verified"]
