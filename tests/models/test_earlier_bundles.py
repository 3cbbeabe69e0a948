"""The model of a stored run, after the nodes' models or settings have changed."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import list_members
from support.harness import Cluster, read_state, wait_until
from support.isolation import requires_namespaces
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.run_records import restart_with_keys

JobFactory = Callable[..., Path]


@pytest.fixture
def job_keys() -> dict[str, object]:
    return SLAB_JOB


def test_restart_file_and_new_chain_keep_a_replaced_registered_model(
    start_cluster: Callable[..., Cluster],
    make_job: JobFactory,
    model_directory: Path,
    model_environment: dict[str, object],
    tmp_path: Path,
) -> None:
    compile_slab_plugin(model_directory)
    cluster = start_cluster(3, environment=model_environment)
    restart_with_keys(cluster, allow_job_code=False)
    cluster.environment = {}  # The client lacks the model's files.
    first_id = cluster.complete_run(make_job())
    cluster.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    compile_slab_plugin(model_directory, "state[0] += 2 * step_count;")
    for source in ({"run": first_id, "new_chain": True}, {"path": "restart.nc"}):
        run_id = cluster.complete_run(make_job(model={}, continue_from=source))
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00003.f64")[0] == 16

    # The run vouches for no other bundle.
    job = cluster.send_request(0, "GET", f"/v1/runs/{first_id}?job=1").body["job"]
    job["model_bundle"] |= {"sha256": "0" * 64, "run_id": first_id}
    assert "allow_job_code" in cluster.post_job(job).body["error"]["message"]


@requires_namespaces
def test_retry_takes_the_isolation_of_the_nodes(
    start_cluster: Callable[..., Cluster], make_job: JobFactory, tmp_path: Path
) -> None:
    compile_slab_plugin(tmp_path)
    cluster = start_cluster(3)
    restart_with_keys(cluster, isolation="none")
    cost = {"mode": "sleep", "step_cost_us": 1e7}
    run_id = cluster.submit(make_job(model={"source": "slab.so"}, cost=cost))
    cluster.run("cancel", run_id)
    restart_with_keys(cluster, allow_job_code=False)
    assert "allow_job_code" in cluster.run("retry", run_id, exit_code=2).stderr
    restart_with_keys(cluster, allow_job_code=True, isolation="namespace")
    assert cluster.read_json("retry", run_id)["isolation"] == "namespace"


@requires_namespaces
def test_retry_keeps_the_isolation_of_an_absent_fleet(
    start_cluster: Callable[..., Cluster], make_job: JobFactory, tmp_path: Path
) -> None:
    compile_slab_plugin(tmp_path)
    cluster = start_cluster(3, "--solve-slots", 0)
    run_id = cluster.submit(make_job(model={"source": "slab.so"}))
    cluster.run("cancel", run_id)
    cluster.start_compute_node("unisolated", isolation="none")
    wait_until(lambda: "unisolated" in list_members(cluster))
    assert cluster.make_client(0).read_json("retry", run_id)["isolation"] == "namespace"
