"""Command models whose files do not show whether a restart is exact."""

import subprocess
from pathlib import Path

from support.harness import Client
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import assert_promise, known_issue
from support.shell_models import run_chain, write_job, write_record_job


def solve_job(job_path: Path) -> subprocess.CompletedProcess[str]:
    arguments = ["serial", job_path, "--raw", job_path.parent / "result"]
    process = Client(None, UNISOLATED_ENVIRONMENT).run(*arguments, exit_code=None)
    assert process.returncode == 0 or "restarting changes" in process.stderr, process.stderr
    return process


@known_issue("wrong-900")
def test_wrong_record_at_time_1_is_refused_without_later_inputs(tmp_path: Path) -> None:
    script = """if [ $1 -lt 2 -a $2 -ge 2 ]; then cat source_0 > out_$1.nc; fi
[ $1 != 2 ] || cat source_1 > out_$1.nc"""
    process = solve_job(write_record_job(tmp_path, script, [1, 1], 2, 4))
    assert_promise(process.returncode != 0, process.stderr)


@known_issue("hang-901")
def test_start_snapshots_may_count_their_time_from_each_launch(tmp_path: Path) -> None:
    process = solve_job(write_record_job(tmp_path, "cat source_$1 > out_$1.nc", [1800] * 4, 2, 4))
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-1172")
def test_only_two_later_launches_may_write_a_start_snapshot_at_time_0(tmp_path: Path) -> None:
    script = "case $1 in 2|4) cat source_$1 > out_$1.nc;; esac"
    process = solve_job(write_record_job(tmp_path, script, [0] * 8, 4, 99))
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-1177")
def test_start_snapshots_cause_no_launch_past_the_end(tmp_path: Path) -> None:
    """Records the launch in which a model may stop itself, instead of waiting for the stall."""
    script = f"echo $2 >> {tmp_path}/end_steps; cat source_$1 > out_$1.nc"
    assert solve_job(write_record_job(tmp_path, script, [0] * 6, 2, 99)).returncode == 0
    end_steps = [int(text) for text in (tmp_path / "end_steps").read_text().split()]
    assert_promise(max(end_steps) == 4, end_steps)


@known_issue("hang-902")
def test_sampled_run_with_carried_files_may_have_forcing_for_each_launch(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < restart_$1
echo $((total + ($1 / 4) * ($2 - $1))) > restart_$2"""
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 12, 3, **keys)
    job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
    process = solve_job(job_path)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-1021")
def test_continuation_may_inherit_the_pattern_of_a_cold_start_output(tmp_path: Path) -> None:
    script = "[ $1 != 0 ] || echo 1 > geometry.txt; echo $2 > restart.txt"
    job_path = write_job(tmp_path, script, {}, 2, 1, outputs=["geometry.txt"])
    process = run_chain(job_path, [{"steps": 2, "slices": 1, "step_multiple": 2}])[-1]
    assert process.returncode == 0 or "inherits model.outputs" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)
