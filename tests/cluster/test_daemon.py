"""parareald as a process: its start and end, its workers, and damage to its disk."""

import contextlib
import hashlib
import http.client
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path

import pytest
from support.harness import (
    BINARY_DIRECTORY,
    BUILD_DIRECTORY,
    TIMEOUT_S,
    compute_digests,
    is_process_running,
    parametrize_splitting,
    start_daemon,
    wait_until,
)
from support.isolation import UNISOLATED_ENVIRONMENT

TEST_MODELS = {"PARAREAL_MODEL_DIRECTORY": BUILD_DIRECTORY / "test_models"}
# Its states are larger than one chunk of a transfer.
LARGE_STATE_JOB = {
    "steps": 160,
    "slices": 8,
    "model": {"grid": [64, 48, 16]},
    "scheme": {"method": "multilevel"},  # By default, so short a job is solved serially.
}


def run_daemon(config_path):
    command = [BINARY_DIRECTORY / "parareald", "--config", config_path]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def get_node_directory(cluster, node_index):
    return Path(cluster.nodes[node_index]["data_directory"]).parent


def make_faulty_job(make_job, fault, **keys):
    model = {"name": "faulty", "fault": fault} | keys.pop("model", {})
    return make_job(steps=4, slices=2, model=model, **keys)


def test_needs_only_glibc():
    if "PARAREAL_SANITIZERS:STRING=\n" not in (BUILD_DIRECTORY / "CMakeCache.txt").read_text():
        pytest.skip("a sanitizer has a run-time library")
    output = subprocess.check_output(["ldd", BINARY_DIRECTORY / "parareald"], text=True)
    names = {Path(line.split()[0]).name.split(".")[0] for line in output.splitlines()}
    assert names <= {"libc", "libm", "linux-vdso", "ld-linux-x86-64"}


def test_invalid_configuration_exits_with_2(tmp_path):
    (tmp_path / "node.toml").write_text('data_directory = "data"\nsolve_slots = -1\n')
    process = run_daemon(tmp_path / "node.toml")
    assert process.returncode == 2
    assert "solve_slots=-1" in process.stderr


def test_second_process_cannot_use_data_directory(cluster):
    process = run_daemon(get_node_directory(cluster, 0) / "node.toml")
    assert process.returncode == 1
    assert "in use by another process" in json.loads(process.stderr)["message"]


@parametrize_splitting
def test_sigterm_under_load_exits_with_0_and_run_completes(start_cluster, make_job):
    cluster = start_cluster(3)
    cluster.kill_node(2)
    command = [BINARY_DIRECTORY / "parareald", "--config", "node.toml"]
    directory = get_node_directory(cluster, 2)
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "started" in json.loads(process.stderr.readline())["message"]
            run_id = cluster.submit(make_job(**LARGE_STATE_JOB, cost={"step_cost_us": 5000}))
            cluster.wait_for_slices(run_id, 1)
        finally:
            process.terminate()
        records = [json.loads(line) for line in process.stderr]
    assert process.returncode == 0
    assert records[-1]["message"] == "stopping on signal 15"
    cluster.start_nodes()
    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")


def test_last_log_line_of_a_retired_data_directory_names_the_cause(start_cluster, make_job):
    cluster = start_cluster(3)
    directory = get_node_directory(cluster, 2)
    cluster.kill_node(2)
    (directory / "data").rename(directory / "snapshot")
    cluster.start_nodes()
    cluster.make_client(2).complete_run(make_job())
    # The retirement may not be gossiped yet. A mode change gives the node's entry to a majority.
    for command in ("drain", "resume"):
        cluster.make_client(2).run("cluster", command, "node-2")
    cluster.kill_node(2)
    shutil.rmtree(directory / "data")
    (directory / "snapshot").rename(directory / "data")
    process = run_daemon(directory / "node.toml")
    assert process.returncode == 3
    assert "another data directory" in process.stderr.splitlines()[-1]


def test_killed_node_leaves_no_suspended_descendant(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2, environment=TEST_MODELS | UNISOLATED_ENVIRONMENT)
    pid_path = tmp_path / "pid"
    cluster.submit(make_faulty_job(make_job, "fork", model={"pid_file": str(pid_path)}))
    # Validation's probe, which has ended, wrote the file too.
    wait_until(lambda: pid_path.exists() and is_process_running(int(pid_path.read_text())))
    grandchild_pid = int(pid_path.read_text())
    worker_pid = os.getpgid(grandchild_pid)
    os.killpg(worker_pid, signal.SIGSTOP)
    cluster.kill_node(0)
    cluster.kill_node(1)
    wait_until(lambda: not is_process_running(worker_pid))
    wait_until(lambda: not is_process_running(grandchild_pid))


def test_crashing_and_hanging_models_fail_only_their_runs(start_cluster, make_job):
    cluster = start_cluster(2, environment=TEST_MODELS)
    run_ids_by_cause = {
        "signal 9": cluster.submit(make_faulty_job(make_job, "crash")),
        "solve_timeout_s": cluster.submit(make_faulty_job(make_job, "hang", solve_timeout_s=0.5)),
    }
    cluster.complete_run(make_job())
    for cause, run_id in run_ids_by_cause.items():
        cluster.run("wait", run_id, exit_code=1)
        assert cause in cluster.read_json("status", run_id)["error"]["message"]
    assert all(is_process_running(node["pid"]) for node in cluster.nodes)


def test_damaged_blobs_are_never_served_and_are_restored(start_cluster, make_job, tmp_path):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job(**LARGE_STATE_JOB))
    digests = [event["sha256"] for event in cluster.get_accepted_events(run_id)]
    cluster.kill_node(0)
    for index, path in enumerate((get_node_directory(cluster, 0) / "data/blobs").iterdir()):
        content = path.read_bytes()
        path.write_bytes(content[:-1] if index % 2 else content[::-1])
    cluster.start_nodes()

    cluster.make_client(0).run("fetch", run_id, "--raw", tmp_path / "result")
    assert compute_digests(tmp_path / "result") == digests

    def count_intact_copies(digest):
        paths = cluster.directory.glob(f"*/data/blobs/{digest}")
        expected = (tmp_path / f"result/slice_{digests.index(digest):05}.f64").read_bytes()
        try:
            return sum(path.read_bytes() == expected for path in paths)
        except FileNotFoundError:  # The node has just removed a damaged copy.
            return 0

    wait_until(lambda: all(count_intact_copies(digest) >= 2 for digest in digests))


def test_truncation_during_https_download_ends_only_the_download(start_cluster, make_job):
    cluster = start_cluster(2)
    run_id = cluster.complete_run(make_job(steps=1, slices=1, model={"grid": [200, 200, 50]}))
    (event,) = cluster.get_accepted_events(run_id)
    cluster.kill_node(0)
    directory = get_node_directory(cluster, 0)
    api_url = cluster.nodes[0]["api_url"].replace("http:", "https:")
    config = (directory / "node.toml").read_text()
    (directory / "node.toml").write_text(f'api_url = "{api_url}"\n{config}')
    request = urllib.request.Request(
        f"{api_url}/v1/runs/{run_id}/blobs/{event['sha256']}",
        headers={"Authorization": f"Bearer {cluster.get_token()}"},
    )
    context = ssl.create_default_context(cafile=cluster.directory / "cluster.crt")

    def start_download():
        with contextlib.suppress(urllib.error.URLError):  # The node is not ready yet.
            return urllib.request.urlopen(request, context=context)

    with start_daemon(directory / "node.toml") as daemon:
        with wait_until(start_download) as response:
            os.truncate(directory / "data/blobs" / event["sha256"], 0)
            with pytest.raises(http.client.IncompleteRead):
                response.read()
        with wait_until(start_download, timeout_s=30) as response:
            assert hashlib.sha256(response.read()).hexdigest() == event["sha256"]
        assert daemon.poll() is None


def test_uploaded_input_reaches_workers_on_other_nodes(cluster, make_job):
    first_run_id = cluster.complete_run(make_job(**LARGE_STATE_JOB))
    run_id = cluster.complete_run(make_job(**LARGE_STATE_JOB, continue_from=first_run_id))
    assert cluster.read_json("status", run_id)["accepted_count"] == LARGE_STATE_JOB["slices"]


def test_file_size_limit_fails_writes_and_not_the_daemon(start_cluster, make_job):
    cluster = start_cluster(4)
    pid = cluster.nodes[3]["pid"]
    original_limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (20000, original_limits[1]))
    job = make_job(steps=100, slices=4, model={"grid": [32, 24, 6]})
    cluster.make_client(0).complete_run(job)
    log_path = cluster.directory / "node-3/node.log"
    wait_until(lambda: "File too large" in log_path.read_text(), 20)

    resource.prlimit(pid, resource.RLIMIT_FSIZE, original_limits)
    cluster.make_client(3).complete_run(job)
