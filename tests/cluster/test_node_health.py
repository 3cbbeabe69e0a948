"""No model fault is declared for a node whose solves succeed."""

import contextlib
import os
import signal
import time

from execution_benchmark.link_proxies import list_child_pids
from support.harness import poll_until, wait_until
from support.model_builders import C_NODE_HEADER, SLAB_JOB, compile_slab_plugin
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    get_member,
    submit_to_node,
)


def test_split_solves_reset_count_of_worker_deaths(start_cluster):
    """Each death is in a new run, because a gang avoids a node on which a member has died."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job = {
        "steps": 5000,
        "slices": 500,
        "tolerance": 0,
        "model": {"grid": [48, 48, 4]},
        "cost": {"mode": "sleep", "step_cost_us": 300000},
    }
    for index in range(3):
        run_id = submit_to_node(cluster, 0, job, f"run-{index}")
        wait_until(lambda run_id=run_id: cluster.get_status(run_id).get("gang_size") == 3)
        cluster.wait_for_slices(run_id, cluster.read_json("status", run_id)["accepted_count"] + 3)
        for pid in list_child_pids(cluster.nodes[2]["pid"]):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        model_faults = poll_until(lambda: get_member(cluster, 2).get("model_faults"), timeout_s=2)
        assert not model_faults, model_faults
        cluster.run("cancel", run_id)


def test_slow_node_is_not_blamed_for_model_fault(
    start_cluster, model_directory, model_environment, tmp_path
):
    """One node takes 300 s for the third slice, and its hedge starts 4 s late on the other."""
    pid_path = tmp_path / "slow-node.pid"
    fine_body = f"""FILE* file = first_step_index == 4 ? fopen("{pid_path}", "wx") : NULL;
                    if (file) fprintf(file, "%d", get_node_id()), fclose(file);
                    usleep(file ? 300000000 : 300000);"""
    compile_slab_plugin(model_directory, fine_body, header=C_NODE_HEADER)
    cluster = start_cluster(2, environment=model_environment)
    submit_to_node(cluster, 0, SLAB_JOB | {"steps": 2000, "slices": 1000})
    slow_pid = int(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
    slow_index = [node["pid"] for node in cluster.nodes].index(slow_pid)
    cluster.signal_node(1 - slow_index, signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_node(1 - slow_index, signal.SIGCONT)
    model_faults = poll_until(
        lambda: get_member(cluster, slow_index).get("model_faults"), timeout_s=80
    )
    assert not model_faults, model_faults
