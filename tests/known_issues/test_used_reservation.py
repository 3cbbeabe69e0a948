"""The space that a run has already written counts both as used and as reserved."""

from collections.abc import Callable
from pathlib import Path

from support import faults
from support.harness import Cluster, poll_until
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, known_issue
from support.shell_models import write_job


@known_issue("hang-564", is_race=True)
def test_tiny_command_run_completes_beside_a_run_that_has_used_its_reservation(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", 2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    script = "sleep 0.2; echo $2 > restart.txt"
    run_id = cluster.submit(write_job(tmp_path, script, {}, steps=4, slices=4))
    cluster.run("hold", run_id)
    job = {"steps": 28, "slices": 28, "tolerance": 0, "model": {"grid": [128, 128, 8]}}
    job |= {"cost": {"mode": "sleep", "step_cost_us": 200_000}}
    reserving_id = cluster.submit_by_http(job)
    cluster.wait_for_slices(reserving_id, 22)
    cluster.run("hold", reserving_id)
    cluster.run("release", run_id)
    is_complete = poll_until(lambda: cluster.get_status(run_id)["state"] == "complete", 8)
    status = cluster.send_request(0, "GET", "/v1/cluster").body
    observation = {
        "free_bytes": sum(node["free_disk_bytes"] for node in status["nodes"]),
        "reserved_bytes": status["reserved_disk_bytes"],
        "saved_count": cluster.get_status(reserving_id)["accepted_count"],
        "stall_cause": cluster.get_status(run_id).get("stall_cause"),
    }
    assert_promise(is_complete, observation)
