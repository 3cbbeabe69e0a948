"""A request that a paused node executes late does not undo a later one."""

import signal

import pytest
from support.harness import poll_until, wait_until
from support.scenarios import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    get_member,
    has_exited,
    start_command,
    submit_to_node,
)

OBSERVATION_TIME_S = 8 * HEARTBEAT_INTERVAL_S


def abandon_command(cluster, *arguments):
    """Pauses node 0, and leaves a request of the command in its socket."""
    cluster.signal_node(0, signal.SIGSTOP)
    with start_command(cluster.make_client(0), *arguments) as process:
        assert not has_exited(process, OBSERVATION_TIME_S)


def continue_first_node(cluster):
    cluster.signal_node(0, signal.SIGCONT)
    cluster.wait_until_connected()


@pytest.mark.parametrize(
    ("earlier_command", "later_command", "expected_mode"),
    [("resume", "drain", "draining"), ("drain", "resume", "active")],
)
def test_abandoned_mode_change_has_no_effect(
    start_cluster, earlier_command, later_command, expected_mode
):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    abandon_command(cluster, "cluster", earlier_command, "node-4")
    cluster.make_client(1).run("cluster", later_command, "node-4")
    continue_first_node(cluster)
    assert not poll_until(
        lambda: get_member(cluster, 4, 1)["mode"] != expected_mode, OBSERVATION_TIME_S
    )


def test_abandoned_cancel_does_not_cancel_a_later_submission(start_cluster):
    # The ID depends only on the request ID.
    run_id = submit_to_node(start_cluster(2, *HEARTBEAT_OPTIONS), 0, SLEEPING_JOB)
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    abandon_command(cluster, "cancel", run_id)
    assert submit_to_node(cluster, 1, SLEEPING_JOB) == run_id
    continue_first_node(cluster)
    assert not poll_until(
        lambda: cluster.get_status(run_id, 1).get("state") == "cancelled", OBSERVATION_TIME_S
    )


def test_request_with_an_outdated_mode_version_is_refused(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)

    def set_mode(mode, versions):
        body = {"mode": mode, "expected_mode_versions": versions}
        return cluster.send_request(0, "PUT", "/v1/nodes/node-2/mode", body).status

    versions = {"node-2": get_member(cluster, 2)["mode_version"]}
    wait_until(lambda: set_mode("active", versions) == 200)
    assert [set_mode(mode, versions) for mode in ("active", "draining", "removed")] == [409] * 3
    assert set_mode("draining", {"node-2": 2**52}) == 409
    for invalid_versions in (0, {"node-2": -1}, {"node-2": "0"}, {"node-1": 0}):
        assert set_mode("draining", invalid_versions) == 400
    assert get_member(cluster, 2)["mode"] == "active"
