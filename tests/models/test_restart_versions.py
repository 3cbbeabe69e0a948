"""Restart files that a launch leaves behind, and the launches that the split check adds."""

from datetime import date, timedelta
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.command_models import read_files, write_command_job
from support.harness import Cluster
from support.shell_models import continue_pentad_model, run_chain, run_serial, write_job

# Opens the first match of its pattern, and counts the steps.
FIRST_MATCH_SCRIPT = """total=0
for name in restart_*; do [ -f $name ] && read total < $name; break; done
echo $((total + $2 - $1)) > restart_{suffix}"""


@pytest.mark.parametrize(
    ("suffix", "placeholder"),
    [("$(($2 * 3600 + 100000))", "{{end_step*3600+100000}}"), ("$(($2 / 2))x", "{{end_step//2}}x")],
)
def test_model_that_opens_the_first_restart_file_needs_a_placeholder(
    suffix: str, placeholder: str, tmp_path: Path
) -> None:
    script = FIRST_MATCH_SCRIPT.format(suffix=suffix)
    error = run_serial(write_job(tmp_path, script, {}, state=["restart_*"]), exit_code=2)
    assert "restarting changes the model's state" in error
    assert "a placeholder in model.state" in error
    run_serial(write_job(tmp_path, script, {}, state=[f"restart_{placeholder}"]))
    assert list(read_files(tmp_path / "result/slice_00003/state", "*").values()) == [b"8\n"]


@pytest.mark.parametrize("prefix", ["part_", "part_00"])
def test_numbered_part_of_a_state_is_never_lost(prefix: str, tmp_path: Path) -> None:
    """The launch to step 6 creates the second part, and keeps the first."""
    script = f"""total=0; part=0
[ -f restart/total ] && read total < restart/total
[ -f restart/{prefix}1 ] && read part < restart/{prefix}1
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + part))
  [ $step != 1 ] || {{ part=5; echo 5 > restart/{prefix}1; }}
  [ $step != 5 ] || echo 7 > restart/{prefix}2
done; echo $total > restart/total"""
    job_path = write_job(tmp_path, script, {"restart/.keep": ""}, state=["restart/*"])
    run_serial(job_path)
    assert (tmp_path / "result/slice_00003/state/restart/total").read_text() == "35\n"


def test_carried_file_keeps_the_clock_of_its_own_launch(tmp_path: Path) -> None:
    state = [{"write": "restart_*.nc", "expected": {"time": "{{end_step}}"}}]
    script = "cat source_$2 > restart_$(($2 / 2)).nc"
    job_path = write_job(tmp_path, script, {}, steps=6, slices=3, state=state)
    for step in range(7):
        with netCDF4.Dataset(tmp_path / f"model/source_{step}", "w") as dataset:
            dataset.createVariable("time", "f8")[...] = step
    run_serial(job_path)


@pytest.mark.parametrize(
    ("first_rule", "script", "exit_code"),
    [
        ({}, "echo nDims = 1", 0),
        ({"type": "<f4"}, "head -c 4 /dev/zero", 0),
        ({}, "head -c 4 /dev/zero", 1),
    ],
)
def test_type_of_a_later_rule_applies_only_to_a_binary_file_without_one(
    first_rule: dict[str, str], script: str, exit_code: int, tmp_path: Path
) -> None:
    state = [{"write": "pickup.meta"} | first_rule, {"write": "pickup.*", "type": "<f8"}]
    script += " > pickup.meta; head -c 8 /dev/zero > pickup.data"
    error = run_serial(write_job(tmp_path, script, {}, state=state), exit_code=exit_code)
    assert ("pickup.meta has 4 bytes" in error) == (exit_code != 0)


def test_rule_with_two_wildcards_renames_the_start_state(tmp_path: Path) -> None:
    """Like MITgcm, the model does not truncate a pickup, which shrinks."""
    script = "[ $1 = 0 ] || [ -f pickup_flt.start.001.data ] || exit 1\n"
    script += "head -c $((20 - $2)) /dev/zero 1<> pickup_flt.ckptA.001.data"
    state = [{"write": "pickup*.ckptA*.data", "read": "pickup*.start*.data"}]
    run_serial(write_job(tmp_path, script, {}, state=state))
    final_state = read_files(tmp_path / "result/slice_00003/state", "*")
    assert final_state == {"pickup_flt.ckptA.001.data": bytes(12)}


def test_solve_timeout_applies_to_each_launch(cluster: Cluster, tmp_path: Path) -> None:
    """The check runs 11 launches in the task of the slice from step 8."""
    script = "sleep 0.6; echo $2 > restart.txt\n"
    script += "for s in 1 9; do [ $1 -lt $s -a $s -le $2 ] && echo $s > mean_$s; done; :"
    job_path = write_job(tmp_path, script, {}, 9, 9, outputs=["mean_*"], check_every_restart=False)
    job_path.write_text(f"solve_timeout_s = 6\n{job_path.read_text()}")
    assert cluster.read_json("wait", cluster.submit(job_path))["state"] == "complete"


def test_solve_timeout_ends_a_long_launch(cluster: Cluster, tmp_path: Path) -> None:
    job_path = write_job(tmp_path, "sleep 600", {})
    job_path.write_text(f"solve_timeout_s = 1\n{job_path.read_text()}")
    status = cluster.read_json("wait", cluster.submit(job_path), exit_code=1)
    assert "solve_timeout_s=1" in status["error"]["message"]


@pytest.mark.parametrize(
    ("origin", "is_monthly", "start_step", "slice_steps", "slices", "expected_state"),
    [
        (date(2000, 1, 1), True, 365, 365, 1, "failed"),  # From 2000-12-31.
        (date(1979, 4, 1), True, 305, 61, 3, "failed"),  # From 1980-01-31, with aligned restarts.
        (date(1979, 4, 1), True, 61, 61, 1, "complete"),
        (date(2000, 4, 1), False, 60, 30, 1, "complete"),  # Means over 30 days, from 2000-05-31.
        (date(2000, 1, 1), False, 360, 360, 1, "complete"),
    ],
)
def test_continuation_inside_a_month_is_refused_only_with_monthly_means(
    cluster: Cluster,
    origin: date,
    is_monthly: bool,
    start_step: int,
    slice_steps: int,
    slices: int,
    expected_state: str,
    tmp_path: Path,
) -> None:
    """Each output is the number of steps that its mean covers."""
    end_steps = [
        str(step)
        for step in range(1, 800)
        if ((origin + timedelta(step)).day == 1 if is_monthly else step % 30 == 0)
    ]
    script = f"""first=$1; for s in {" ".join(end_steps)}; do
  if [ $1 -lt $s -a $s -le $2 ]; then echo $((s - first)) > mean_$s; first=$s; fi
done; echo $2 > restart.txt"""
    clock: dict[str, Any] = {"dt_s": 86400, "start_date": str(origin)}
    job_path = write_job(tmp_path, script, {}, start_step, 1, outputs=["mean_*"], **clock)
    job = {"steps": slice_steps * slices, "slices": slices, "step_multiple": slice_steps}
    job["continue_from"] = cluster.complete_run(job_path)
    run_id = cluster.submit(write_command_job(tmp_path / "next.toml", job))
    status = cluster.read_json("wait", run_id, exit_code=int(expected_state == "failed"))
    assert status["state"] == expected_state
    if expected_state == "failed":
        assert "inside a month" in status["error"]["message"]


def test_template_that_relies_on_step_multiple_is_continued_inside_a_month(tmp_path: Path) -> None:
    exit_code, error = continue_pentad_model(tmp_path, 10, "{{step_count/5:d}}")
    assert exit_code == 0, error


@pytest.mark.parametrize("last_step", [999, 270])
def test_model_with_pentad_means_is_continued_by_90_days_inside_a_month(
    last_step: int, tmp_path: Path
) -> None:
    """The model's forcing ends at `last_step`."""
    exit_code, error = continue_pentad_model(tmp_path, 90, "{{step_count}}", last_step)
    assert exit_code == 0, error


@pytest.mark.parametrize("last_step", [999, 270])
def test_model_with_quarterly_means_is_not_continued_inside_a_month(
    last_step: int, tmp_path: Path
) -> None:
    script = f"""[ $2 -le {last_step} ] || exit 3
first=$1; for s in 90 181 273 365 455; do
  if [ $1 -lt $s -a $s -le $2 ]; then echo $((s - first)) > mean_$s; first=$s; fi
done; echo $2 > restart.txt"""
    clock: dict[str, Any] = {"dt_s": 86400, "start_date": "2001-01-01"}
    job_path = write_job(tmp_path, script, {}, 180, 1, outputs=["mean_*"], **clock)
    processes = run_chain(job_path, [{"steps": 90, "slices": 1, "step_multiple": 90}])
    assert processes[-1].returncode == 2
    assert "inside a month" in processes[-1].stderr
