"""A record holder decides no outcome from what it saw during a partition."""

from support import faults
from support.harness import poll_until
from support.model_builders import SLAB_JOB, compile_slab_plugin

HEARTBEAT_INTERVAL_S = 0.2


def test_isolated_node_with_other_model_files_fails_no_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(model_directory)
    other_directory = tmp_path / "other-models"
    other_directory.mkdir()
    compile_slab_plugin(other_directory, fine_body="state[0] -= step_count;")
    interval_ms = round(1000 * HEARTBEAT_INTERVAL_S)
    cluster = start_cluster(
        3, "--heartbeat-interval-ms", interval_ms, environment=model_environment
    )
    cluster.configure_node(2, model_directory=str(other_directory))
    faults.install_link_proxies(cluster)
    cost = {"mode": "sleep", "step_cost_us": 1_000_000}
    run_id = cluster.submit_by_http(SLAB_JOB | {"steps": 400, "slices": 400, "cost": cost})

    def poll_error():
        return poll_until(
            lambda: (status := cluster.get_status(run_id)).get("state") == "failed" and status,
            timeout_s=20 * HEARTBEAT_INTERVAL_S,
        )

    faults.isolate_nodes(cluster, 2)
    cluster.wait_until_connected([2])
    assert not poll_error()
    faults.restore_links(cluster)
    cluster.wait_until_connected()
    assert not poll_error()
    cluster.wait_for_state(run_id, "running")
