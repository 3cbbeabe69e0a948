"""The disk space that an acknowledged run has reserved."""

from support import faults
from support.harness import poll_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, assert_promise, known_issue
from support.shell_models import write_job


@known_issue("hang-107", is_race=True)
def test_command_run_leaves_the_space_of_a_run_that_is_queued_behind_it(start_cluster, tmp_path):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    restart_with_keys(cluster, max_started_runs=1)
    # The states have 5 MB each, and are together larger than a disk.
    script = "sleep 0.2; printf '%5000000d' $2 > restart.txt"
    cluster.submit(write_job(tmp_path, script, {}, steps=30, slices=30))
    cluster.submit_by_http(SLEEPING_JOB | {"slices": 16, "model": {"grid": [128, 128, 8]}})

    def get_unreserved_bytes():
        status = cluster.send_request(0, "GET", "/v1/cluster").body
        free_bytes = sum(node["free_disk_bytes"] for node in status["nodes"])
        return free_bytes - status["reserved_disk_bytes"]

    is_overdrawn = poll_until(lambda: get_unreserved_bytes() < -30 * faults.MIB, 20)
    assert_promise(not is_overdrawn, get_unreserved_bytes())
