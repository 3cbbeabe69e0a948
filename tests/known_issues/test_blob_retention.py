"""Copies that stay on a disk for too long."""

import signal
from concurrent.futures import ThreadPoolExecutor

import faults
from harness import poll_until, wait_until

from .support import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
    run_disabled_simulator_test,
    upload_job_input,
)


@known_issue("promise-7", is_race=True)
def test_inputs_of_interrupted_submission_leave_the_disks(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    for index in (2, 3, 4):
        cluster.signal_node(index, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.post_job, job, "interrupted")
        wait_until(lambda: 1 in faults.find_copies(cluster, digest))
        for index in (0, 2, 3, 4):
            cluster.kill_node(index)
    cluster.stop_nodes()  # Ends the 10 minutes for which an upload is kept.
    cluster.start_nodes()
    is_removed = poll_until(lambda: not faults.find_copies(cluster, digest), 2 * RECOVERY_TIMEOUT_S)
    assert_promise(is_removed, f"the input is on the nodes {faults.find_copies(cluster, digest)}")


@known_issue("promise-7", is_race=True)
def test_inputs_that_are_refused_again_after_a_restart_leave_the_disks(start_cluster):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    kill_nodes(cluster, 2, 3)
    assert cluster.post_job(job, "refused").status == 503
    cluster.stop_nodes()
    for index in (0, 1):
        cluster.start_node(index)
    cluster.wait_until_connected([0, 1])
    assert cluster.post_job(job, "refused").status == 503
    cluster.stop_nodes()  # Ends the 10 minutes for which an upload is kept.
    cluster.start_nodes()
    is_removed = poll_until(lambda: not faults.find_copies(cluster, digest), 2 * RECOVERY_TIMEOUT_S)
    assert_promise(is_removed, f"the input is on the nodes {faults.find_copies(cluster, digest)}")


@known_issue("promise-7")
def test_blobs_of_deleted_run_leave_the_disks_despite_restarts(start_cluster):
    """Without a restart they expire after 10 intervals. Each restart retains them for 40."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1})
    (event,) = cluster.get_accepted_events(run_id)
    cluster.run("delete", run_id)

    def is_removed():
        return not faults.find_copies(cluster, event["sha256"])

    for _ in range(3):
        cluster.stop_nodes()
        cluster.start_nodes()
        poll_until(is_removed, 16 * HEARTBEAT_INTERVAL_S)
    assert_promise(is_removed(), "the output is still stored 48 intervals after its deletion")


@known_issue("promise-7")
def test_blobs_of_deleted_run_leave_the_disks_while_a_node_is_absent():
    run_disabled_simulator_test(
        "RecordMaintenanceTest.DISABLED_BlobOfDeletedRunIsRemovedWhileANodeIsAbsent",
        "a deleted run's blob is still stored",
    )


@known_issue("promise-7")
def test_upload_outlives_the_deleted_run_of_another_client(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    upload_job_input(cluster, 0)
    cluster.run("delete", complete_on_node(cluster, 0, job))
    poll_until(lambda: not faults.find_copies(cluster, digest), 60)
    response = cluster.post_job(job | {"steps": 80})
    assert_promise(response.status == 200, response)


@known_issue("promise-7")
def test_copy_that_was_replaced_during_a_pause_leaves_the_disk(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1})
    (event,) = cluster.get_accepted_events(run_id)
    node_index = int(event["holders"][0].removeprefix("node-"))

    def count_copies():
        return len(faults.find_copies(cluster, event["sha256"]))

    cluster.signal_node(node_index, signal.SIGSTOP)
    wait_until(lambda: count_copies() > 2)
    cluster.signal_node(node_index, signal.SIGCONT)
    is_removed = poll_until(lambda: count_copies() == 2, 2 * RECOVERY_TIMEOUT_S)
    assert_promise(is_removed, f"copy_count={count_copies()}")


@known_issue("promise-7")
def test_input_leaves_the_disk_of_a_former_record_holder(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 0)
    complete_on_node(cluster, 0, job)
    wait_until(lambda: 1 in faults.find_copies(cluster, digest))
    cluster.run("cluster", "drain", "node-1")
    is_removed = poll_until(
        lambda: 1 not in faults.find_copies(cluster, digest), RECOVERY_TIMEOUT_S
    )
    assert_promise(is_removed, "node-1 still stores the input")
