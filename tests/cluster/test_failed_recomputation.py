"""A lost state whose model has changed its behaviour since it was saved."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support.data_sets import StartCluster, find_blob_files
from support.harness import wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import HEARTBEAT_OPTIONS


@pytest.mark.parametrize(
    ("change", "code"), [("return 1", "failure"), ("state[0] += 1", "nondeterministic_model")]
)
def test_fetch_names_the_failure_of_a_recomputation(
    start_cluster: StartCluster,
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, str],
    tmp_path: Path,
    change: str,
    code: str,
) -> None:
    flag_path = tmp_path / "has_changed"
    body = f'if (access("{flag_path}", F_OK) == 0) {change}; state[0] += step_count;'
    compile_slab_plugin(model_directory, body)
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS, environment=model_environment)
    run_id = cluster.complete_run(make_job(**SLAB_JOB))
    flag_path.touch()
    digest = cluster.get_accepted_events(run_id)[1]["sha256"]
    cluster.stop_nodes()
    for path in find_blob_files(cluster, digest).values():
        path.unlink()
    cluster.start_nodes()
    error = cluster.run("fetch", run_id, "--raw", tmp_path / "raw", exit_code=2).stderr
    assert "its recomputation fails with" in error
    assert code in error
    flag_path.unlink()
    wait_until(
        lambda: (
            cluster.run("fetch", run_id, "--raw", tmp_path / "raw", exit_code=None).returncode == 0
        )
    )


def test_differing_recomputation_fails_an_active_run(
    start_cluster: StartCluster,
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, str],
    tmp_path: Path,
) -> None:
    flag_path = tmp_path / "has_changed"
    change = f'first_step_index == 4 && access("{flag_path}", F_OK) == 0'
    compile_slab_plugin(model_directory, f"state[0] += step_count + ({change});")
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    cost = {"step_cost_us": 100_000, "mode": "sleep"}
    run_id = cluster.submit(make_job(**SLAB_JOB | {"steps": 4000, "slices": 2000, "cost": cost}))
    cluster.wait_for_slices(run_id, 6)
    flag_path.touch()
    digest = cluster.list_slices(run_id)[2]["sha256"]
    for path in find_blob_files(cluster, digest).values():
        path.unlink()

    def has_failed() -> bool:
        cluster.send_request(0, "GET", f"/v1/runs/{run_id}/blobs/{digest}")
        return cluster.get_status(run_id).get("state") == "failed"

    wait_until(has_failed)
    assert cluster.get_status(run_id)["error"]["code"] == "nondeterministic_model"
