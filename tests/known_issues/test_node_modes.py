"""The removal of nodes that are only cut off, or that still hold records."""

import signal

from support import faults
from support.harness import poll_until
from support.model_builders import SLAB_JOB
from support.node_losses import remove_second_domain
from support.outdated_roster import grow_without_first_node
from support.scenarios import (
    FINAL_STATES,
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    compile_waiting_plugin,
    kill_nodes,
    known_issue,
    run_disabled_simulator_test,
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


@known_issue("loss-30")
def test_removal_of_the_stopped_only_record_holder_loses_no_run(start_cluster):
    cluster, run_id, holder_index = remove_second_domain(start_cluster)
    other_index = 1 - holder_index
    cluster.kill_node(holder_index)
    cluster.wait_until_connected([other_index])
    arguments = ["cluster", "remove", f"node-{holder_index}", "--retry-timeout", 3]
    if cluster.make_client(other_index).run(*arguments, exit_code=None).returncode != 0:
        cluster.start_node(holder_index)
    status = cluster.wait_for_state(run_id, *FINAL_STATES, node_index=other_index)
    assert_promise(status["state"] == "complete", status)


@known_issue("loss-36")
def test_drain_of_stopped_node_keeps_inputs_in_two_failure_domains():
    run_disabled_simulator_test(
        "NearlyFullDomainTest.DISABLED_DrainOfAStoppedHolderAwaitsASecondDomain",
        "the drain ended with the input in one failure domain",
    )
