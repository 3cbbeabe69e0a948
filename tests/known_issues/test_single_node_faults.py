"""Faults of one node that refuse or fail a job which the other nodes could solve."""

import resource

from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    FINAL_STATES,
    TINY_JOB,
    assert_promise,
    assert_run_completes,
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


@known_issue("hang-31", is_race=True)
def test_file_size_limit_below_the_diagnostics_does_not_stall_run(start_cluster):
    """RLIMIT_FSIZE admits four states of 0.3 MB, but not a slice's diagnostics of 9.8 MB."""
    cluster = start_cluster(4)
    resource.prlimit(cluster.nodes[2]["pid"], resource.RLIMIT_FSIZE, (6_000_000,) * 2)
    job = TINY_JOB | {"steps": 240, "slices": 8, "model": {"grid": [64, 64, 10]}}
    assert_run_completes(cluster, submit_to_node(cluster, 0, job | {"output": {"snapshots": 1}}))
