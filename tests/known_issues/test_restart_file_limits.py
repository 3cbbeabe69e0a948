"""The limits of the checks of restart files."""

import json
import os
import resource
import subprocess
from pathlib import Path

from support.command_models import write_command_job
from support.harness import Client
from support.scenarios import assert_promise, known_issue
from support.shell_models import run_chain, write_job

# Writes restart_0 and restart_1 in turn, every 10 steps, and opens the newer one.
ALTERNATING_SCRIPT = """total=0; name=restart_0
[ ! -f restart_0 -o restart_1 -nt restart_0 ] && name=restart_1
[ ! -f $name ] || read total < $name
step=$1; while [ $step != $2 ]; do step=$((step + 10)); total=$((total + 10))
  sleep 0.02; echo $total > restart_$((step / 10 % 2))
done"""

# Requires restart_0, and opens the last match, which is restart_9 once restart_10 exists.
LAST_MATCH_SCRIPT = """total=0
for name in restart_*; do [ -f $name ] && read total < $name; done
echo $((total + $2 - $1)) > restart_$((($2 + 11) / 12))
if [ $1 = 0 ]; then echo 0 > restart_0; else read grid < restart_0; fi"""


def assert_right_or_refused(
    process: subprocess.CompletedProcess[str], path: Path, expected_total: int
) -> None:
    if process.returncode != 0:
        assert "restarting changes" in process.stderr, process.stderr
        return
    assert_promise(int(path.read_text()) == expected_total, path.read_text())


def run_with_limits(job_path: Path, limits: dict[int, int]) -> subprocess.CompletedProcess[str]:
    """Solves the job under the soft `limits`, and a stack limit of 8 MiB unless they have one."""

    def set_limits() -> None:
        for limit_id, limit in ({resource.RLIMIT_STACK: 8 << 20} | limits).items():
            resource.setrlimit(limit_id, (limit, resource.getrlimit(limit_id)[1]))

    arguments = ["serial", job_path, "--raw", job_path.parent / f"result_{len(limits)}"]
    return Client(None, {}).run(*arguments, exit_code=None, preexec_fn=set_limits)


@known_issue("wrong-430")
def test_continuation_of_a_state_that_lacks_a_dropped_file_is_right(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $step != 14 ] || echo $total > restart_2000
  if [ $step = 24 -a -f restart_2000 ]; then read old < restart_2000; total=$((total + old)); fi
done; echo $total > restart_total"""
    run_chain(write_job(tmp_path, script, {}, 20, 5, state=["restart_*"]), [])
    # Converts the last slice to what 0.5.0 writes for this job, which drops restart_2000.
    source = tmp_path / "run_0/slice_00004"
    for name in ("restart_2000", ".parareal_carried"):
        (source / "state" / name).unlink()
    record = json.loads((source / "slice.json").read_text())
    record["sha256"] = "b1ed021733d73c9c78e0b27ba9431a4120000b7871b63b230f10e2242b48d060"
    record["state_description"] = "0a0228012207636f6d6d616e64"
    (source / "slice.json").write_text(json.dumps(record))
    job = {"steps": 4, "slices": 2, "continue_from": {"path": str(source)}}
    job_path = write_command_job(tmp_path / "next.toml", job | {"model": {"directory": "model"}})
    arguments = ["serial", job_path, "--output", tmp_path / "run_1"]
    process = Client(None, {}).run(*arguments, exit_code=None)
    assert_right_or_refused(process, tmp_path / "run_1/slice_00001/state/restart_total", 38)


@known_issue("wrong-563")
def test_continuation_that_rewrites_both_files_opens_the_newer_one(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, ALTERNATING_SCRIPT, {}, 30, 1, state=["restart_*"])
    process = run_chain(job_path, [{"steps": 20, "slices": 1, "step_multiple": 10}])[-1]
    assert_right_or_refused(process, tmp_path / "run_1/slice_00000/state/restart_1", 50)


@known_issue("wrong-563")
def test_first_launch_opens_the_newer_file_of_the_model_directory(tmp_path: Path) -> None:
    files = {"restart_0": "100\n", "restart_1": "110\n"}
    job_path = write_job(tmp_path, ALTERNATING_SCRIPT, files, 20, 1, state=["restart_*"])
    os.utime(tmp_path / "model/restart_0", (1_000_000_000, 1_000_000_000))
    process = run_with_limits(job_path, {})
    assert_right_or_refused(process, tmp_path / "result_0/slice_00000/state/restart_0", 130)


@known_issue("wrong-525")
def test_continuation_that_requires_an_old_file_opens_the_newest(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, LAST_MATCH_SCRIPT, {}, 120, 10, state=["restart_*"])
    process = run_chain(job_path, [{"steps": 12, "slices": 1, "step_multiple": 12}])[-1]
    assert_right_or_refused(process, tmp_path / "run_1/slice_00000/state/restart_11", 132)


@known_issue("wrong-525")
def test_old_file_that_is_opened_after_a_passed_comparison_is_noticed(tmp_path: Path) -> None:
    """The model resets its total at step 36, so that slice rightly ignores the newest file."""
    script = """total=0; for name in restart_*; do [ -f $name ] && read total < $name; done
total=$((total + $2 - $1)); [ $1 -gt 36 -o $2 -le 36 ] || total=$(($2 - 36))
echo $total > restart_$((($2 + 11) / 12))
if [ $1 = 0 ]; then echo 0 > restart_0; else read grid < restart_0; fi"""
    process = run_with_limits(write_job(tmp_path, script, {}, 144, 12, state=["restart_*"]), {})
    assert_right_or_refused(process, tmp_path / "result_0/slice_00011/state/restart_12", 108)


@known_issue("promise-602")
def test_model_that_rebuilds_an_outdated_index_file_completes(tmp_path: Path) -> None:
    """As `make` would. The index has the same bytes whether or not it is rebuilt."""
    script = """total=0; [ $1 = 0 ] || read total < restart_total
[ $1 != 0 ] || echo 1 > restart_grid
if [ ! -f restart_index -o restart_grid -nt restart_index ]; then echo 2 > restart_index; fi
echo $((total + $2 - $1)) > restart_total"""
    process = run_with_limits(write_job(tmp_path, script, {}, state=["restart_*"]), {})
    assert_promise(process.returncode == 0, process.stderr)
    assert (tmp_path / "result_0/slice_00003/state/restart_total").read_text() == "8\n"


@known_issue("wrong-603")
def test_files_that_were_equal_in_the_tested_slice_are_tested_again(tmp_path: Path) -> None:
    """Writes a backup at multiples of 10, a restart file at its end, and opens the newer one."""
    script = """total=0; name=restart_backup
[ ! -f $name -o restart_end -nt $name ] && name=restart_end
[ $1 = 0 ] || read total < $name
[ $1 != 0 ] || echo 1 > restart_grid
last=$(($2 / 10 * 10)); [ $last -le $1 ] || echo $((total + last - $1)) > restart_backup
sleep 0.02; echo $((total + $2 - $1)) > restart_end"""
    job_path = write_job(tmp_path, script, {}, 83, 8, state=["restart_*"])
    process = run_with_limits(job_path, {})
    assert_right_or_refused(process, tmp_path / "result_0/slice_00007/state/restart_end", 83)
