"""A node refuses a job finally only if every node would."""

import hashlib

from support import faults

JOB = {"steps": 4000, "slices": 200, "tolerance": 0, "model": {"grid": [64, 48, 12]}}


def test_full_node_answers_an_upload_with_503(start_cluster):
    cluster = start_cluster(3)
    faults.mount_small_disks(cluster, 0)
    faults.fill_disk(cluster, 0)
    content = bytes(80 * faults.MIB)
    path = f"/v1/blobs/{hashlib.sha256(content).hexdigest()}"
    assert [cluster.send_request(index, "PUT", path, content).status for index in (0, 1)] == [
        503,
        200,
    ]


def test_minority_without_disk_space_answers_with_503(start_cluster):
    cluster = start_cluster(5, "--heartbeat-interval-ms", 250)
    faults.mount_small_disks(cluster, 0, 1)
    for index in (2, 3, 4):
        cluster.kill_node(index)
    cluster.wait_until_connected([0, 1])
    assert cluster.post_job(JOB).status == 503
