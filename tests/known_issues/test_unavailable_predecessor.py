"""A complete continuation of a cancelled run needs that run's record for each request."""

from support.harness import parse_node_indexes, write_job
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, known_issue


@known_issue("promise-567")
def test_complete_continuation_needs_only_its_own_record(start_cluster, tmp_path):
    cluster = start_cluster(20, *HEARTBEAT_OPTIONS)
    keys = {"steps": 40, "slices": 40, "tolerance": 0, "model": {"grid": [8, 8, 2]}}
    cost = {"mode": "sleep", "step_cost_us": 200_000}
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **keys, cost=cost))
    cluster.wait_for_slices(first_id, 2)
    cluster.run("cancel", first_id)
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
    process = cluster.run("status", run_id, "--retry-timeout", 1, exit_code=None)
    assert process.returncode in (0, 3), process.stderr
    assert_promise(process.returncode == 0, process.stderr)
