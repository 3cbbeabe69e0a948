"""Work that is repeated after a restart."""

import time

from support.node_losses import list_steps_solved_after_crash
from support.scenarios import (
    TINY_JOB,
    assert_promise,
    kill_nodes,
    known_issue,
    send_until_acknowledged,
    submit_to_node,
)


@known_issue("promise-8", is_race=True)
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
                    assert_promise(task["slice_index"] >= saved_counts[task["run_id"]], task)


@known_issue("promise-8", is_race=True)
def test_crash_of_the_only_placed_node_solves_no_saved_slice_again(
    start_cluster, model_directory, model_environment, tmp_path
):
    """Only node-0 has enough slots at the submission, so it has all slice logs."""
    first_step_indexes = list_steps_solved_after_crash(
        start_cluster, model_directory, model_environment, tmp_path, wide_node_count=1
    )
    assert_promise("100" not in first_step_indexes, first_step_indexes)
