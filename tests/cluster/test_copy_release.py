"""Copies that other nodes have replaced leave the disks."""

import pytest
from support import faults
from support.harness import wait_until
from support.scenarios import HEARTBEAT_OPTIONS, RECOVERY_TIMEOUT_S, TINY_JOB, complete_on_node


@pytest.mark.parametrize("cause", ["drain", "outage"])
def test_replaced_copy_leaves_the_disk(start_cluster, cause):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1})
    (event,) = cluster.get_accepted_events(run_id)
    node_name = event["holders"][0]
    node_index = int(node_name.removeprefix("node-"))

    def find_copies():
        return set(faults.find_copies(cluster, event["sha256"]))

    if cause == "drain":
        cluster.run("cluster", "drain", node_name)
        cluster.run("cluster", "resume", node_name)
    else:
        cluster.kill_node(node_index)
        wait_until(lambda: len(find_copies() - {node_index}) >= 2)
        cluster.start_node(node_index)
    wait_until(lambda: node_index not in find_copies(), 2 * RECOVERY_TIMEOUT_S)
    assert len(find_copies()) == 2
