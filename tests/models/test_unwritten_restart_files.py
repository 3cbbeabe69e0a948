"""A run whose states keep or drop unwritten restart files ends like one launch, or is refused."""

from pathlib import Path

import pytest
from support.shell_models import run_serial, write_job

# Names its restart after the year, and opens the pattern's last match.
LAST_MATCH_SCRIPT = """total=0
for name in restart_*; do [ -f $name ] && read total < $name; done
echo $((total + $2 - $1)) > restart_$(($2 / 12 + OFFSET))"""

# Writes one file in the first step of each year, and reads the previous year's in the last.
PREVIOUS_YEAR_SCRIPT = """total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do
  year=$((OFFSET + step / 12)); step=$((step + 1)); total=$((total + 1))
  [ $((step % 12)) != 1 ] || echo $total > restart_$year
  if [ $((step % 12)) = 0 -a -f restart_$((year - 1)) ]; then
    read previous < restart_$((year - 1)); total=$((total + previous))
  fi
done; echo $total > restart_total"""


@pytest.mark.parametrize(
    ("script", "offset", "steps"),
    [(LAST_MATCH_SCRIPT, 0, 144), (PREVIOUS_YEAR_SCRIPT, 2000, 48)],
    ids=["kept", "dropped"],
)
def test_late_dependence_on_an_unwritten_file_is_refused(
    script: str, offset: int, steps: int, tmp_path: Path
) -> None:
    script = script.replace("OFFSET", str(offset))
    job_path = write_job(tmp_path, script, {}, steps, 12, state=["restart_*"])
    assert f"steps 0 to {steps} in 12 slices differ" in run_serial(job_path, exit_code=2)


@pytest.mark.parametrize(
    ("script", "offset", "steps", "name", "expected_total"),
    [
        (LAST_MATCH_SCRIPT, 10, 144, "restart_22", 144),
        (LAST_MATCH_SCRIPT, 2000, 144, "restart_2012", 144),
        (PREVIOUS_YEAR_SCRIPT, 0, 48, "restart_total", 88),
    ],
    ids=["kept", "dropped", "kept_and_read"],
)
def test_run_with_unwritten_files_that_equals_one_launch_completes(
    script: str, offset: int, steps: int, name: str, expected_total: int, tmp_path: Path
) -> None:
    script = script.replace("OFFSET", str(offset))
    run_serial(write_job(tmp_path, script, {}, steps, 12, state=["restart_*"]))
    assert int((tmp_path / "result/slice_00011/state" / name).read_text()) == expected_total


def test_late_dependence_on_a_file_that_is_named_after_its_step_is_refused(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < restart_$1
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $step != 20 -o ! -f restart_8 ] || total=$((total + 100))
  [ $step != 8 ] || echo $total > restart_8
done; echo $total > restart_$2"""
    job_path = write_job(tmp_path, script, {}, 24, 12, state=["restart_*"])
    assert "steps 0 to 24 in 12 slices differ" in run_serial(job_path, exit_code=2)


def test_placeholder_in_the_state_rule_avoids_the_launch_of_the_whole_run(tmp_path: Path) -> None:
    script = "[ $(($2 - $1)) -lt 12 ] && echo $2 > restart_$2"
    run_serial(write_job(tmp_path, script, {}, 12, 6, state=["restart_{{end_step}}"]))
