"""Solves that are split over gangs of slots, on a cluster of real processes."""

import collections
import contextlib
import json
import math
import os
import signal
import time
import urllib.request
from pathlib import Path

import pytest
from support.harness import (
    BUILD_DIRECTORY,
    TIMEOUT_S,
    Client,
    assert_within_bounds,
    compute_digests,
    format_toml,
    wait_until,
)

TILED_MODELS = {"PARAREAL_MODEL_DIRECTORY": BUILD_DIRECTORY / "tiled_test_model"}
GANG_JOB = {
    "steps": 480,
    "slices": 24,
    "tolerance": 0,
    "splitting": True,
    "model": {"grid": [48, 40, 6], "convection": True},
}


def make_cost(serial_time_s):
    return {"step_cost_us": 1e6 * serial_time_s / GANG_JOB["steps"], "mode": "sleep"}


def read_metric(cluster, node, name):
    headers = {"Authorization": f"Bearer {cluster.get_token()}"}
    request = urllib.request.Request(node["api_url"] + "/metrics", headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        lines = response.read().decode().splitlines()
    (value,) = [float(line.split()[-1]) for line in lines if line.startswith(f"parareal_{name}")]
    return value


def sum_metric(cluster, name):
    return sum(read_metric(cluster, node, name) for node in cluster.nodes)


def compute_serial_digests(job_path, directory):
    Client().run("serial", job_path, "--raw", directory)
    return compute_digests(directory)


def get_run_digests(cluster, run_id):
    return [event["sha256"] for event in cluster.get_accepted_events(run_id)]


def get_largest_gang_size(cluster, run_id, trace_path):
    """The most tiles of one slice that were in progress at one time, per collector."""
    cluster.run("trace", run_id, "--output", trace_path)
    tiles_by_slice = collections.defaultdict(list)
    collectors = []
    for event in json.loads(trace_path.read_text())["traceEvents"]:
        arguments = event.get("args", {})
        role = arguments.get("role") if arguments.get("run_id") == run_id else None
        if role == "member":
            tiles_by_slice[arguments["slice_index"]].append(event)
        elif role == "collector":
            collectors.append(event)

    def count_active_events(events, time_us):
        return sum(0 <= time_us - event["ts"] < event["dur"] for event in events)

    sizes = [
        count_active_events(tiles, tile["ts"]) / max(1, count_active_events(collectors, tile["ts"]))
        for tiles in tiles_by_slice.values()
        for tile in tiles
    ]
    return math.ceil(max(sizes, default=1))


def find_member_pid(node):
    """Returns a worker of the node that has a member's network thread, or None."""
    for pid in Path(f"/proc/{node['pid']}/task/{node['pid']}/children").read_text().split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            thread_names = [path.read_text() for path in Path(f"/proc/{pid}").glob("task/*/comm")]
            if "gang-network\n" in thread_names:
                return int(pid)
    return None


def test_result_does_not_depend_on_max_gang_size(start_cluster, make_job, tmp_path):
    cluster = start_cluster(4, "--solve-slots", 5)
    expected_digests = compute_serial_digests(make_job(**GANG_JOB), tmp_path / "serial")
    for max_size, serial_time_s, expected_sizes in [
        (1, 0.3, [1]),
        (3, 2, [2, 3]),
        (16, 12, range(4, 17)),
        (None, 16, range(4, 21)),
    ]:
        limit = {"max_gang_size": max_size} if max_size else {}
        run_id = cluster.complete_run(make_job(**GANG_JOB, **limit, cost=make_cost(serial_time_s)))
        assert get_run_digests(cluster, run_id) == expected_digests
        assert get_largest_gang_size(cluster, run_id, tmp_path / f"{run_id}.json") in expected_sizes
    for node in cluster.nodes:
        busy_time_s = read_metric(cluster, node, "gang_busy_seconds_total")
        assert busy_time_s <= read_metric(cluster, node, "gang_member_seconds_total")
    assert sum_metric(cluster, "gang_busy_seconds_total") > 15


@pytest.mark.parametrize("has_shared_memory_links", [False, True], ids=["tls", "shared-memory"])
def test_links_between_nodes_follow_the_setting(
    start_cluster, make_job, tmp_path, has_shared_memory_links
):
    cluster = start_cluster(2)
    cluster.stop_nodes()
    cluster.configure_node(0, shared_memory_links=True)
    cluster.configure_node(1, shared_memory_links=has_shared_memory_links)
    cluster.start_nodes()
    job_path = make_job(**GANG_JOB, cost=make_cost(4))
    expected_digests = compute_serial_digests(job_path, tmp_path / "serial")
    assert get_run_digests(cluster, cluster.complete_run(job_path)) == expected_digests
    run_id = cluster.submit(make_job(**GANG_JOB | {"slices": 480}, cost=make_cost(240)))
    cluster.wait_for_slices(run_id, 2)

    def list_shared_memory_use():
        pids = [find_member_pid(node) for node in cluster.nodes]
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            maps = [Path(f"/proc/{pid}/maps").read_text() for pid in pids]
            return sorted("parareal-gang-link" in text for text in maps)
        return None

    # The member on the driver's node always shares memory with it.
    wait_until(lambda: list_shared_memory_use() == [has_shared_memory_links, True])


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_member_fault_does_not_change_result(start_cluster, make_job, tmp_path, signal_number):
    cluster = start_cluster(3, "--solve-slots", 2, "--heartbeat-interval-ms", 250)
    job_path = make_job(**GANG_JOB, cost=make_cost(15))
    run_id = cluster.submit(job_path)
    # A replacement worker may not be solving yet, so each fault is on its own node.
    for slice_count, node in zip([2, 8], cluster.nodes, strict=False):
        cluster.wait_for_slices(run_id, slice_count)
        attempt_count = sum_metric(cluster, "gang_attempts_total")
        os.kill(wait_until(lambda node=node: find_member_pid(node)), signal_number)
        wait_until(lambda count=attempt_count: sum_metric(cluster, "gang_attempts_total") > count)
    assert get_run_digests(cluster, run_id) == compute_serial_digests(job_path, tmp_path / "serial")


def test_long_solves_run_in_parts_with_the_same_result(start_cluster, make_job, tmp_path):
    """The gang starts on one slot, and grows within a slice."""
    cluster = start_cluster(2, "--heartbeat-interval-ms", 250)
    keys = GANG_JOB | {"steps": 479, "slices": 6}
    job_path = make_job(**keys, cost=make_cost(60))
    run_ids = [cluster.submit(job_path) for _ in range(2)]
    cluster.wait_for_slices(run_ids[0], 3)
    cluster.run("cancel", run_ids[1])
    assert get_run_digests(cluster, run_ids[0]) == compute_serial_digests(
        job_path, tmp_path / "serial"
    )
    cluster.run("trace", run_ids[0], "--output", tmp_path / "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    expected = {"run_id": run_ids[0], "role": "collector", "outcome": "finished"}
    assert sum(expected.items() <= event.get("args", {}).items() for event in events) > 6


def test_split_check_covers_the_layout_of_a_grown_gang(start_cluster, tmp_path):
    """The model omits halo corners, which changes its result on 4 tiles but not on 2."""
    cluster = start_cluster(2, environment=TILED_MODELS)
    job_path = tmp_path / "job.toml"
    model = {"name": "uneven", "step_us": 200_000, "omits_corners": 1}
    job_path.write_text(format_toml({"tolerance": 0, "steps": 9000, "slices": 900, "model": model}))
    run_id = cluster.submit(job_path)
    cluster.wait_for_slices(run_id, 3)
    cluster.start_nodes("--nodes", 4)
    run = cluster.read_json("wait", run_id, exit_code=1)
    assert run["error"]["code"] == "split_changes_result"
    assert run["accepted_count"] < 300  # The second comparison of whole slices is later.


def test_default_parareal_run_survives_a_node_loss(start_cluster, make_job, tmp_path):
    cluster = start_cluster(5, "--solve-slots", 4, "--heartbeat-interval-ms", 250)
    cost = {"step_cost_us": 1000, "mode": "sleep"}
    model = {"grid": [32, 24, 6]}
    job_path = make_job(steps=51200, slices=128, splitting=True, model=model, cost=cost)
    run_id = cluster.submit(job_path)
    wait_until(lambda: sum_metric(cluster, "gang_task_work_steps_total") > 0)
    cluster.wait_for_slices(run_id, 8)
    cluster.kill_node(4)
    assert cluster.read_json("wait", run_id)["error_bound"] > 0  # It was parallel in time.
    assert_within_bounds(cluster, job_path, run_id, tmp_path, 1e-3)
    expected_slices = cluster.read_json("run", "--in-process", job_path)["slices"]
    assert get_run_digests(cluster, run_id) == [entry["sha256"] for entry in expected_slices]


def test_resizing_gangs_with_long_tasks_causes_no_failure(start_cluster, make_job, tmp_path):
    """Two gangs yield 12 of their 16 slots to an urgent run, and get them back.

    The heartbeat interval is the default, so the failure timeout is 6 s. A task takes 15 s on a
    gang of 8, and 60 s on a gang of 2. The urgent run takes 20 s.
    """
    cluster = start_cluster(16)
    step_cost_s, steps_per_slice = 1.2, 100
    job_paths, gang_sizes = {}, collections.defaultdict(list)

    def submit_run(slice_count, **keys):
        keys |= {"steps": slice_count * steps_per_slice, "slices": slice_count}
        cost = {"step_cost_us": 1e6 * step_cost_s, "mode": "sleep"}
        job_path = make_job(**(GANG_JOB | keys), cost=cost)
        run_id = cluster.submit(job_path)
        job_paths[run_id] = job_path
        return run_id

    def sample_runs():
        time.sleep(0.25)
        assert sum_metric(cluster, "gang_failures_total") == 0
        assert sum_metric(cluster, "hedged_tasks_total") == 0
        nodes = cluster.read_json("cluster", "status")["nodes"]
        assert [node for node in nodes if "model_faults" in node or not node["alive"]] == []
        runs = cluster.read_json("list")["runs"]
        for run in runs:
            assert "stall_cause" not in run
            gang_sizes[run["run_id"]].append(run.get("gang_size", 0))
        return runs

    normal_ids = [submit_run(4) for _ in range(2)]
    wait_until(lambda: all(run["accepted_count"] for run in sample_runs()), TIMEOUT_S)
    urgent_id = submit_run(2, priority="urgent", max_gang_size=12)
    wait_until(lambda: all("finished_at_ms" in run for run in sample_runs()), TIMEOUT_S)

    assert max(gang_sizes[urgent_id]) == 12
    for run_id in normal_ids:
        sizes = gang_sizes[run_id][gang_sizes[urgent_id].index(12) :]
        shrink_index = [size <= 4 for size in sizes].index(True)
        assert max(sizes[shrink_index:]) >= 8
    computed_step_count = sum(
        sum_metric(cluster, f"{work}_work_steps_total")
        + sum_metric(cluster, f"{role}_abandoned_seconds_total") / step_cost_s
        for work, role in [("task", "task"), ("gang_tile", "gang")]
    )
    step_count = sum(run["step_count"] for run in sample_runs())
    assert 0.99 <= computed_step_count / step_count <= 1.1
    for run_id, job_path in job_paths.items():
        expected_digests = compute_serial_digests(job_path, tmp_path / run_id)
        assert get_run_digests(cluster, run_id) == expected_digests


def test_solve_of_several_slots_excludes_other_solves(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2, "--solve-slots", 3)
    job_path = make_job(**GANG_JOB, slots_per_solve=2, cost=make_cost(1))
    start_time_s = time.monotonic()
    run_ids = [cluster.submit(job_path) for _ in range(6)]
    cluster.run("wait", *run_ids)
    # A node has room for one such solve, so six runs of 1 s need 3 s.
    assert time.monotonic() - start_time_s >= 3
    expected_digests = compute_serial_digests(job_path, tmp_path / "serial")
    assert get_run_digests(cluster, run_ids[0]) == expected_digests
