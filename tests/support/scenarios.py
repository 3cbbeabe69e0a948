"""The marker of a known issue, and the jobs and operations that several of its tests use."""

import contextlib
import os
import signal
import subprocess

import pytest

from support import faults
from support.harness import BUILD_DIRECTORY, poll_until, wait_until
from support.model_builders import compile_slab_plugin

HEARTBEAT_INTERVAL_S = 0.25
HEARTBEAT_OPTIONS = ("--heartbeat-interval-ms", int(1000 * HEARTBEAT_INTERVAL_S))
# About three times the repair delay of 14 intervals.
RECOVERY_TIMEOUT_S = 40 * HEARTBEAT_INTERVAL_S
FINAL_STATES = ("complete", "failed", "cancelled")
TINY_JOB = {
    "steps": 40,
    "slices": 4,
    "tolerance": 0,
    "splitting": False,
    "model": {"grid": [16, 12, 6]},
}
# Uses no processor time, and outlasts every test.
SLEEPING_JOB = TINY_JOB | {"steps": 4000, "cost": {"mode": "sleep", "step_cost_us": 1e6}}


class BrokenPromiseError(AssertionError):
    """The only exception that counts as an expected failure."""


def known_issue(issue_id, is_race=False):
    """Expects assert_promise to fail. A test that passes is an error, unless `is_race` is set."""
    return pytest.mark.xfail(reason=issue_id, raises=BrokenPromiseError, strict=not is_race)


def assert_promise(is_kept, observation):
    if not is_kept:
        raise BrokenPromiseError(observation)


def run_disabled_simulator_test(test_filter, failure_message="", program="simulator_test"):
    """The promise that one C++ test passes. Failures without `failure_message` are errors."""
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter={test_filter}"]
    process = subprocess.run(
        [BUILD_DIRECTORY / "test_bin" / program, *options],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    assert "1 test from 1 test suite ran" in process.stdout, process.stdout + process.stderr
    for failure in process.stdout.split(": Failure\n")[1:]:
        assert failure_message in failure, process.stdout
    assert_promise(process.returncode == 0, process.stdout)


def send_until_acknowledged(cluster, node_index, method, path, body=None):
    """Repeats the request until its status is 200, and returns that response's body."""

    def find_response():
        response = cluster.send_request(node_index, method, path, body)
        return response.status == 200 and response

    return wait_until(find_response).body


def submit_to_node(cluster, node_index, job, request_id="night"):
    body = {"request_id": request_id, "job": job}
    return send_until_acknowledged(cluster, node_index, "POST", "/v1/runs", body)["run_id"]


def complete_on_node(cluster, node_index, job=TINY_JOB, request_id="night"):
    run_id = submit_to_node(cluster, node_index, job, request_id)
    cluster.wait_for_state(run_id, "complete", node_index=node_index)
    return run_id


def get_member(cluster, member_index, observer_index=0):
    nodes = send_until_acknowledged(cluster, observer_index, "GET", "/v1/cluster")["nodes"]
    return next(node for node in nodes if node["name"] == f"node-{member_index}")


def kill_nodes(cluster, *node_indexes):
    for index in node_indexes:
        cluster.kill_node(index)


def assert_run_completes(cluster, run_id, node_index=0):
    """The promise that the node reports the run as complete within RECOVERY_TIMEOUT_S."""

    def is_complete():
        return cluster.get_status(run_id, node_index).get("state") == "complete"

    assert_promise(
        poll_until(is_complete, RECOVERY_TIMEOUT_S), cluster.get_status(run_id, node_index)
    )


@contextlib.contextmanager
def start_command(client, *arguments):
    """Kills the command's process group when the context ends."""
    with client.start(*arguments, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def has_exited(process, timeout_s):
    return poll_until(lambda: process.poll() is not None, timeout_s)


def compile_waiting_plugin(model_directory, resume_path, first_step_index=0):
    """Installs a slab model whose solves from `first_step_index` on wait for `resume_path`."""
    condition = f'first_step_index >= {first_step_index} && access("{resume_path}", F_OK) != 0'
    compile_slab_plugin(model_directory, f"while ({condition}) usleep(10000);")


def fill_disk_until_noticed(cluster, node_index):
    faults.fill_disk(cluster, node_index)
    metric = b"\nparareal_free_disk_bytes 0\n"
    wait_until(lambda: metric in cluster.send_request(node_index, "GET", "/metrics").body)


def upload_job_input(cluster, node_index, temperature=10):
    """Returns TINY_JOB with an uploaded initial state, and that state's digest."""
    initial_state = cluster.upload_array([temperature] * (16 * 12 * 6), node_index)
    model = TINY_JOB["model"] | {"inputs": {"initial_state": initial_state}}
    return TINY_JOB | {"model": model}, initial_state["sha256"]
