"""Work that is repeated after a restart."""

import time

from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    HEARTBEAT_OPTIONS,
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
    log_path = tmp_path / "solved-steps"
    fine_body = f"""FILE* file = fopen("{log_path}", "a");
                    if (step_count == 100) fprintf(file, "%ld ", first_step_index);
                    fclose(file);
                    usleep(2500 * step_count);
                    state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS, environment=model_environment)
    cluster.stop_nodes()
    cluster.configure_node(0, solve_slots=2)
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
    first_step_indexes = log_path.read_text().split()
    assert_promise("100" not in first_step_indexes, first_step_indexes)
