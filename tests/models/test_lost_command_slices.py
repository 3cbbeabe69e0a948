"""The recomputation of a command run's lost states."""

import json
from collections.abc import Callable
from pathlib import Path

from support.command_models import write_command_job
from support.faults import find_copies, get_blob_path
from support.harness import Cluster, wait_until
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import HEARTBEAT_OPTIONS
from support.shell_models import write_job


def test_lost_slice_is_recomputed_by_one_launch(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=UNISOLATED_ENVIRONMENT)
    log_path = tmp_path / "launches"
    script = f"echo $2 > restart_$2; echo $1-$2 >> {log_path}"
    run_id = cluster.complete_run(write_job(tmp_path, script, {}, 12, 6, state=["restart_*"]))
    digests = [cluster.list_slices(run_id)[index]["sha256"] for index in (0, 4)]
    cluster.stop_nodes()
    log_path.write_text("")
    for digest in digests:
        for index in range(2):
            get_blob_path(cluster, index, digest).unlink()
    cluster.start_nodes()
    wait_until(lambda: all(find_copies(cluster, digest) for digest in digests))
    assert sorted(log_path.read_text().split()) == ["0-2", "8-10"]


def test_fetched_slice_with_a_disproved_bound_needs_a_new_chain(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """The run is held while its launch from step 8 sleeps, and the model then changes."""
    value_path = tmp_path / "value"
    value_path.write_text("1\n")
    script = f"read value < {value_path}; echo $2 $value > restart.txt\n"
    script += "[ $1 -lt 8 -o $value != 1 ] || sleep 600"
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=UNISOLATED_ENVIRONMENT)
    run_id = cluster.submit(write_job(tmp_path, script, {}, 12, 6, check_every_restart=False))
    cluster.wait_for_slices(run_id, 4)
    cluster.run("hold", run_id)
    digest = cluster.list_slices(run_id)[3]["sha256"]
    cluster.stop_nodes()
    value_path.write_text("2\n")
    for index in find_copies(cluster, digest):
        get_blob_path(cluster, index, digest).unlink()
    cluster.start_nodes()
    cluster.run("release", run_id)
    assert cluster.wait_for_state(run_id, "failed")["error"]["code"] == "nondeterministic_model"
    cluster.run("fetch", run_id, "--partial", "--step", 4, "--output", tmp_path / "result")

    def continue_slice(exit_code: int, **keys: bool) -> str:
        source = {"path": "result/step_000000004"} | keys
        job = {"steps": 4, "slices": 2, "continue_from": source, "model": {"directory": "model"}}
        job_path = write_command_job(tmp_path / "later.toml", job | {"step_multiple": 2})
        return cluster.run("submit", job_path, exit_code=exit_code).stderr

    assert "new_chain" in continue_slice(2)
    continue_slice(0, new_chain=True)

    # A delivery has written the slice before the failure, and run.json after it.
    path = tmp_path / "result/step_000000004/slice.json"
    description = json.loads(path.read_text())
    run = {"bounds_disproved_by": description.pop("bounds_disproved_by"), "slices": [description]}
    path.write_text(json.dumps(description))
    (tmp_path / "result/run.json").write_text(json.dumps(run))
    assert "new_chain" in continue_slice(2)
