"""The checks of docs/restart-checks.md, on a cluster and in `model check`."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.command_models import (
    COUNTER_SCRIPT,
    build_example,
    read_files,
    write_command_job,
    write_counter_job,
)
from support.harness import Client, Cluster, wait_until


@pytest.fixture(scope="module")
def example_job(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
    job = build_example(tmp_path_factory.mktemp("example"))
    job["model"]["variables"] |= {"grid_size": 16, "mean_steps": 4}
    return job | {"steps": 24, "slices": 3, "slots_per_solve": 1, "step_multiple": 4}


def read_run_error(cluster: Cluster, job_path: Path) -> dict[str, Any]:
    """Returns the error of a run, which must have reported no slice."""
    status = cluster.read_json("wait", cluster.submit(job_path), exit_code=1)
    assert status["accepted_count"] == 0
    return dict(status["error"])


def read_check_failure(job_path: Path) -> str:
    report = Client(None).read_json("model", "check", job_path, exit_code=1)
    assert not report["passed"]
    return str(report["checks"][0]["detail"])


def test_stamps_change_no_digest(
    cluster: Cluster, example_job: dict[str, Any], tmp_path: Path
) -> None:
    job_path = write_command_job(tmp_path / "job.toml", example_job)
    run_id = cluster.complete_run(job_path)
    cluster.run("verify", run_id, "--recompute")
    cluster.run("fetch", run_id, "--raw", tmp_path / "result")
    assert len(read_files(tmp_path / "result", "*/outputs/*")) == 6
    with netCDF4.Dataset(tmp_path / "result/slice_00002/state/restart.nc") as dataset:
        assert dataset.ncattrs() == ["title"]
    # Besides its three slices, the run solves slice 0 again, with a restart. Each of its two
    # restarts takes three more slices, and the last slice is repeated.
    assert cluster.read_json("status", run_id)["work_ratio"] == pytest.approx(11 / 3)


def test_boundary_inside_an_averaging_period_is_refused(
    cluster: Cluster, example_job: dict[str, Any], tmp_path: Path
) -> None:
    job_path = write_command_job(
        tmp_path / "job.toml", example_job | {"slices": 4, "step_multiple": 1}
    )
    error = read_run_error(cluster, job_path)
    assert error["code"] == "model_failure"
    assert "restarting changes the model's outputs" in error["message"]
    assert "Set step_multiple" in error["message"]


def test_blow_up_and_wrong_clock_fail(example_job: dict[str, Any], tmp_path: Path) -> None:
    def check_model(**keys: object) -> str:
        job = example_job | {"steps": 1200, "model": example_job["model"] | keys}
        return read_check_failure(write_command_job(tmp_path / "job.toml", job))

    assert "restart.nc has the non-finite value" in check_model(dt_s=1e6)
    rule = example_job["model"]["state"][0] | {"expected": {"time": "{{end_step}}"}}
    assert "restart.nc has time=24000; expected 400" in check_model(state=[rule])


def test_model_check_accepts_exact_restarts(tmp_path: Path) -> None:
    report = Client(None).read_json("model", "check", write_counter_job(tmp_path / "job.toml"))
    assert report["checks"] == [
        {
            "name": "restart",
            "verdict": "passed",
            "detail": "steps 0 to 4 give the same state and outputs with a restart at step 2 as in "
            "one launch",
        }
    ]


def test_step_multiple_repairs_a_model_that_restarts_only_at_even_steps(tmp_path: Path) -> None:
    script = COUNTER_SCRIPT.replace("\nstep=", "\nsum=$((sum + {{start_step % 2}}))\nstep=")
    # The first boundary, step 2, is even, but later ones are odd.
    job_path = write_counter_job(tmp_path / "job.toml", script=script, steps=10)
    assert "restarting changes the model's state" in read_check_failure(job_path)
    refusal = Client(None).run("serial", job_path, "--raw", tmp_path / "result", exit_code=2)
    assert "Set step_multiple" in refusal.stderr
    assert not (tmp_path / "result").exists()
    write_counter_job(job_path, script=script, steps=10, step_multiple=2)
    Client(None).run("model", "check", job_path)


def test_output_that_first_appears_after_the_check_needs_its_own_pattern(
    cluster: Cluster, tmp_path: Path
) -> None:
    def write_job(total: str, *patterns: str) -> Path:
        script = COUNTER_SCRIPT.replace(
            "done\n", f"  if [ $step = 7 ]; then echo {total} > annual_$step.txt; fi\ndone\n"
        )
        return write_counter_job(tmp_path / "job.toml", {"outputs": ["*.txt", *patterns]}, script)

    # Like a mean without restarted sums, this depends on the launch's first step.
    partial_total = "$((step - {{start_step}}))"
    status = cluster.read_json("wait", cluster.submit(write_job(partial_total)), exit_code=1)
    assert status["accepted_count"] <= 3
    assert 'Add "annual_*.txt" to model.outputs' in status["error"]["message"]
    refusal = Client(None).run("serial", tmp_path / "job.toml", "--raw", tmp_path, exit_code=2)
    assert 'Add "annual_*.txt" to model.outputs' in refusal.stderr
    assert "annual_7.txt differs" in read_check_failure(write_job(partial_total, "annual_*.txt"))
    cluster.complete_run(write_job("$sum", "annual_*.txt"))


def make_mean_script(*periods: int) -> str:
    """Writes the number of steps that each mean has covered, which a restart resets."""
    lines = [
        f"  count=$((step - {{{{start_step}}}})); [ $((step % {period})) = 0 ] &&"
        f" echo $((count < {period} ? count : {period})) > mean{period}d_$step.txt\n"
        for period in periods
    ]
    return COUNTER_SCRIPT.replace("done\n", "".join(lines) + "done\n")


def test_mean_whose_name_differs_only_in_digits_is_checked(tmp_path: Path) -> None:
    def run_serial(*patterns: str, exit_code: int, **keys: int) -> str:
        model = {"outputs": ["mean*", *patterns]}
        job_path = write_counter_job(tmp_path / "job.toml", model, make_mean_script(2, 8), **keys)
        result_directory = tmp_path / f"result_{exit_code}"
        return (
            Client(None)
            .run("serial", job_path, "--raw", result_directory, exit_code=exit_code)
            .stderr
        )

    assert 'Add "mean8d_*.txt" to model.outputs' in run_serial(exit_code=2)
    assert "Set step_multiple" in run_serial("mean8d_*.txt", exit_code=2)
    run_serial("mean8d_*.txt", exit_code=0, steps=24, slices=3, step_multiple=8)
    assert set(read_files(tmp_path / "result_0", "*/outputs/mean8d_*").values()) == {b"8\n"}


def test_start_of_a_continuation_with_one_slice_is_checked(tmp_path: Path) -> None:
    def run_continuation(start_step: int, exit_code: int, **keys: int) -> str:
        job_path = write_counter_job(
            tmp_path / "job.toml",
            {"outputs": ["mean*"]},
            make_mean_script(4),
            steps=start_step,
            slices=1,
        )
        Client(None).run("serial", job_path, "--raw", tmp_path / f"first_{start_step}")
        source = {"path": f"first_{start_step}/slice_00000"}
        job = {"steps": 6, "slices": 1, "continue_from": source, "model": {"directory": "counter"}}
        write_command_job(job_path, job | keys)
        return (
            Client(None)
            .run("serial", job_path, "--raw", tmp_path / "next", exit_code=exit_code)
            .stderr
        )

    assert "Set step_multiple" in run_continuation(6, exit_code=2)
    run_continuation(8, exit_code=0, step_multiple=4)
    assert read_files(tmp_path / "next", "*/outputs/*") == {
        "slice_00000/outputs/mean4d_12.txt": b"4\n"
    }


def test_output_with_a_date_is_named(tmp_path: Path) -> None:
    script = COUNTER_SCRIPT + "date +%F > date.txt\n"
    job_path = write_counter_job(tmp_path / "job.toml", {"outputs": ["*.txt"]}, script)
    (tmp_path / "counter/command.bundle.toml").write_text('programs = ["date"]')
    detail = read_check_failure(job_path)
    assert "wrote different files: date.txt differs" in detail
    assert "model.logs" in detail


def test_error_quotes_the_log_lines_with_the_cause(cluster: Cluster, tmp_path: Path) -> None:
    script = "#!/bin/sh\necho '*** ERROR: no pickup {{increment}}' > model.log\necho timings\n"
    message = read_run_error(cluster, write_counter_job(tmp_path / "job.toml", script=script))[
        "message"
    ]
    assert 'no log contains model.success="ended at step"' in message
    assert message.endswith("model.log: *** ERROR: no pickup 3")
    assert "timings" not in message


def test_launch_without_progress_is_ended(tmp_path: Path) -> None:
    script = "#!/bin/sh\necho waiting for rank {{increment}}\nwhile :; do :; done\n"
    job_path = write_counter_job(tmp_path / "job.toml", {"progress_timeout_s": 2}, script)
    detail = read_check_failure(job_path)
    assert "model.progress_timeout_s=2" in detail
    assert "waiting for rank 3" in detail


def test_stopped_rank_is_ended(tmp_path: Path) -> None:
    script = "#!/bin/sh\n/bin/sh -c 'kill -STOP $$'\necho {{increment}}\n"
    detail = read_check_failure(write_counter_job(tmp_path / "job.toml", script=script))
    assert "its process 'sh' has been stopped" in detail


def test_later_slices_are_launched_once(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """A node starts the next slice before its owner asks, so both must form the same task."""
    cluster = start_cluster(2)
    # Only this node has enough slots, so no other can hedge a launch.
    cluster.start_compute_node("wide", solve_slots=4)
    wait_until(lambda: len(cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]) == 3)
    script = COUNTER_SCRIPT + "echo launch to step {{end_step}}.\n"
    cost = {"step_cost_us": 100_000, "mode": "sleep"}
    job_path = write_counter_job(tmp_path / "job.toml", {}, script, cost=cost, slots_per_solve=2)
    run_id = cluster.complete_run(job_path)
    wait_until(lambda: "launch to step 8." in cluster.run("logs", run_id).stdout)
    assert cluster.run("logs", run_id).stdout.count("launch to step 6.") == 1
