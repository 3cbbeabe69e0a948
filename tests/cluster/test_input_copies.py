"""The copies of a job's inputs, when disks are full or lose them."""

import numpy as np
from support import faults
from support.basin import upload_basin
from support.harness import poll_until, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    complete_on_node,
    kill_nodes,
    start_command,
    upload_job_input,
)


def delete_all_copies(cluster, digests):
    cluster.stop_nodes()
    for digest in digests:
        for index in faults.find_copies(cluster, digest):
            faults.get_blob_path(cluster, index, digest).unlink()
    cluster.start_nodes()


def test_fetch_fails_if_later_part_of_input_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    parts = {
        "surface_temperature": np.full((1, 3, 3), 11),
        "surface_temperature.part1": np.full((1, 3, 3), 12),
    }
    inputs = upload_basin(
        cluster, **parts, surface_temperature_times=[0, 0.5], surface_temperature_range=[11, 12]
    )
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1, "model": {"inputs": inputs}})
    (event,) = cluster.get_accepted_events(run_id)
    delete_all_copies(cluster, [event["sha256"], inputs["surface_temperature.part1"]["sha256"]])
    with start_command(
        cluster, "fetch", run_id, "--retry-timeout", 5, "--raw", tmp_path / "raw"
    ) as process:
        _, stderr = process.communicate(timeout=3 * RECOVERY_TIMEOUT_S)
    assert process.returncode != 0
    assert "needs model.inputs.surface_temperature.part1" in stderr
    assert cluster.get_status(run_id)["degraded_input_count"] == 1
    metrics = str(cluster.send_request(0, "GET", "/metrics/cluster").body)
    assert "parareal_cluster_degraded_inputs 1" in metrics


def test_inputs_of_refused_submission_leave_the_disks(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    kill_nodes(cluster, 2, 3)
    assert cluster.post_job(job, "refused").status == 503
    cluster.stop_nodes()  # Ends the 10 minutes for which an upload is kept.
    cluster.start_nodes()
    wait_until(lambda: not faults.find_copies(cluster, digest), 2 * RECOVERY_TIMEOUT_S)


def test_upload_outlives_deleted_run_with_the_same_input(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    run_id = complete_on_node(cluster, 0, job)
    upload_job_input(cluster, 0)
    cluster.run("delete", run_id)
    is_removed = poll_until(lambda: 0 not in faults.find_copies(cluster, digest), timeout_s=60)
    assert not is_removed, "the upload is removed in less than its 10 minutes"


def test_deletion_frees_the_upload_that_the_run_consumed(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    cluster.run("delete", complete_on_node(cluster, 0, job))
    wait_until(lambda: not faults.find_copies(cluster, digest), 4 * RECOVERY_TIMEOUT_S)
