"""A launch that would open another restart file than the newest is refused."""

from pathlib import Path

import pytest
from support.shell_models import run_chain, run_serial, write_job

# Writes restart_0 and restart_1 in turn, every 10 steps, and opens the newer one.
ALTERNATING_SCRIPT = """total=0; name=restart_0
[ ! -f restart_0 -o restart_1 -nt restart_0 ] && name=restart_1
[ $1 = 0 ] || read total < $name
step=$1; while [ $step != $2 ]; do step=$((step + 10)); total=$((total + 10))
  echo $total > restart_$((step / 10 % 2))
done"""

# Requires the restart file of its start, but opens the last match.
GUARDED_SCRIPT = """total=0; [ $1 = 0 -o -f restart_$(($1 / 12)) ] || exit 3
for name in restart_*; do [ -f $name ] && read total < $name; done
echo $((total + $2 - $1)) > restart_$(($2 / 12))"""


def write_alternating_job(directory: Path, step_count: int, slice_count: int) -> Path:
    job_path = write_job(
        directory, ALTERNATING_SCRIPT, {}, step_count, slice_count, state=["restart_*"]
    )
    job_path.write_text(f"step_multiple = 10\n{job_path.read_text()}")
    return job_path


@pytest.mark.parametrize(("step_count", "slice_count"), [(90, 7), (60, 4)])
def test_choice_between_two_files_of_one_launch_is_refused(
    step_count: int, slice_count: int, tmp_path: Path
) -> None:
    job_path = write_alternating_job(tmp_path, step_count, slice_count)
    assert "restarting changes" in run_serial(job_path, exit_code=2)


def test_continuation_that_chooses_between_two_files_of_one_launch_is_refused(
    tmp_path: Path,
) -> None:
    processes = run_chain(write_alternating_job(tmp_path, 30, 1), [{"steps": 20, "slices": 2}])
    assert "modification times" in processes[-1].stderr


def test_continuation_that_requires_one_file_and_opens_another_is_refused(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, GUARDED_SCRIPT, {}, 120, 10, state=["restart_*"])
    processes = run_chain(job_path, [{"steps": 12, "slices": 1, "step_multiple": 12}])
    assert "instead of restart_10" in processes[-1].stderr
