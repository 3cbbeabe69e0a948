"""A run resumes from its last saved slice that has a copy, with the same bits."""

import json
import time

import pytest
from support.harness import parse_node_indexes, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    TINY_JOB,
    kill_nodes,
    send_until_acknowledged,
    submit_to_node,
)

NODE_COUNT = 9
LOST_OWNER_COUNT = 4
JOB = {
    "steps": 2400,
    "slices": 24,
    "splitting": True,
    "cost": {"mode": "sleep", "step_cost_us": 8000},
    "output": {"means": "month"},
}
NARROW_WINDOW = {"initial_window": 2, "window": 2}
METHOD_KEYS = {
    "sequential": {"tolerance": 0},
    "single-sweep": {
        "tolerance": 0.1,
        "scheme": {"method": "single-sweep", "segment_slices": 3, "max_work_ratio": 3}
        | NARROW_WINDOW,
    },
    "multilevel": {
        "splitting": False,
        "cost": {"mode": "sleep", "step_cost_us": 3000},
        "scheme": {"method": "multilevel", "segment_slices": 2, "initial_window": 3, "window": 3},
    },
}


def list_latest_owners(slices):
    names = [name for entry in reversed(slices) for name in entry["holders"]]
    return set(list(dict.fromkeys(names))[:LOST_OWNER_COUNT])


def read_fine_solves(cluster, node_indexes):
    """Returns the slice index of each fine solve that has ended on these nodes, by trace event."""
    return {
        (index, json.dumps(event)): event["args"]["slice_index"]
        for index in node_indexes
        for event in send_until_acknowledged(cluster, index, "GET", "/v1/trace")["traceEvents"]
        if event["args"].get("kind") == "fine"
    }


@pytest.mark.parametrize("method", METHOD_KEYS)
def test_loss_of_consecutive_owners_repeats_only_slices_without_a_copy(
    start_cluster, make_job, method
):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    job_path = make_job(**JOB | METHOD_KEYS[method])
    expected = cluster.read_json("run", "--in-process", job_path)
    run_id = cluster.submit(job_path)
    cluster.wait_for_slices(run_id, 8)
    slices = cluster.list_slices(run_id)
    lost_names = list_latest_owners(slices)
    kill_nodes(cluster, *parse_node_indexes(lost_names))
    survivor_indexes = sorted(set(range(NODE_COUNT)) - set(parse_node_indexes(lost_names)))
    earlier_solves = read_fine_solves(cluster, survivor_indexes)
    assert len(slices) < JOB["slices"]

    status = cluster.wait_for_state(run_id, "complete", node_index=survivor_indexes[0])
    solves = read_fine_solves(cluster, survivor_indexes)
    solved_indexes = {solves[event] for event in solves.keys() - earlier_solves.keys()}
    intact_indexes = {
        entry["slice_index"]
        for entry in slices
        if set(entry["holders"]) - lost_names and set(entry["start_holders"]) - lost_names
    }
    assert JOB["slices"] - 1 in solved_indexes
    assert not solved_indexes & intact_indexes
    assert status["work_ratio"] == expected["work_ratio"]
    events = cluster.get_accepted_events(run_id)
    assert [(event["sha256"], event["error_bound"]) for event in events] == [
        (entry["sha256"], entry["error_bound"]) for entry in expected["slices"]
    ]


def test_status_shows_the_recomputation_that_a_run_awaits(start_cluster, make_job):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    cost = {"mode": "sleep", "step_cost_us": 15000}
    run_id = cluster.submit(make_job(steps=2400, slices=24, tolerance=0, cost=cost))
    cluster.wait_for_slices(run_id, 4)
    kill_nodes(cluster, *parse_node_indexes(list_latest_owners(cluster.list_slices(run_id))))

    def find_recomputing_status():
        status = cluster.read_json("status", run_id)
        return "recomputing_slice_count" in status and status

    status = wait_until(find_recomputing_status)
    assert 0 < status["recomputing_slice_count"] < LOST_OWNER_COUNT
    assert "lost slices, from slice" in cluster.run("status", run_id).stdout
    cluster.wait_for_slices(run_id, status["accepted_count"] + 1)
    assert not find_recomputing_status()


def test_restarted_nodes_solve_no_saved_slice_again(start_cluster):
    cluster = start_cluster(5)
    job = TINY_JOB | {
        "steps": 200000,
        "slices": 2000,
        "cost": {"mode": "sleep", "step_cost_us": 1000},
    }
    run_ids = [
        submit_to_node(
            cluster,
            0,
            job | {"model": {"name": "cooling", "start_temperature": 50 + index}},
            f"night-{index}",
        )
        for index in range(8)
    ]
    for _ in range(3):
        time.sleep(5)
        saved_counts = {
            run_id: cluster.read_json("status", run_id)["accepted_count"] for run_id in run_ids
        }
        kill_nodes(cluster, 1, 2, 3, 4)
        time.sleep(10)
        cluster.start_nodes()
        time.sleep(5)
        for index in range(1, 5):  # A node's trace begins at its start.
            for event in send_until_acknowledged(cluster, index, "GET", "/v1/trace")["traceEvents"]:
                task = event["args"]
                if task.get("kind") == "fine" and task["outcome"] == "finished":
                    assert task["slice_index"] >= saved_counts[task["run_id"]], task


@pytest.mark.parametrize("wide_node_count", [1, 2])
def test_crash_of_the_only_capable_node_solves_no_saved_slice_again(
    start_cluster, model_directory, model_environment, tmp_path, wide_node_count
):
    """Only node-0 can solve the run at its submission, and crashes once node-1 can too.

    The first `wide_node_count` nodes had enough slots before the submission.
    """
    log_path = tmp_path / "solved-steps"
    fine_body = f"""FILE* file = fopen("{log_path}", "a");
                    if (step_count == 100) fprintf(file, "%ld ", first_step_index);
                    fclose(file);
                    usleep(2500 * step_count);
                    state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS, environment=model_environment)
    cluster.stop_nodes()
    for index in range(wide_node_count):
        cluster.configure_node(index, solve_slots=2)
    cluster.start_nodes()
    cluster.kill_node(1)
    cluster.wait_until_connected([0, 2, 3, 4, 5])
    job = SLAB_JOB | {"slots_per_solve": 2, "steps": 100000, "slices": 1000}
    run_id = submit_to_node(cluster, 0, job)
    cluster.configure_node(1, solve_slots=2)
    cluster.start_node(1)
    cluster.wait_until_connected()
    saved_count = cluster.read_json("status", run_id)["accepted_count"] + 12
    cluster.wait_for_slices(run_id, saved_count)
    log_path.write_text("")
    cluster.kill_node(0)
    cluster.wait_for_slices(run_id, saved_count + 8)
    assert "100" not in log_path.read_text().split()
