"""Drains and removals that one node acknowledges alone, or that never end."""

import resource

import faults
from harness import poll_until
from model_builders import SLAB_JOB

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    assert_run_completes,
    compile_waiting_plugin,
    complete_on_node,
    get_member,
    kill_nodes,
    known_issue,
    submit_to_node,
)


def set_mode(cluster, node_index, member_index, mode, **request_options):
    path = f"/v1/nodes/node-{member_index}/mode"
    return cluster.send_request(node_index, "PUT", path, {"mode": mode}, **request_options)


@known_issue("loss-16")
def test_acknowledged_removal_survives_loss_of_one_disk(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    kill_nodes(cluster, 0, 1, 2, 3)
    if set_mode(cluster, 4, 3, "removed").status == 200:
        cluster.kill_node(4)
        faults.wipe_disk(cluster, 4)
        for index in range(5):
            cluster.start_node(index)
        is_removed = poll_until(
            lambda: get_member(cluster, 3)["mode"] == "removed", RECOVERY_TIMEOUT_S
        )
        assert_promise(is_removed, get_member(cluster, 3)["mode"])


@known_issue("loss-16")
def test_earlier_resume_with_fast_clock_does_not_undo_drain(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    cluster.kill_node(4)
    cluster.start_node(4, faults.make_clock_environment(cluster, offset_s=3600))
    cluster.wait_until_connected()
    faults.isolate_nodes(cluster, 4)
    set_mode(cluster, 4, 2, "active")
    cluster.make_client(0).run("cluster", "drain", "node-2")
    faults.restore_links(cluster)
    cluster.wait_until_connected()
    is_undone = poll_until(lambda: get_member(cluster, 2)["mode"] != "draining", RECOVERY_TIMEOUT_S)
    assert_promise(not is_undone, "the drained node is active")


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
    cluster.make_client(0).run(
        "cluster", "remove", "node-1", "node-2", "--retry-timeout", 5, exit_code=None
    )

    def is_cancelled():
        return (
            cluster.send_request(0, "POST", f"/v1/runs/{run_id}/cancel").body.get("state")
            == "cancelled"
        )

    assert_promise(
        not poll_until(is_cancelled, RECOVERY_TIMEOUT_S), "the complete run is cancelled"
    )


@known_issue("hang-14")
def test_survivor_of_removal_serves_runs_after_restart(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 2)
    kill_nodes(cluster, 0, 1)
    cluster.wait_until_connected([2])
    cluster.make_client(2).run("cluster", "remove", "node-0", "node-1")
    cluster.wait_for_state(run_id, "complete", node_index=2)
    cluster.stop_nodes()
    cluster.start_node(2)
    assert_run_completes(cluster, run_id, node_index=2)


@known_issue("hang-14")
def test_restarted_survivor_accepts_removal(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    cluster.stop_nodes()
    cluster.start_node(2)
    arguments = ["cluster", "remove", "node-0", "node-1", "--retry-timeout", RECOVERY_TIMEOUT_S]
    process = cluster.make_client(2).run(*arguments, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-10")
def test_node_with_failed_disk_answers_mode_change(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    resource.prlimit(cluster.nodes[1]["pid"], resource.RLIMIT_FSIZE, (0, 0))
    response = set_mode(cluster, 1, 1, "draining", timeout_s=RECOVERY_TIMEOUT_S)
    cluster.kill_node(1)
    assert_promise(response.status != 0, response)
