"""Deleting a run frees the uploads of its inputs, except those of other clients."""

from support import faults
from support.harness import wait_until, write_job
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node, upload_job_input


def test_deletion_frees_the_uploads_of_a_plan_on_other_nodes(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    keys = {"steps": 4, "slices": 1}
    restart_path = tmp_path / "state.nc"
    cluster.run("serial", write_job(tmp_path / "first.toml", **keys), "--restart", restart_path)
    job_path = write_job(tmp_path / "next.toml", **keys, continue_from={"path": "state.nc"})
    for index in range(3):
        cluster.make_client(index).run("plan", job_path)
    run_id = cluster.complete_run(job_path)
    digest = cluster.list_slices(run_id)[0]["start_sha256"]
    wait_until(lambda: len(faults.find_copies(cluster, digest)) == 3)
    cluster.run("delete", run_id)
    wait_until(lambda: not faults.find_copies(cluster, digest))


def test_uploads_outlive_the_deleted_run_of_another_client(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    for index in (0, 1):
        upload_job_input(cluster, index)
    run_id = complete_on_node(cluster, 0, job)
    wait_until(lambda: len(faults.find_copies(cluster, digest)) == 4)
    renewal = cluster.send_request(2, "POST", "/v1/blobs/renew", {"sha256s": [digest]})
    assert renewal.body == {"missing": []}
    output_digest = cluster.list_slices(run_id)[0]["sha256"]
    cluster.run("delete", run_id)
    wait_until(lambda: not faults.find_copies(cluster, output_digest))
    wait_until(lambda: 3 not in faults.find_copies(cluster, digest))
    assert faults.find_copies(cluster, digest) == [0, 1, 2]
    assert cluster.post_job(job | {"steps": 80}).status == 200
