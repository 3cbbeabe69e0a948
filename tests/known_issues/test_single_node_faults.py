"""Faults of one node that refuse or fail a job which the other nodes could solve."""

from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    FINAL_STATES,
    assert_promise,
    known_issue,
    submit_to_node,
)


@known_issue("hang-20", is_race=True)
def test_status_of_one_faulty_host_does_not_fail_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    """A solve that returns a status is repeated only on its own node."""
    # The first node that solves becomes the faulty one. A worker's parent is its node.
    fine_body = f"""char own_pid[16], faulty_pid[16] = "";
                    sprintf(own_pid, "%d", getppid());
                    symlink(own_pid, "{tmp_path}/faulty-node");
                    readlink("{tmp_path}/faulty-node", faulty_pid, 15);
                    if (atoi(faulty_pid) == getppid()) return 1;"""
    compile_slab_plugin(model_directory, f"if (first_step_index >= 400) {{ {fine_body} }}")
    cluster = start_cluster(3, environment=model_environment)
    run_id = submit_to_node(cluster, 0, SLAB_JOB | {"steps": 800})
    status = cluster.wait_for_state(run_id, *FINAL_STATES)
    assert_promise(status["state"] == "complete", status.get("error"))
