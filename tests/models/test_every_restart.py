"""Each restart of a run is compared with one launch, unless `check_every_restart` is false."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import Cluster
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import HEARTBEAT_OPTIONS
from support.shell_models import run_chain, run_serial, write_job

# Ice forms from step 7 on, and changes the total. The restart file lacks it.
ICE_SCRIPT = """total=0; ice=0; [ $1 = 0 ] || read total < restart.txt
step=$1; while [ $step != $2 ]; do step=$((step + 1))
  [ $step -lt 7 ] || ice=$((ice + 1)); total=$((total + 1 + ice))
done; echo $total > restart.txt"""


def test_late_dependence_on_restarts_fails_the_slice_that_ends_there(
    cluster: Cluster, tmp_path: Path
) -> None:
    job_path = write_job(tmp_path, ICE_SCRIPT, {}, 12, 6)
    message = "changes the model's state: steps 6 to 10 with a restart at step 8 differ"
    status = cluster.read_json("wait", cluster.submit(job_path), exit_code=1)
    assert message in status["error"]["message"]
    assert status["accepted_count"] == 3


def test_slice_before_a_failing_one_is_kept(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, "[ $2 -le 6 ] || exit 3; echo $2 > restart.txt", {})
    assert "in the launch from step 6 to 8" in run_serial(job_path, exit_code=1)
    path = tmp_path / "result/partial/slice_00002/state/restart.txt"
    assert path.read_text() == "6\n"


def test_model_that_cannot_launch_two_slices_needs_the_key(tmp_path: Path) -> None:
    def write_short_job(**keys: bool) -> Path:
        script = "[ $(($2 - $1)) -le 4 ] || exit 3; echo $2 > restart.txt"
        job_path = write_job(tmp_path, script, {}, 12, 3, **keys)
        job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
        return job_path

    assert "model.check_every_restart" in run_serial(write_short_job(), exit_code=1)
    run_serial(write_short_job(check_every_restart=False))
    assert (tmp_path / "result/slice_00002/state/restart.txt").read_text() == "12\n"


@pytest.mark.parametrize(
    ("checks_every_restart", "expected_work"), [(True, [8, 8, 4]), (False, [2, 2, 2])]
)
def test_work_counts_the_comparisons(
    checks_every_restart: bool, expected_work: list[int], tmp_path: Path
) -> None:
    keys = {"check_every_restart": checks_every_restart}
    run_chain(write_job(tmp_path, "echo $2 > restart.txt", {}, 8, 4, **keys), [])
    certificates = json.loads((tmp_path / "run_0/run.json").read_text())["slices"]
    assert [entry["work"] for entry in certificates[1:]] == expected_work


def test_launch_of_two_slices_may_write_a_restart_file_between_them(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < start; step=$1
while [ $step != $2 ]; do step=$((step + 1)); total=$((total + step))
  if [ $((step % 4)) = 0 -o $step = $2 ]; then echo $total > restart_$step; fi
done"""
    state = [{"write": "restart_*", "read": "start"}]
    job_path = write_job(tmp_path, script, {}, 12, 3, state=state)
    job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
    run_serial(job_path)
    assert (tmp_path / "result/slice_00002/state/restart_12").read_text() == "78\n"


def test_sampled_run_with_carried_files_need_not_launch_two_slices(tmp_path: Path) -> None:
    script = "[ $(($2 - $1)) -le 4 ] || exit 3; echo $2 > restart_$2"
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 12, 3, **keys)
    job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
    run_serial(job_path)


def test_sampled_run_with_carried_files_refuses_a_late_dependence(tmp_path: Path) -> None:
    script = ICE_SCRIPT.replace("< restart.txt", "< restart_$1").replace(
        "restart.txt", "restart_$2"
    )
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 12, 6, **keys)
    error = run_serial(job_path, exit_code=2, **UNISOLATED_ENVIRONMENT)
    assert "with a restart at step 8 differ" in error


@pytest.mark.parametrize(
    "statement",
    [
        "",
        "[ $1 = 0 -o -f restart_12 ] || exit 3",
        "[ $2 = 12 ] || echo $((total + $2 - $1 - 9)) > restart_$(($2 - 9))",
    ],
)
def test_sampled_run_that_opens_an_old_restart_file_is_refused(
    statement: str, tmp_path: Path
) -> None:
    """From step 108 on, the last match is not the newest file."""
    script = f"""total=0; for name in restart_*; do [ -f $name ] && read total < $name; done
{statement}
echo $((total + $2 - $1)) > restart_$2"""
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 132, 11, **keys)
    error = run_serial(job_path, exit_code=2, **UNISOLATED_ENVIRONMENT)
    assert "with a restart at step 108 differ" in error


def test_sampled_run_that_opens_a_stale_file_of_the_preceding_launch_is_refused(
    tmp_path: Path,
) -> None:
    """The launch that ends at step 8 writes restart_7 and then restart_0."""
    script = """total=0; for name in restart_*; do [ -f $name ] && read total < $name; done
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  echo $total > restart_$((step % 8))
done"""
    keys = {"state": ["restart_*"], "check_every_restart": False}
    job_path = write_job(tmp_path, script, {}, 10, 5, **keys)
    error = run_serial(job_path, exit_code=2, **UNISOLATED_ENVIRONMENT)
    assert "with a restart at step 8 differ" in error


@pytest.mark.parametrize(("last_step", "exit_code"), [(8, 0), (6, 1)])
def test_output_of_a_later_slice_is_printed_once(
    last_step: int, exit_code: int, tmp_path: Path
) -> None:
    script = f"[ $2 -le {last_step} ] || exit 3; echo steps $1-$2; echo $2 > restart.txt"
    output = run_serial(write_job(tmp_path, script, {}), exit_code)
    assert output.count(f"steps {last_step - 2}-{last_step}") == 1


def test_outage_during_a_comparison_repeats_no_earlier_slice(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """Four launches fail, from the first one that passes step 8."""
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=UNISOLATED_ENVIRONMENT)
    script = f"""directory={tmp_path}; read count < $directory/count
if [ $count -gt 0 -o $2 -gt 8 ]; then
  echo $((count + 1)) > $directory/count; echo $1 >> $directory/starts; [ $count -ge 4 ] || exit 3
fi; echo $2 > restart.txt"""
    (tmp_path / "count").write_text("0\n")
    cluster.complete_run(write_job(tmp_path, script, {}, 10, 5))
    assert "0" not in (tmp_path / "starts").read_text().split()


@pytest.mark.parametrize("start_step", [4, 6])
def test_output_that_is_truncated_only_in_the_saved_launch_is_refused(
    start_step: int, tmp_path: Path
) -> None:
    """The preceding task has launched that slice once before."""
    script = f"""step=$1
while [ $step != $2 ]; do step=$((step + 1)); echo 12345678 > out_$step; done
if [ $1 = {start_step} -a $2 = {start_step + 2} ]; then
  read count < {tmp_path}/count; echo $((count + 1)) > {tmp_path}/count
  [ $count != 1 ] || echo 1234 > out_$2
fi; echo $2 > restart.txt"""
    (tmp_path / "count").write_text("0\n")
    job_path = write_job(tmp_path, script, {}, outputs=["out_*"])
    assert f"out_{start_step + 2} has" in run_serial(
        job_path, exit_code=2, **UNISOLATED_ENVIRONMENT
    )
    assert not list(tmp_path.glob(f"result/**/out_{start_step + 2}"))
