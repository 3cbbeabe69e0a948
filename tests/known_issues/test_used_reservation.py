"""For a few seconds, the space that a run has just written counts as used and as reserved."""

from collections.abc import Callable

from support import faults
from support.harness import Cluster, wait_until
from support.scenarios import TINY_JOB, assert_promise, known_issue


@known_issue("hang-793", is_race=True)
def test_tiny_job_is_admitted_beside_a_run_that_has_just_used_its_reservation(
    start_cluster: Callable[..., Cluster],
) -> None:
    """With this interval, the reservation is lowered at least 9 s after a slice's save."""
    cluster = start_cluster(2, "--solve-slots", 2, "--heartbeat-interval-ms", 3000)
    faults.mount_small_disks(cluster, 0, 1)
    job = {"steps": 28, "slices": 28, "tolerance": 0, "model": {"grid": [128, 128, 8]}}
    job |= {"splitting": False}  # Otherwise the run may end before it is held.
    run_id = cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 200_000}})
    cluster.wait_for_slices(run_id, 22)
    cluster.run("hold", run_id)

    def has_sampled_writes() -> bool:
        nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
        return bool(sum(node["free_disk_bytes"] for node in nodes) < 105 * faults.MIB)

    wait_until(has_sampled_writes)
    response = cluster.post_job(TINY_JOB, "tiny")
    assert_promise(response.status == 200, response.body)
