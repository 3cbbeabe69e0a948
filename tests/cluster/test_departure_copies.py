"""A node leaves only once other nodes have hashed its data."""

import pytest
from support import faults
from support.harness import parse_node_indexes, wait_until
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node, get_member, upload_job_input


def damage_blob(cluster, node_index, digest):
    with faults.get_blob_path(cluster, node_index, digest).open("r+b") as file:
        file.write(b"damaged!")


@pytest.mark.parametrize("command", ["drain", "remove"])
def test_running_node_first_copies_its_last_intact_blobs(start_cluster, command):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    job, input_digest = upload_job_input(cluster, 0)
    event = cluster.get_accepted_events(complete_on_node(cluster, 0, job))[-1]
    wait_until(lambda: len(faults.find_copies(cluster, event["sha256"])) == 2)
    wait_until(lambda: len(faults.find_copies(cluster, input_digest)) == 4)
    leaving_index = min(parse_node_indexes(event["holders"]))
    digests = [input_digest, event["sha256"]]
    for digest in digests:
        for index in set(faults.find_copies(cluster, digest)) - {leaving_index}:
            damage_blob(cluster, index, digest)
    cluster.run("cluster", command, f"node-{leaving_index}")
    for digest in digests:
        assert len(set(faults.find_copies(cluster, digest)) - {leaving_index}) >= 2


def test_stopped_node_with_the_last_intact_input_does_not_leave(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    run_ids = [complete_on_node(cluster, 0, job, request_id) for request_id in ("a", "b")]
    intact_run_id = complete_on_node(cluster, 0)
    wait_until(lambda: len(faults.find_copies(cluster, digest)) == 3)
    cluster.run("cluster", "drain", "node-2")
    cluster.kill_node(2)
    cluster.wait_until_connected([0, 1])
    for index in (0, 1):
        damage_blob(cluster, index, digest)
    for command, option in [("drain", "--stall-timeout"), ("remove", "--retry-timeout")]:
        error = cluster.run("cluster", command, "node-2", option, 1, exit_code=2).stderr
        assert " ".join(sorted(run_ids)) in error
        assert "model.inputs.initial_state" in error
        assert intact_run_id not in error
    assert get_member(cluster, 2)["mode"] == "draining"
    cluster.start_node(2)
    cluster.run("cluster", "remove", "node-2")
    assert {0, 1} <= set(faults.find_copies(cluster, digest))
