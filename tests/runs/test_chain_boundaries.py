"""In a chain, the step at which one run ends and the next starts belongs to the earlier run."""

from pathlib import Path

import pytest
from support.command_models import read_files, write_command_job, write_counter_job
from support.harness import Cluster, write_job


@pytest.mark.parametrize("is_command", [False, True])
def test_step_at_the_boundary_is_the_end_of_the_earlier_run(
    cluster: Cluster, tmp_path: Path, is_command: bool
) -> None:
    keys = {"steps": 8, "slices": 2}
    write_first_job = write_counter_job if is_command else write_job
    first_id = cluster.complete_run(write_first_job(tmp_path / "first.toml", **keys))
    later_job = keys | {"continue_from": first_id}
    if not is_command:
        later_job["ensemble"] = {"perturbation": {"count": 1, "amplitude": 0.5}}
    later_id = cluster.complete_run(write_command_job(tmp_path / "later.toml", later_job))
    cluster.run("fetch", first_id, "--step", 8, "--raw", tmp_path / "expected")
    cluster.run("fetch", later_id, "--chain", "--step", 8, "--raw", tmp_path / "actual")
    assert read_files(tmp_path / "actual", "**/*") == read_files(tmp_path / "expected", "**/*")
