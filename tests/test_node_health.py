"""No model fault is declared for a node whose solves succeed."""

import signal
import time

from harness import poll_until, wait_until
from known_issues.support import (
    get_member,
    submit_to_node,
)
from model_builders import SLAB_JOB, compile_slab_plugin


def test_slow_node_is_not_blamed_for_model_fault(
    start_cluster, model_directory, model_environment, tmp_path
):
    """One node takes 300 s for the third slice, and its hedge starts 4 s late on the other."""
    pid_path = tmp_path / "slow-node.pid"
    fine_body = f"""FILE* file = first_step_index == 4 ? fopen("{pid_path}", "wx") : NULL;
                    if (file) fprintf(file, "%d", getppid()), fclose(file);
                    usleep(file ? 300000000 : 300000);"""
    compile_slab_plugin(model_directory, fine_body)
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
