"""A further launch shows whether the first value of a record coordinate is a restart's time."""

from pathlib import Path

import netCDF4
import pytest
from support.isolation import UNISOLATED_ENVIRONMENT
from support.shell_models import run_serial, write_record_job


@pytest.mark.parametrize(
    ("times", "condition"),
    [([0] * 8, "true"), ([0] * 6 + [365], "true"), ([0] * 8, "[ $1 -lt 4 ]")],
)
def test_start_snapshots_may_have_time_0(
    times: list[float], condition: str, tmp_path: Path
) -> None:
    script = f"if {condition}; then cat source_$1 > out_$1.nc; fi"
    run_serial(write_record_job(tmp_path, script, times, 3, 99), **UNISOLATED_ENVIRONMENT)
    with netCDF4.Dataset(tmp_path / "result/slice_00001/outputs/out_2.nc") as dataset:
        assert dataset["flux"][:].tolist() == [2]


@pytest.mark.parametrize(
    ("condition", "slice_count", "last_step"),
    [("true", 2, 4), ("[ $1 -lt 6 ]", 3, 99), ("[ $1 != 0 ]", 3, 6)],
)
def test_start_snapshots_at_time_0_need_no_launch_but_whole_slices_of_the_run(
    condition: str, slice_count: int, last_step: int, tmp_path: Path
) -> None:
    script = f"[ $(($2 % 2)) = 0 ] || exit 3; if {condition}; then cat source_$1 > out_$1.nc; fi"
    job_path = write_record_job(tmp_path, script, [0] * 8, slice_count, last_step)
    run_serial(job_path, **UNISOLATED_ENVIRONMENT)


@pytest.mark.parametrize(
    ("time", "slice_count", "statement"),
    [
        (0, 3, ""),
        (1, 2, "[ $1 != 4 ] || cat source_2 > out_$1.nc"),
        (1800, 3, "[ $1 != 4 ] || cat source_1 > out_$1.nc"),  # Repeats the latest record's time.
        (1800, 2, "[ $2 != 1 ] || cat source_0 > out_$1.nc"),  # Stamps a partial period's end.
        (1, 3, "[ $2 != 1 ] || { cat source_0 > out_$1.nc; echo 2 > restart.txt; exit; }"),
    ],
)
def test_wrong_repetition_of_the_only_record_before_a_restart_is_refused(
    time: float, slice_count: int, statement: str, tmp_path: Path
) -> None:
    """A launch that reaches step 2 writes its record, and one from there writes another flux."""
    script = f"""if [ $1 -lt 2 -a $2 -ge 2 ]; then cat source_0 > out_$1.nc; fi
[ $1 != 2 ] || cat source_1 > out_$1.nc; {statement}"""
    job_path = write_record_job(tmp_path, script, [time, time, time + 1], slice_count, 99)
    error = run_serial(job_path, exit_code=2, **UNISOLATED_ENVIRONMENT)
    assert f"variable 'flux' differs by up to 1 at time={time}" in error
