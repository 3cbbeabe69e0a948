"""A node declines the slices whose blobs it cannot store, without awaiting the stall timeout."""

import resource

import pytest
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import HEARTBEAT_OPTIONS, TINY_JOB, submit_to_node

MAX_FILE_SIZE_BYTES = 6_000_000


def assert_completion_without_stall(cluster, job):
    """node-2 has a file size limit."""
    resource.prlimit(cluster.nodes[2]["pid"], resource.RLIMIT_FSIZE, (MAX_FILE_SIZE_BYTES,) * 2)
    cluster.wait_for_state(submit_to_node(cluster, 0, job), "complete")
    assert "made no progress" not in (cluster.get_node_directory(2) / "node.log").read_text()


@pytest.mark.parametrize("is_split", [False, True])
def test_slices_leave_node_that_cannot_store_their_diagnostics(start_cluster, is_split):
    """The limit admits four states of 0.3 MB, but not a slice's diagnostics of 9.8 MB."""
    job = TINY_JOB | {
        "steps": 240,
        "slices": 8,
        "splitting": is_split,
        "model": {"grid": [64, 64, 10]},
        "output": {"snapshots": 1},
    }
    assert_completion_without_stall(start_cluster(4, *HEARTBEAT_OPTIONS), job)


def test_slices_leave_node_that_cannot_store_the_input(
    start_cluster, model_directory, model_environment
):
    compile_slab_plugin(model_directory, create_body='config->get_input(config, "forcing");')
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    model = SLAB_JOB["model"] | {"inputs": {"forcing": cluster.upload_array([1] * 1_000_000, 0)}}
    assert_completion_without_stall(cluster, SLAB_JOB | {"model": model})
