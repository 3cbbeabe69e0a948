"""Queries of the list of runs."""

from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    known_issue,
)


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
