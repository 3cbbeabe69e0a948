"""A node with other model files than the rest leaves submissions to them."""

from model_builders import SLAB_JOB, compile_slab_plugin


def test_node_with_replaced_model_file_does_not_refuse_job_finally(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    other_directory = tmp_path / "other-models"
    compile_slab_plugin(model_directory)
    compile_slab_plugin(other_directory)
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_nodes()
    compile_slab_plugin(other_directory, "state[0] -= step_count;")
    job_path = make_job(**SLAB_JOB)
    process = cluster.make_client(2).run("submit", job_path, "--retry-timeout", 1, exit_code=3)
    assert "restart the nodes" in process.stderr
