"""Command models whose files do not show whether a restart is exact."""

import subprocess
from pathlib import Path

import netCDF4
from support.harness import Client
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import assert_promise, known_issue
from support.shell_models import write_job


def solve_job(job_path: Path) -> subprocess.CompletedProcess[str]:
    arguments = ["serial", job_path, "--raw", job_path.parent / "result"]
    process = Client(None, UNISOLATED_ENVIRONMENT).run(*arguments, exit_code=None)
    assert process.returncode == 0 or "restarting changes" in process.stderr, process.stderr
    return process


def write_record_job(directory: Path, time: float) -> Path:
    """Both launches write one record at `time`, with different values."""
    script = "cat source_$1 > out_$1.nc; echo $2 > restart.txt"
    job_path = write_job(directory, script, {}, 4, 2, outputs=["out_*.nc"])
    for step in (0, 2):
        with netCDF4.Dataset(directory / f"model/source_{step}", "w") as dataset:
            dataset.createDimension("time", None)
            dataset.createVariable("time", "f8", ["time"])[0] = time
            dataset.createVariable("flux", "f8", ["time"])[0] = 2 - step
    return job_path


@known_issue("wrong-900")
def test_wrong_repetition_of_the_record_after_one_year_is_refused(tmp_path: Path) -> None:
    process = solve_job(write_record_job(tmp_path, 1))
    assert_promise(process.returncode != 0, process.stderr)


@known_issue("hang-901")
def test_start_snapshots_may_count_their_time_from_each_launch(tmp_path: Path) -> None:
    process = solve_job(write_record_job(tmp_path, 1800))
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-902")
def test_sampled_run_with_carried_files_may_have_forcing_for_each_launch(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < restart_$1
echo $((total + ($1 / 4) * ($2 - $1))) > restart_$2"""
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 12, 3, **keys)
    job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
    process = solve_job(job_path)
    assert_promise(process.returncode == 0, process.stderr)
