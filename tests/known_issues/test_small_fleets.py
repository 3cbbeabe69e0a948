"""Fleets of one machine."""

from collections.abc import Callable
from pathlib import Path

from support.compute_nodes import start_compute_nodes
from support.harness import Cluster, poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import assert_promise, known_issue


@known_issue("hang-172")
def test_run_outlasts_an_undersized_machine_that_is_alone_for_long(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path], tmp_path: Path
) -> None:
    """600 heartbeat intervals are 12 s. The signal stands for the kernel's out-of-memory kill."""
    cluster = start_cluster(2, "--solve-slots", 0, "--heartbeat-interval-ms", 20)
    start_compute_nodes(cluster, 1)
    compile_slab_plugin(tmp_path, "kill(getpid(), 9);")
    run_id = cluster.submit(make_job(**SLAB_JOB | {"model": {"source": "slab.so"}}))
    wait_until(lambda: "signal 9" in str(cluster.get_status(run_id)))
    assert_promise(not poll_until(lambda: cluster.get_status(run_id).get("error"), 60), "failed")
