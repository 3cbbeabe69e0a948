"""Crashes of nodes that several tests start from."""

from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    submit_to_node,
)


def list_steps_solved_after_crash(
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
    return log_path.read_text().split()
