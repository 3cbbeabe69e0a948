"""The removal of nodes that are only cut off, or that still hold records."""

import signal

import faults
from harness import poll_until
from model_builders import SLAB_JOB
from outdated_roster import grow_without_first_node

from .support import (
    FINAL_STATES,
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    assert_run_completes,
    compile_waiting_plugin,
    complete_on_node,
    get_member,
    kill_nodes,
    known_issue,
    submit_to_node,
)


@known_issue("loss-16")
def test_removal_during_partition_gives_no_second_outcome(
    start_cluster, model_directory, model_environment, tmp_path
):
    resume_path = tmp_path / "resumed"
    compile_waiting_plugin(model_directory, resume_path)
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    faults.install_link_proxies(cluster)
    run_id = submit_to_node(cluster, 0, SLAB_JOB)
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    resume_path.touch()
    cluster.wait_for_state(run_id, "complete", node_index=1)
    for index in (1, 2):
        cluster.signal_node(index, signal.SIGSTOP)  # The client does not reach them either.
    cluster.make_client(0).run(
        "cluster", "remove", "node-1", "node-2", "--retry-timeout", 5, exit_code=None
    )

    def has_other_outcome():
        state = cluster.send_request(0, "POST", f"/v1/runs/{run_id}/cancel").body.get("state")
        return state in FINAL_STATES and state != "complete"

    assert_promise(
        not poll_until(has_other_outcome, RECOVERY_TIMEOUT_S),
        "the complete run has another outcome",
    )


@known_issue("loss-16")
def test_client_that_knows_only_a_node_with_outdated_roster_removes_no_node(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    grow_without_first_node(cluster)
    kill_nodes(cluster, 1, 2)
    process = cluster.make_client(0).run(
        "cluster", "remove", "node-1", "node-2", "--retry-timeout", 5, exit_code=None
    )
    assert_promise(process.returncode != 0, "1 of 4 remaining nodes acknowledged the removal")


@known_issue("loss-16")
def test_permanently_lost_removes_no_majority_that_is_only_cut_off(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    body = {"mode": "removed", "additional_node_names": ["node-2"], "permanently_lost": True}
    response = cluster.send_request(0, "PUT", "/v1/nodes/node-1/mode", body)
    assert_promise(response.status != 200, "node-0 has removed two running nodes")


def remove_during_outage(cluster, absent_indexes, removed_indexes):
    """Kills `absent_indexes`, requests the removal, and returns the ID of a complete run."""
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, *absent_indexes)
    cluster.wait_until_connected([i for i in range(len(cluster.nodes)) if i not in absent_indexes])
    complete_on_node(cluster, 0, request_id="outage")
    names = [f"node-{index}" for index in removed_indexes]
    cluster.make_client(0).run("cluster", "remove", *names, "--retry-timeout", 3, exit_code=None)
    for index in removed_indexes:
        if get_member(cluster, index)["mode"] == "removed":
            cluster.kill_node(index)  # It would exit by itself.
    return run_id


@known_issue("hang-38")
def test_removal_with_uneven_domains_keeps_runs_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, "aaabc")
    assert_run_completes(cluster, remove_during_outage(cluster, [4], [3]))


# The holders may replace the first node before the second one is removed.
@known_issue("hang-38", is_race=True)
def test_removal_of_two_running_nodes_keeps_runs_available(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    run_ids = [complete_on_node(cluster, 0, request_id=f"run-{index}") for index in range(8)]
    remove_during_outage(cluster, [5], [1, 2])
    for run_id in run_ids:
        assert_run_completes(cluster, run_id)


@known_issue("hang-38")
def test_removal_keeps_submissions_available(start_cluster):
    cluster = start_cluster(7, *HEARTBEAT_OPTIONS)
    remove_during_outage(cluster, [5, 6], [1])
    is_accepted = poll_until(lambda: cluster.post_job(TINY_JOB).status == 200, RECOVERY_TIMEOUT_S)
    assert_promise(is_accepted, "no submission succeeds after the removal")


# The holders may replace one node before the next is removed.
@known_issue("hang-39", is_race=True)
def test_removal_of_most_running_nodes_fails_no_active_run(start_cluster):
    cluster = start_cluster(5, "--solve-slots", 1)  # Longer heartbeat intervals favour the race.
    run_ids = [submit_to_node(cluster, 0, SLEEPING_JOB, f"run-{index}") for index in range(8)]
    arguments = ["cluster", "remove", "node-1", "node-2", "node-3", "--retry-timeout", 3]
    cluster.make_client(0).run(*arguments, exit_code=None)

    def find_failed_status():
        statuses = map(cluster.get_status, run_ids)
        return next((status for status in statuses if status.get("state") == "failed"), None)

    failed_status = poll_until(find_failed_status, RECOVERY_TIMEOUT_S)
    assert_promise(not failed_status, failed_status)
