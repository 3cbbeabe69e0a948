"""Drains and removals during partitions, and after the loss of most nodes."""

import re
import resource
import signal
from collections.abc import Callable

import pytest
from support import faults
from support.harness import Cluster, poll_until, wait_until
from support.model_builders import compile_library
from support.outdated_roster import grow_without_first_node
from support.run_records import wait_until_idle
from support.scenarios import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_OPTIONS,
    TINY_JOB,
    complete_on_node,
    get_member,
    kill_nodes,
    submit_to_node,
)


def set_mode(cluster, node_index, member_index, mode, **keys):
    path = f"/v1/nodes/node-{member_index}/mode"
    return cluster.send_request(node_index, "PUT", path, {"mode": mode} | keys)


def test_removal_is_acknowledged_only_once_a_majority_has_stored_it(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    kill_nodes(cluster, 0, 1, 2, 3)
    assert set_mode(cluster, 4, 3, "removed").status == 503
    assert get_member(cluster, 3, observer_index=4)["mode"] == "active"
    for index in range(3):
        cluster.start_node(index)
    cluster.make_client(4).run("cluster", "remove", "node-3")
    kill_nodes(cluster, 4, 0, 1, 2)
    faults.wipe_disk(cluster, 4)
    cluster.start_nodes()
    wait_until(lambda: get_member(cluster, 3)["mode"] == "removed")


def test_several_nodes_are_drained_and_resumed_together(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    names = ["node-3", "node-4"]
    assert "node-9" in cluster.run("cluster", "drain", *names, "node-9", exit_code=2).stderr
    assert get_member(cluster, 3)["mode"] == "active"
    assert cluster.read_json_lines("cluster", "drain", *names) == [
        {"name": name, "mode": "draining", "drained": True} for name in names
    ]
    kill_nodes(cluster, 3, 4)
    for event in cluster.get_accepted_events(run_id):
        assert len(set(faults.find_copies(cluster, event["sha256"])) - {3, 4}) >= 2
    cluster.run("cluster", "resume", *names)
    wait_until(lambda: all(get_member(cluster, index)["mode"] == "active" for index in (3, 4)))


def test_invalid_additional_name_changes_no_mode(start_cluster):
    cluster = start_cluster(2)
    for names, status in [("node-0", 400), ([0], 400), (["node-9"], 404)]:
        assert set_mode(cluster, 0, 1, "removed", additional_node_names=names).status == status
    assert get_member(cluster, 1)["mode"] == "active"


def test_earlier_resume_with_fast_clock_does_not_undo_drain(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    cluster.kill_node(4)
    cluster.start_node(4, faults.make_clock_environment(cluster, offset_s=3600))
    cluster.wait_until_connected()
    faults.isolate_nodes(cluster, 4)
    assert set_mode(cluster, 4, 2, "active").status == 503
    cluster.make_client(0).run("cluster", "drain", "node-2")
    faults.restore_links(cluster)
    cluster.wait_until_connected()
    wait_until(lambda: get_member(cluster, 2, observer_index=4)["mode"] == "draining")
    assert get_member(cluster, 2)["mode"] == "draining"


def test_minority_cannot_remove_nodes_that_the_client_reaches(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    arguments = ["cluster", "remove", "node-1", "node-2", "--retry-timeout", 2]
    assert "expected a majority" in cluster.make_client(0).run(*arguments, exit_code=3).stderr
    faults.restore_links(cluster)
    cluster.wait_until_connected()


def assert_removal_needs_recovery(cluster, node_index, *member_indexes):
    names = [f"node-{index}" for index in member_indexes]
    arguments = ["cluster", "remove", *names, "--retry-timeout", 1]
    error = cluster.make_client(node_index).run(*arguments, exit_code=3).stderr
    assert "`parareal cluster recover`" in error
    for index in member_indexes:
        assert get_member(cluster, index, node_index)["mode"] == "active"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_survivor_of_a_lost_majority_needs_a_recovery(start_cluster, is_restarted):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 2)
    wait_until_idle(cluster)
    kill_nodes(cluster, 0, 1)
    if is_restarted:
        cluster.kill_node(2)
        cluster.start_node(2)
        assert get_member(cluster, 0, observer_index=2)["mode"] == "active"
        assert cluster.send_request(2, "GET", "/v1/health").status == 503
    assert_removal_needs_recovery(cluster, 2, 0, 1)
    cluster.kill_node(2)
    cluster.recover("--without", "node-0,node-1")
    for _ in range(2):
        cluster.start_node(2)
        cluster.wait_until_connected([2])
        cluster.wait_for_state(run_id, "complete", node_index=2)
        cluster.stop_nodes()


def test_removal_during_partition_gives_no_second_outcome(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    run_id = submit_to_node(cluster, 0, TINY_JOB | {"cost": {"mode": "sleep", "step_cost_us": 5e4}})
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    cluster.wait_for_state(run_id, "complete", node_index=1)
    for index in (1, 2):
        cluster.signal_node(index, signal.SIGSTOP)  # The client does not reach them either.
    assert_removal_needs_recovery(cluster, 0, 1, 2)
    assert cluster.send_request(0, "POST", f"/v1/runs/{run_id}/cancel").status == 503
    for index in (1, 2):
        cluster.signal_node(index, signal.SIGCONT)
    faults.restore_links(cluster)
    cluster.wait_until_connected()
    cluster.wait_for_state(run_id, "complete")


def test_client_that_knows_only_a_node_with_outdated_roster_removes_no_node(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    grow_without_first_node(cluster)
    kill_nodes(cluster, 1, 2)
    assert_removal_needs_recovery(cluster, 0, 1, 2)


def test_old_disk_of_sole_survivor_waits_for_later_members(start_cluster):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    cluster.make_client(1).run("cluster", "remove", "node-0")
    cluster.stop_nodes()
    snapshot_directory = faults.snapshot_disk(cluster, 1)
    cluster.start_nodes("--nodes", 4, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 1)
    cluster.stop_nodes()
    faults.restore_disk(cluster, 1, snapshot_directory)
    cluster.start_node(1)
    wait_until(lambda: "waiting for 2 former members" in cluster.read_log(1))
    assert not poll_until(
        lambda: cluster.send_request(1, "GET", f"/v1/runs/{run_id}").status != 503,
        4 * HEARTBEAT_INTERVAL_S,
    )


@pytest.mark.parametrize("is_killed", [False, True])
def test_sole_survivor_lists_later_members_although_transfer_thread_starves(
    start_cluster, tmp_path, is_killed
):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    cluster.make_client(1).run("cluster", "remove", "node-0")
    cluster.stop_nodes()
    snapshot_directory = faults.snapshot_disk(cluster, 1)
    # The transfer thread calls nice() before it runs its first handler.
    source = """#include <sys/syscall.h>
        #include <unistd.h>
        int nice(int increment) {
          if (syscall(SYS_gettid) != getpid()) sleep(3);
          return increment;
        }"""
    compile_library(tmp_path / "slow_nice.so", source)
    cluster.start_node(1, {"LD_PRELOAD": tmp_path / "slow_nice.so"})
    cluster.start_nodes("--nodes", 4, *HEARTBEAT_OPTIONS)
    if is_killed:
        cluster.kill_node(1)
    cluster.stop_nodes()
    faults.restore_disk(cluster, 1, snapshot_directory)
    log_size = len(cluster.read_log(1))
    cluster.start_node(1)
    pattern = "former members|joined the cluster"
    match = wait_until(lambda: re.search(pattern, cluster.read_log(1)[log_size:]))
    assert match[0] == "former members"
    assert cluster.send_request(1, "GET", "/v1/runs").status == 503


def test_crash_loses_no_stored_member_from_member_file(start_cluster, tmp_path):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    # Threads of low priority call nice() first, and so never run.
    source = """#include <sys/syscall.h>
        #include <unistd.h>
        int nice(int increment) {
          while (syscall(SYS_gettid) != getpid()) pause();
          return increment;
        }"""
    compile_library(tmp_path / "blocking_nice.so", source)
    cluster.kill_node(0)
    cluster.start_node(0, {"LD_PRELOAD": tmp_path / "blocking_nice.so"})
    try:
        cluster.start_nodes("--nodes", 3, *HEARTBEAT_OPTIONS)
        address = get_member(cluster, 2, observer_index=2)["address"]
        cluster.kill_node(2)
        # The majority for this change includes node 0, which has then fsynced node 2's entry.
        wait_until(lambda: set_mode(cluster, 0, 2, "draining").status == 200)
    finally:
        cluster.kill_node(0)
    assert address in (cluster.directory / "node-0/node.toml.members").read_text().split()


def test_node_with_failed_disk_answers_mode_change(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    resource.prlimit(cluster.nodes[1]["pid"], resource.RLIMIT_FSIZE, (0, 0))
    response = set_mode(cluster, 1, 1, "draining")
    cluster.kill_node(1)
    assert response.status in (200, 503), response


@pytest.mark.parametrize("is_partition_detected", [False, True])
def test_largest_domain_cannot_remove_the_other_domains(start_cluster, is_partition_detected):
    cluster = start_cluster(5)
    faults.install_link_proxies(cluster)
    faults.assign_failure_domains(cluster, [*3 * ["rack-a"], "rack-b", "rack-c"])
    complete_on_node(cluster, 0)
    faults.isolate_nodes(cluster, 3, 4)
    if is_partition_detected:
        cluster.wait_until_connected([0, 1, 2])
    arguments = ["cluster", "remove", "node-3", "node-4", "--retry-timeout", 2]
    cluster.make_client(0).run(*arguments, exit_code=3)
    assert get_member(cluster, 3)["mode"] == "active"


def test_node_with_outdated_roster_acknowledges_no_removal(start_cluster):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    grow_without_first_node(cluster)
    # Node 3 then has no majority, so only node 0 could acknowledge the removal.
    kill_nodes(cluster, 1, 2, 4, 5)
    cluster.make_client(0, 3).run(
        "cluster", "remove", "node-1", "node-2", "--retry-timeout", 5, exit_code=3
    )
    assert get_member(cluster, 1)["mode"] == "active"


def test_half_of_the_nodes_remove_no_node_over_http(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    faults.isolate_nodes(cluster, 0, 1)
    cluster.wait_until_connected([0, 1])
    for names in ([], ["node-3"]):
        response = set_mode(cluster, 0, 2, "removed", additional_node_names=names)
        assert response.status == 503
        assert "`parareal cluster recover`" in response.body["error"]["message"]
    assert set_mode(cluster, 0, 2, "removed", permanently_lost=True).status == 400
    assert get_member(cluster, 2)["mode"] == "active"


@pytest.mark.parametrize("node_count", [3, 4, 5, 6])
def test_refused_removal_of_a_running_node_has_no_effect(start_cluster, node_count):
    """The nodes that run are a majority of the holders, but would be none without node 1."""
    cluster = start_cluster(node_count, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    absent_indexes = range(node_count // 2 + 1, node_count)
    kill_nodes(cluster, *absent_indexes)
    arguments = ["cluster", "remove", "node-1"]
    error = cluster.make_client(0, 1).run(*arguments, "--retry-timeout", 1, exit_code=3).stderr
    assert get_member(cluster, 1)["mode"] == "active"
    assert "no mode was changed" in error
    assert "may be draining or removed" not in error
    cluster.wait_for_state(run_id, "complete")
    cluster.start_node(absent_indexes[0])
    cluster.make_client(0).run(*arguments)


def test_failed_removal_says_whether_it_had_an_effect(start_cluster):
    cluster = start_cluster(3)
    complete_on_node(cluster, 0)
    wait_until_idle(cluster)
    # Node 1 answers until it has something to store, which is normally the drain of node 2.
    resource.prlimit(cluster.nodes[1]["pid"], resource.RLIMIT_FSIZE, (0, 0))
    arguments = ["cluster", "remove", "node-2", "--retry-timeout", 1]
    error = cluster.make_client(0).run(*arguments, exit_code=3).stderr
    cluster.kill_node(1)
    expected_mode = "draining" if "may be draining or removed" in error else "active"
    assert get_member(cluster, 2)["mode"] == expected_mode


def test_quorum_removes_a_dead_node_over_http(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0)
    cluster.kill_node(2)
    wait_until(lambda: set_mode(cluster, 0, 2, "removed").status == 200)
