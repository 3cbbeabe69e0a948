"""The queue and the compute nodes of a cluster."""

from support.scenarios import (
    assert_promise,
    kill_nodes,
    known_issue,
)


@known_issue("hang-101")
def test_one_of_nine_silent_nodes_can_be_removed(start_cluster):
    cluster = start_cluster(24, "--solve-slots", 0)
    kill_nodes(cluster, *range(15, 24))
    cluster.wait_until_connected(range(15))
    arguments = ["cluster", "remove", "node-23", "--retry-timeout", 5]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
