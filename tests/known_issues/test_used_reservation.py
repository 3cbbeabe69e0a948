"""For a few seconds, the space that a run has just written counts as used and as reserved."""

from collections.abc import Callable

from support import faults
from support.harness import Cluster
from support.scenarios import HEARTBEAT_OPTIONS, TINY_JOB, assert_promise, known_issue


@known_issue("hang-793", is_race=True)
def test_tiny_job_is_admitted_beside_a_run_that_has_just_used_its_reservation(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(2, "--solve-slots", 2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    job = {"steps": 28, "slices": 28, "tolerance": 0, "model": {"grid": [128, 128, 8]}}
    run_id = cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 200_000}})
    cluster.wait_for_slices(run_id, 22)
    cluster.run("hold", run_id)
    response = cluster.post_job(TINY_JOB, "tiny")
    assert_promise(response.status == 200, response.body)
