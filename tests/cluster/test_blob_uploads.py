"""Uploads of a blob that the node already stores."""

from support import faults
from support.command_models import write_counter_job
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    complete_on_node,
    fill_disk_until_noticed,
    upload_job_input,
)


def test_full_cluster_repeats_acknowledged_submission_with_input(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1, 2)
    job, digest = upload_job_input(cluster, 0)
    run_id = complete_on_node(cluster, 0, job, "repeated")
    for index in range(3):
        fill_disk_until_noticed(cluster, index)
    upload_job_input(cluster, 0)
    assert complete_on_node(cluster, 0, job, "repeated") == run_id

    content = faults.get_blob_path(cluster, 0, digest).read_bytes()
    path = f"/v1/blobs/{digest}"
    assert cluster.send_request(0, "PUT", path, bytes(len(content))).status == 400
    assert faults.get_blob_path(cluster, 0, digest).read_bytes() == content


def test_upload_replaces_corrupt_file(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    _, digest = upload_job_input(cluster, 0)
    blob_path = faults.get_blob_path(cluster, 0, digest)
    content = blob_path.read_bytes()
    blob_path.write_bytes(bytes(len(content)))
    upload_job_input(cluster, 0)
    assert blob_path.read_bytes() == content


def test_full_node_that_cannot_copy_a_bundle_answers_503(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0)
    fill_disk_until_noticed(cluster, 0)
    job_path = write_counter_job(tmp_path / "job.toml", steps=1, slices=1)
    run_id = cluster.run("submit", job_path).stdout.strip()
    job = cluster.send_request(1, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    body = {"request_id": "copy", "job": job}
    response = cluster.send_request(0, "POST", "/v1/runs", body)
    assert response.status == 503, response
    assert cluster.send_request(1, "POST", "/v1/runs", body).status == 200
