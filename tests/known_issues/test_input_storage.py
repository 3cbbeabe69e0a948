"""Valid jobs whose inputs are not stored."""

import random

from support import faults
from support.command_models import write_counter_job
from support.harness import poll_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    fill_disk_until_noticed,
    known_issue,
    upload_job_input,
)


@known_issue("promise-3")
def test_added_nodes_admit_job_with_input_while_most_are_full(start_cluster):
    """A majority of the record holders must store the inputs, and full nodes remain holders."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1, 2)
    for index in range(3):
        fill_disk_until_noticed(cluster, index)
    cluster.start_nodes("--nodes", 5)
    job, _ = upload_job_input(cluster, 3)
    is_accepted = poll_until(
        lambda: cluster.post_job(job, node_index=3).status == 200, RECOVERY_TIMEOUT_S
    )
    assert_promise(is_accepted, cluster.post_job(job, node_index=3))


@known_issue("promise-1232")
def test_nearly_full_node_that_cannot_copy_a_bundle_answers_503(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0)
    faults.limit_blob_space(cluster, 0, free_mib=2)
    job_path = write_counter_job(tmp_path / "job.toml", steps=1, slices=1)
    (tmp_path / "counter/padding").write_bytes(random.Random(0).randbytes(12 << 20))
    run_id = cluster.make_client(1).run("submit", job_path).stdout.strip()
    job = cluster.send_request(1, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    response = cluster.send_request(0, "POST", "/v1/runs", {"request_id": "copy", "job": job})
    assert_promise(response.status == 503, response)
