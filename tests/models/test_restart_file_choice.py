"""A launch that would open another restart file than the newest is refused."""

import os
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

# Requires restart_0, and opens the last match, which is restart_9 once restart_10 exists.
LAST_MATCH_SCRIPT = """total=0
for name in restart_*; do [ -f $name ] && read total < $name; done
total=$((total + $2 - $1)); STATEMENT
echo $total > restart_$((($2 + 11) / 12))
if [ $1 = 0 ]; then echo 0 > restart_0; else read grid < restart_0; fi"""

# As `make` would. The index has the same bytes whether or not it is rebuilt.
INDEX_SCRIPT = """total=0; [ $1 = 0 ] || read total < restart_total
[ -f restart_grid ] || echo 1 > restart_grid
if [ ! -f restart_index -o restart_grid -nt restart_index ]; then echo 2 > restart_index; fi
echo $((total + $2 - $1)) > restart_total"""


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


def test_continuation_that_rewrites_both_files_is_refused(tmp_path: Path) -> None:
    job = {"steps": 20, "slices": 1, "step_multiple": 10}
    processes = run_chain(write_alternating_job(tmp_path, 30, 1), [job])
    assert "modification times of restart files that one launch" in processes[-1].stderr


@pytest.mark.parametrize("write_prefix", ["restart", "new"])
def test_choice_between_two_files_of_the_model_directory_is_refused(
    write_prefix: str, tmp_path: Path
) -> None:
    script = ALTERNATING_SCRIPT.replace("[ $1 = 0 ] || read", "read")
    script = script.replace("> restart_", f"> {write_prefix}_")
    state = [{"write": f"{write_prefix}_*", "read": "restart_*"}]
    files = {"restart_0": "100\n", "restart_1": "110\n"}
    job_path = write_job(tmp_path, script, files, 20, 1, state=state)
    os.utime(tmp_path / "model/restart_0", (1_000_000_000, 1_000_000_000))
    assert "the restart files in model.directory" in run_serial(job_path, exit_code=2)
    (tmp_path / "model/restart_0").unlink()
    run_serial(job_path)
    assert (tmp_path / f"result/slice_00000/state/{write_prefix}_0").read_text() == "130\n"


@pytest.mark.parametrize("checks_every_restart", [True, False])
def test_choice_between_files_that_were_equal_at_an_earlier_restart_is_refused(
    checks_every_restart: bool, tmp_path: Path
) -> None:
    """Writes a backup at multiples of 10, a restart file at its end, and opens the newer one."""
    script = """total=0; name=restart_backup
[ ! -f $name -o restart_end -nt $name ] && name=restart_end
[ $1 = 0 ] || read total < $name
[ $1 != 0 ] || echo 1 > restart_grid
last=$(($2 / 10 * 10)); [ $last -le $1 ] || echo $((total + last - $1)) > restart_backup
echo $((total + $2 - $1)) > restart_end"""
    keys = {"state": ["restart_*"], "check_every_restart": checks_every_restart}
    error = run_serial(write_job(tmp_path, script, {}, 83, 8, **keys), exit_code=2)
    assert "restarting changes the model's state" in error


@pytest.mark.parametrize("last_step", [999, 132])
def test_continuation_that_requires_an_old_file_and_opens_another_is_refused(
    last_step: int, tmp_path: Path
) -> None:
    script = LAST_MATCH_SCRIPT.replace("STATEMENT", f"[ $2 -le {last_step} ] || exit 3")
    job_path = write_job(tmp_path, script, {}, 120, 10, state=["restart_*"])
    processes = run_chain(job_path, [{"steps": 12, "slices": 1, "step_multiple": 12}])
    assert "instead of restart_10" in processes[-1].stderr


@pytest.mark.parametrize("last_step", [999, 60])
def test_continuation_that_requires_an_old_file_and_opens_the_newest_completes(
    last_step: int, tmp_path: Path
) -> None:
    script = LAST_MATCH_SCRIPT.replace("STATEMENT", f"[ $2 -le {last_step} ] || exit 3")
    job_path = write_job(tmp_path, script, {}, 48, 4, state=["restart_*"])
    run_chain(job_path, [{"steps": 12, "slices": 1, "step_multiple": 12}])
    assert (tmp_path / "run_1/slice_00000/state/restart_5").read_text() == "60\n"


def test_old_file_that_is_opened_after_a_passed_comparison_is_refused(tmp_path: Path) -> None:
    """The model resets its total at step 36, so that slice rightly ignores the newest file."""
    script = LAST_MATCH_SCRIPT.replace(
        "STATEMENT", "[ $1 -gt 36 -o $2 -le 36 ] || total=$(($2 - 36))"
    )
    error = run_serial(write_job(tmp_path, script, {}, 144, 12, state=["restart_*"]), exit_code=2)
    assert "steps 108 to 132 with a restart at step 120 differ" in error


@pytest.mark.parametrize("files", [{}, {"restart_grid": "1\n", "restart_index": "2\n"}])
@pytest.mark.parametrize("slice_count", [1, 4])
def test_model_that_rebuilds_an_outdated_index_file_completes(
    files: dict[str, str], slice_count: int, tmp_path: Path
) -> None:
    job_path = write_job(tmp_path, INDEX_SCRIPT, files, 8, slice_count, state=["restart_*"])
    process = run_chain(job_path, [{"steps": 4, "slices": 1, "step_multiple": 2}])[-1]
    assert process.returncode == 0, process.stderr
    assert (tmp_path / "run_1/slice_00000/state/restart_total").read_text() == "12\n"


def test_model_that_reads_its_first_snapshot_can_be_continued(tmp_path: Path) -> None:
    """It writes a snapshot in every fourth step. Its outputs are anomalies from the first."""
    script = """total=0; [ $1 = 0 ] || read total < restart.txt
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $((step % 4)) != 0 ] || echo $total > restart.year_$((step / 4))
  for name in restart.year_*; do break; done
  if [ -f $name ]; then read reference < $name; echo $((total - reference)) > out_$step; fi
done; echo $total > restart.txt"""
    job_path = write_job(tmp_path, script, {}, 8, 4, state=["restart.*"], outputs=["out_*"])
    process = run_chain(job_path, [{"steps": 4, "slices": 2, "step_multiple": 2}])[-1]
    assert process.returncode == 0, process.stderr
    assert (tmp_path / "run_1/slice_00001/outputs/out_12").read_text() == "8\n"
