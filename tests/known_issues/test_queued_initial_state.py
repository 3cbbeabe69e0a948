"""A queued continuation that brings its own initial state."""

from harness import read_state
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import assert_promise, complete_on_node, known_issue


@known_issue("wrong-25")
def test_awaits_predecessor_does_not_discard_given_state(
    start_cluster, model_directory, model_environment, tmp_path
):
    """The node accepts the combination, and continuation_starter.cpp overwrites the input."""
    compile_slab_plugin(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    keys = {
        "first_step": 8,
        "predecessor_run_id": complete_on_node(cluster, 0, SLAB_JOB),
        "awaits_predecessor": True,
        "inherited_error_bound": 0,
        "model": {"name": "slab", "inputs": {"initial_state": cluster.upload_array([100, 100])}},
    }
    response = cluster.post_job(SLAB_JOB | keys)
    if response.status != 400:
        cluster.run("wait", response.body["run_id"])
        cluster.run("fetch", response.body["run_id"], "--raw", tmp_path / "raw")
        heat = read_state(tmp_path / "raw/slice_00003.f64")[0]
        assert_promise(heat == 108, f"heat={heat}")
