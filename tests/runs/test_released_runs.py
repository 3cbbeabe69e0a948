"""Released runs and the limit of started runs."""

from collections.abc import Callable

from support.harness import SLOW_JOB, SMALL_JOB, Cluster
from support.run_records import restart_with_keys


def test_released_run_waits_for_the_limit_of_started_runs(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(3)
    restart_with_keys(cluster, max_started_runs=1)
    job = SMALL_JOB | SLOW_JOB | {"steps": 500_000}
    urgent_id = cluster.submit_by_http(job | {"priority": "urgent"})
    cluster.run("hold", urgent_id)
    low_id = cluster.submit_by_http(job | {"priority": "low"})
    cluster.wait_for_state(low_id, "running")
    cluster.run("hold", low_id)
    cluster.run("release", urgent_id)
    for node_index in range(3):
        cluster.wait_for_state(urgent_id, "running", node_index=node_index)
    state = cluster.read_json("release", low_id)["state"]
    assert state == "queued"
