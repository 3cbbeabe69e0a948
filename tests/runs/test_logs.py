"""`parareal logs`, through the command line and Python."""

import re
import shutil
import signal
from functools import partial
from pathlib import Path

import parareal
import pytest
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import TIMEOUT_S, Cluster, wait_until, write_job

MODEL = """
import os
import sys
import time

import numpy as np


class Model:
    version = "1"

    def __init__(self, config):
        self.failing_step = config.get_integer("failing_step", -1, -1, 1000)
        self.line_count = config.get_integer("line_count", 0, 0, 10**7)
        self.gate_path = config.get_text("gate_path", "")
        config.add_variable("mass", {"x": 4})

    def get_initial_state(self):
        return {"mass": np.ones(4)}

    def advance_fine(self, state, first_step_index, step_count):
        end = first_step_index + step_count
        print("".join(f"line {index:09}\\n" for index in range(self.line_count)), end="")
        sys.stdout.write(f"steps {first_step_index} to {end}\\n")
        while self.gate_path and end > 20 and not os.path.exists(self.gate_path):
            time.sleep(0.02)
        if first_step_index <= self.failing_step < end:
            sys.stdout.buffer.write(b"\\x1b[2J\\xff\\tdiverging\\n")
            raise ArithmeticError("the mass is negative")
        return state
"""


@pytest.fixture
def make_logging_job(tmp_path):
    """A job of four slices with 10 steps each, with these [model] keys."""
    (tmp_path / "talker.model.py").write_text(MODEL)

    def write_logging_job(slices: int = 4, **keys: object) -> Path:
        model = {"source": "talker.model.py", **keys}
        return Path(write_job(tmp_path / "job.toml", steps=10 * slices, slices=slices, model=model))

    return write_logging_job


def read_log(cluster: Cluster, run_id: str, *options: object) -> str:
    return str(cluster.run("logs", run_id, *options).stdout)


def has_all_slices(text: str) -> bool:
    return all(f"steps {step} to {step + 10}\n" in text for step in range(0, 40, 10))


def list_labelled_steps(text: str) -> set[tuple[int, int]]:
    """Returns each first step that the model has printed, with the slice of its header."""
    return {
        (int(section.partition(",")[0]), int(step))
        for section in text.split("--- slice ")[1:]
        for step in re.findall(r"steps (\d+)", section)
    }


def test_follow_prints_each_line_once_and_before_its_task_ends(
    start_cluster, model_environment, make_logging_job, tmp_path
):
    cluster = start_cluster(3, environment=model_environment)
    run_id = cluster.submit(make_logging_job(gate_path=str(tmp_path / "gate")))
    with cluster.start("logs", run_id, "--follow") as process:
        try:
            lines = list(iter(process.stdout.readline, "steps 20 to 30\n"))
            (tmp_path / "gate").touch()
            lines += ["steps 20 to 30\n", *process.stdout]
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()
    assert has_all_slices("".join(lines))
    stored_lines = read_log(cluster, run_id).splitlines(keepends=True)
    assert lines.count("steps 10 to 20\n") <= stored_lines.count("steps 10 to 20\n")

    run = parareal.Client(cluster.config_path).get_run(run_id)
    entries = [entry for entry in run.iterate_logs(follow=True) if entry.task == "fine"]
    assert list(dict.fromkeys((entry.slice_index, entry.text) for entry in entries)) == [
        (index, f"steps {10 * index} to {10 * index + 10}\n") for index in range(4)
    ]
    text = read_log(cluster, run_id, "--slice", 1)
    assert set(re.findall(r"^--- slice (\d+), \w+ on node-\d", text, re.MULTILINE)) == {"1"}
    assert "slice_count=4" in cluster.run("logs", run_id, "--slice", 4, exit_code=2).stderr
    assert cluster.send_request(0, "GET", f"/v1/runs/{run_id}/logs?cursor=x").status == 400


def test_log_of_a_failed_run_is_bounded_and_ends_with_the_cause(
    start_cluster, model_environment, make_logging_job
):
    cluster = start_cluster(3, environment=model_environment)
    run_id = cluster.submit(make_logging_job(slices=64, failing_step=635, line_count=40_000))
    cluster.run("wait", run_id, exit_code=1)
    wait_until(lambda: "the mass is negative" in read_log(cluster, run_id, "--slice", 63))
    expected_steps = {(index, 10 * index) for index in range(64)}
    wait_until(lambda: list_labelled_steps(read_log(cluster, run_id)) >= expected_steps)

    text = read_log(cluster, run_id)
    assert 1 << 20 < len(text) < 9 << 20
    assert list_labelled_steps(text) == expected_steps
    assert re.search(r"\[\d+ bytes omitted\]\nline \d{9}\n", text)
    assert "?[2J\ufffd    diverging\n" in text
    run = parareal.Client(cluster.config_path).get_run(run_id)
    assert "\x1b[2J\ufffd\tdiverging\n" in run.read_logs(slice_index=63)

    def get_log_size_bytes() -> int:
        return int((cluster.get_data_directory(0) / "logs.sqlite").stat().st_size)

    wait_until(lambda: get_log_size_bytes() > 1 << 20)
    run.delete()
    wait_until(lambda: get_log_size_bytes() < 1 << 20)


def test_log_outlives_its_compute_node_and_every_storage_disk(
    start_cluster, model_environment, make_logging_job
):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250, environment=model_environment)
    cluster.stop_nodes()
    for node_index in range(3):
        cluster.configure_node(node_index, solve_slots=0)
    cluster.start_nodes()
    process = cluster.start_compute_node("spot")
    run_id = cluster.complete_run(make_logging_job())
    process.send_signal(signal.SIGTERM)
    process.wait(TIMEOUT_S)
    text = read_log(cluster, run_id)
    assert has_all_slices(text)
    assert "fine on spot" in text

    for node_index in range(3):
        cluster.kill_node(node_index)
        assert read_log(cluster, run_id) == text
        shutil.rmtree(cluster.get_data_directory(node_index))
        cluster.start_nodes()
        wait_until((cluster.get_data_directory(node_index) / "logs.sqlite").exists)
    assert read_log(cluster, run_id) == text


def test_command_model_has_its_output_and_log_files_by_slice(cluster, tmp_path):
    script = COUNTER_SCRIPT + 'echo "printed $step"; [ $step != 6 ]\n'
    run_id = cluster.submit(write_counter_job(tmp_path / "job.toml", script=script))
    cluster.run("wait", run_id, exit_code=1)
    read_slice_log = partial(read_log, cluster, run_id[:8], "--slice")
    wait_until(lambda: "==> model.log <==\nended at step 6\n" in read_slice_log(2))
    wait_until(lambda: "ended at step 4\n" in read_slice_log(1))
    assert set(re.findall(r"printed (\d+)", read_slice_log(1))) == {"4"}
