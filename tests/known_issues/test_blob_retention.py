"""Copies that stay on a disk for too long."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import faults
from support.harness import poll_until, wait_until
from support.scenarios import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
    run_disabled_simulator_test,
    send_until_acknowledged,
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


# A node may finish its record backlog between two outages.
@known_issue("promise-7", is_race=True)
def test_outages_of_another_node_do_not_prolong_retention(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    for _ in range(450):
        wait_until(lambda: cluster.post_job(TINY_JOB).status == 200)
    wait_until(lambda: cluster.send_request(0, "GET", "/v1/runs?active=1").body.get("runs") == [])
    run_id = complete_on_node(
        cluster, 0, TINY_JOB | {"steps": 400, "slices": 8, "model": {"grid": [8, 8, 4]}}
    )
    digests = [entry["sha256"] for entry in cluster.list_slices(run_id)]
    paths = [faults.get_blob_path(cluster, 2, digest) for digest in digests]
    assert any(path.exists() for path in paths)
    send_until_acknowledged(cluster, 2, "DELETE", f"/v1/runs/{run_id}")
    cluster.kill_node(2)
    cluster.start_node(2)
    cluster.wait_until_connected()
    for _ in range(5):  # 80 intervals; the retention is about 40.
        if poll_until(lambda: not any(path.exists() for path in paths), 8 * HEARTBEAT_INTERVAL_S):
            return
        cluster.kill_node(0)
        time.sleep(8 * HEARTBEAT_INTERVAL_S)
        cluster.start_node(0)
    assert_promise(not any(path.exists() for path in paths), "node-2 keeps the deleted slices")
