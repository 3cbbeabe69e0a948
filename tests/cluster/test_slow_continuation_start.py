"""A compute node does not leave as idle while it starts a queued continuation."""

from collections.abc import Callable
from pathlib import Path

from support.compute_nodes import start_compute_nodes
from support.harness import Cluster
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import HEARTBEAT_OPTIONS


def test_slow_start_of_a_model_is_no_idle_time(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, object],
    tmp_path: Path,
) -> None:
    delay_path = tmp_path / "delay"
    # Only the continuation's start on the compute node finds the file.
    create_body = f'if (config->first_step_index > 0 && unlink("{delay_path}") == 0) sleep(9);'
    compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(
        3, *HEARTBEAT_OPTIONS, "--solve-slots", 0, environment=model_environment
    )
    predecessor_id = cluster.submit(make_job(**SLAB_JOB))
    run_id = cluster.submit(make_job(**SLAB_JOB, continue_from=predecessor_id))
    delay_path.touch()
    start_compute_nodes(cluster, 1, "--idle-timeout", "6s")
    cluster.wait_for_state(run_id, "complete")
    assert not delay_path.exists()
