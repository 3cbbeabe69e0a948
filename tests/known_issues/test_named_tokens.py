"""Named tokens without one node."""

from support.harness import poll_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    known_issue,
    send_until_acknowledged,
)


def issue_token(cluster, name):
    return send_until_acknowledged(cluster, 1, "POST", "/v1/tokens", {"name": name})["token"]


@known_issue("hang-180")
def test_token_is_issued_with_one_of_three_nodes_down(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    issue_token(cluster, "first")
    cluster.kill_node(2)
    cluster.wait_until_connected([0, 1])

    def is_issued():
        return cluster.send_request(0, "POST", "/v1/tokens", {"name": "second"}).status == 200

    assert_promise(poll_until(is_issued, RECOVERY_TIMEOUT_S), "POST /v1/tokens fails")
