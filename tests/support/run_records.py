"""Submits short runs, and waits for their records to become idle."""

from support.harness import wait_until
from support.scenarios import submit_to_node

DAY_S = 86400
SHORT_JOB = {"steps": 2, "slices": 1, "splitting": False, "model": {"grid": [6, 4, 1]}}


def restart_with_keys(cluster, **keys):
    """Sets keys of every node's configuration."""
    cluster.stop_nodes()
    for node_index in range(len(cluster.nodes)):
        cluster.configure_node(node_index, **keys)
    cluster.start_nodes()


def submit_runs(cluster, retention_days):
    """Each of three nodes is the first holder of some of the runs."""
    job = SHORT_JOB | {"retention_days": retention_days}
    return [submit_to_node(cluster, 0, job, f"run-{index}") for index in range(16)]


def wait_until_idle(cluster, node_count=3):
    def is_idle(node_index):
        status, body = cluster.send_request(node_index, "GET", "/metrics")
        return status == 200 and b"\nparareal_active_records 0\n" in body

    wait_until(lambda: all(map(is_idle, range(node_count))))
