"""night.sbatch writes every saved slice before the allocation ends."""

from collections.abc import Callable
from pathlib import Path

import xarray
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import BINARY_DIRECTORY, SLOW_JOB, TIMEOUT_S, wait_until
from support.isolation import UNISOLATED_ENVIRONMENT
from support.slurm import MOCKS, start_night


def test_unwritten_and_partial_results_are_written(
    make_job: Callable[..., Path], tmp_path: Path
) -> None:
    directory = tmp_path / "results"
    directory.mkdir()
    (directory / "blocked").touch()
    (tmp_path / "failing").mkdir()
    failing_script = COUNTER_SCRIPT + "[ $step -lt 8 ]\n"
    jobs = [
        write_counter_job(tmp_path / "blocked.toml"),
        write_counter_job(tmp_path / "failing/failing.toml", script=failing_script),
        make_job(**SLOW_JOB, name="cancelled"),
    ]
    executable = BINARY_DIRECTORY / "parareal"
    cancelling_script = f"""
        if [[ $1 == run ]]; then (
          until {executable} list --json --name cancelled | grep -q '"accepted_count":[1-9]'; do
            sleep 0.2
          done
          {executable} cancel --name cancelled
        ) >&2 & fi
        exec {executable} "$@" """
    mocks = MOCKS | {"parareal": cancelling_script, "scancel": f"touch {tmp_path}/ended"}
    with start_night(tmp_path, mocks, jobs, **UNISOLATED_ENVIRONMENT):
        wait_until((tmp_path / "ended").exists, TIMEOUT_S)
    slice_counts = {
        (path.parent / "PARTIAL").exists(): len(list(path.parent.glob("slice_*/state")))
        for path in directory.rglob("run.json")
    }
    assert slice_counts == {False: 4, True: 3}
    (restart_path,) = directory.glob("partial/*.restart.nc")
    run_id = restart_path.name.split(".")[0]
    assert xarray.load_dataset(directory / f"partial/{run_id}.nc").result_status == "partial"
