"""A node validates a job whose input is damaged on its own disk."""

import pytest
from support import faults
from support.scenarios import TINY_JOB, upload_job_input

ZSTD_MAGIC = bytes.fromhex("28b52ffd")


def delay_scrub(cluster, node_index):
    """The scrub begins with the least digest, and pauses for 15 s after this much."""
    faults.get_blob_path(cluster, node_index, "0" * 64).write_bytes(bytes(30 << 20))


@pytest.mark.parametrize("is_truncated", [True, False])
def test_damaged_input_is_no_reason_to_refuse_a_job(start_cluster, is_truncated):
    cluster = start_cluster(2)
    job, digest = upload_job_input(cluster, 0)
    cluster.run("wait", cluster.submit_by_http(job))
    cluster.kill_node(0)
    path = faults.get_blob_path(cluster, 0, digest)
    path.write_bytes(path.read_bytes()[:-6] + (b"" if is_truncated else b"damage"))
    delay_scrub(cluster, 0)
    cluster.start_nodes()
    later_job = job | {"steps": 2 * TINY_JOB["steps"]}
    response = cluster.post_job(later_job)
    assert response.status == 200 or "was not uploaded" in response.body["error"]["message"]
    upload_job_input(cluster, 0)
    cluster.run("wait", cluster.submit_by_http(later_job))


def test_truncated_pack_of_a_bundle_is_no_reason_to_refuse_a_job(start_cluster, make_job):
    cluster = start_cluster(2)
    keys = {"steps": 10, "slices": 1, "model": {"name": "cooling"}}
    cluster.make_client(0).complete_run(make_job(**keys))
    cluster.kill_node(0)
    for path in (cluster.get_data_directory(0) / "blobs").iterdir():
        if (content := path.read_bytes()).startswith(ZSTD_MAGIC):
            path.write_bytes(content[:-6])
    delay_scrub(cluster, 0)
    cluster.start_nodes()
    cluster.make_client(0, 1).complete_run(make_job(**keys | {"steps": 20}))
