"""Copies that stay on a disk for too long, vanish too early, or outlive their run."""

import faults
from harness import poll_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
    upload_job_input,
)


@known_issue("promise-7")
def test_inputs_of_refused_submission_leave_the_disks(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    kill_nodes(cluster, 2, 3)
    assert cluster.post_job(job, "refused").status == 503
    cluster.stop_nodes()  # Ends the 10 minutes for which an upload is kept.
    cluster.start_nodes()
    is_removed = poll_until(lambda: not faults.find_copies(cluster, digest), 2 * RECOVERY_TIMEOUT_S)
    assert_promise(is_removed, f"the input is on the nodes {faults.find_copies(cluster, digest)}")


@known_issue("promise-7")
def test_copies_that_drains_replace_leave_the_disks(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1})
    (event,) = cluster.get_accepted_events(run_id)
    cluster.run("cluster", "drain", event["holders"][0])
    cluster.run("cluster", "resume", event["holders"][0])

    def count_copies():
        return len(faults.find_copies(cluster, event["sha256"]))

    assert_promise(
        poll_until(lambda: count_copies() == 2, 2 * RECOVERY_TIMEOUT_S),
        f"copy_count={count_copies()}",
    )


@known_issue("promise-7")
def test_upload_outlives_deleted_run_with_the_same_input(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    run_id = complete_on_node(cluster, 0, job)
    upload_job_input(cluster, 0)
    cluster.run("delete", run_id)
    is_removed = poll_until(lambda: 0 not in faults.find_copies(cluster, digest), timeout_s=60)
    assert_promise(not is_removed, "the upload is removed in less than its 10 minutes")
