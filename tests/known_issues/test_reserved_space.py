"""The disk space that an acknowledged run has reserved."""

from support import faults
from support.command_models import COUNTER_MODEL, COUNTER_SCRIPT, write_counter_job
from support.harness import poll_until, wait_until
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, assert_promise, known_issue


@known_issue("hang-107", is_race=True)
def test_command_run_leaves_the_space_that_another_run_has_reserved(start_cluster, tmp_path):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    job = SLEEPING_JOB | {"slices": 16, "model": {"grid": [128, 128, 8]}}
    cluster.run("hold", cluster.submit_by_http(job))

    def get_unreserved_bytes():
        status = cluster.send_request(0, "GET", "/v1/cluster").body
        free_bytes = sum(node["free_disk_bytes"] for node in status["nodes"])
        return free_bytes - status["reserved_disk_bytes"]

    wait_until(lambda: cluster.send_request(0, "GET", "/v1/cluster").body["reserved_disk_bytes"])
    assert get_unreserved_bytes() > 0
    # The states have 2 MB each, and are together larger than a disk.
    script = COUNTER_SCRIPT + "printf '%2000000d' $step > field.txt\n"
    model = {"state": [*COUNTER_MODEL["state"], {"write": "field.txt"}]}
    job_path = write_counter_job(tmp_path / "job.toml", model, script, steps=120, slices=120)
    cluster.run("submit", job_path)
    is_overdrawn = poll_until(lambda: get_unreserved_bytes() < -8 * faults.MIB, 30)
    assert_promise(not is_overdrawn, get_unreserved_bytes())
