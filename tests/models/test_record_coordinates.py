"""A further launch shows whether the first value of a record coordinate is a restart's time."""

from pathlib import Path

import netCDF4
import pytest
from support.shell_models import run_serial, write_job


def write_record_job(
    directory: Path, script: str, times: list[float], slice_count: int, last_step: int
) -> Path:
    """The file source_STEP has one record at times[STEP]. A slice has two steps."""
    script = f"[ $2 -le {last_step} ] || exit 3\n{script}\necho $2 > restart.txt"
    job_path = write_job(directory, script, {}, 2 * slice_count, slice_count, outputs=["out_*.nc"])
    for step, time in enumerate(times):
        with netCDF4.Dataset(directory / f"model/source_{step}", "w") as dataset:
            dataset.createDimension("time", None)
            dataset.createVariable("time", "f8", ["time"])[0] = time
            dataset.createVariable("flux", "f8", ["time"])[0] = step
    return job_path


@pytest.mark.parametrize(
    ("time", "slice_count", "last_step"), [(0, 2, 4), (1800, 2, 4), (1800, 2, 99), (1800, 3, 6)]
)
def test_start_snapshots_may_count_their_time_from_each_launch(
    time: float, slice_count: int, last_step: int, tmp_path: Path
) -> None:
    script = "cat source_$1 > out_$1.nc"
    run_serial(write_record_job(tmp_path, script, [time] * 8, slice_count, last_step))
    with netCDF4.Dataset(tmp_path / "result/slice_00001/outputs/out_2.nc") as dataset:
        assert dataset["flux"][:].tolist() == [2]


@pytest.mark.parametrize(("time", "last_step"), [(0, 4), (1, 4), (1, 99)])
def test_wrong_repetition_of_the_only_record_before_a_restart_is_refused(
    time: float, last_step: int, tmp_path: Path
) -> None:
    """A launch that reaches step 2 writes its record, and one from there writes another flux."""
    script = """if [ $1 -lt 2 -a $2 -ge 2 ]; then cat source_0 > out_$1.nc; fi
if [ $1 = 2 ]; then cat source_1 > out_$1.nc; fi"""
    error = run_serial(write_record_job(tmp_path, script, [time] * 2, 2, last_step), exit_code=2)
    assert f"variable 'flux' differs by up to 1 at time={time}" in error


def test_model_that_can_run_no_further_launch_needs_a_declaration(tmp_path: Path) -> None:
    script = "[ $(($2 % 2)) = 0 ] || exit 3; cat source_$1 > out_$1.nc"
    job_path = write_record_job(tmp_path, script, [0] * 4, 2, 4)
    assert "If that record coordinate is no time" in run_serial(job_path, exit_code=1)
    text = job_path.read_text().replace("outputs", 'launch_dependent_variables = ["flux"], outputs')
    job_path.write_text(text)
    run_serial(job_path)
