"""The status of a complete continuation while most holders of its predecessor are down."""

from support.harness import parse_node_indexes, write_job
from support.scenarios import HEARTBEAT_OPTIONS


def read_status_without_predecessor(start_cluster, tmp_path, command):
    """Applies `command` to the running predecessor, and returns the process of `status`."""
    cluster = start_cluster(20, *HEARTBEAT_OPTIONS)
    keys = {"steps": 40, "slices": 40, "tolerance": 0, "model": {"grid": [8, 8, 2]}}
    cost = {"mode": "sleep", "step_cost_us": 200_000}
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **keys, cost=cost))
    cluster.wait_for_slices(first_id, 2)
    cluster.run(command, first_id)
    first_holders = set(cluster.get_status(first_id)["record_holders"])
    source = {"run": first_id, "slice": 1}
    job_path = write_job(tmp_path / "next.toml", steps=2, slices=1, model={}, continue_from=source)
    failure_count = (len(first_holders) + 1) // 2
    for _ in range(20):
        run_id = cluster.complete_run(job_path)
        holders = set(cluster.get_status(run_id)["record_holders"])
        names = sorted(first_holders, key=lambda name: name in holders)[:failure_count]
        if len(holders.intersection(names)) < failure_count:
            break
    else:
        raise AssertionError("all runs have the same holders")
    for index in parse_node_indexes(names):
        cluster.kill_node(index)
    return cluster.run("status", run_id, "--retry-timeout", 1, exit_code=None)


def test_complete_continuation_of_a_cancelled_run_needs_only_its_own_record(
    start_cluster, tmp_path
):
    process = read_status_without_predecessor(start_cluster, tmp_path, "cancel")
    assert process.returncode == 0, process.stderr
