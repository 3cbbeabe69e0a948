"""Data sets while imports are interrupted, and storage nodes fail, leave or are recovered."""

import signal
import time
from pathlib import Path

import pytest
from support import faults
from support.data_sets import (
    StartCluster,
    find_blob_files,
    import_forcing,
    list_blobs,
    list_data_sets,
    make_file_inputs,
    write_forced_job,
    write_forcing,
)
from support.harness import Cluster, wait_until
from support.network import start_proxy
from support.run_records import SHORT_JOB, restart_with_keys
from support.scenarios import HEARTBEAT_INTERVAL_S, HEARTBEAT_OPTIONS, kill_nodes

FULL_PART_SIZE_BYTES = 4 << 20


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    write_forcing(tmp_path)
    return tmp_path


def write_reading_job(directory: Path) -> Path:
    """Its run reads every part of the data set."""
    return write_forced_job(directory, {"data_set": "forcing"}, steps=796)


def assert_readable(cluster: Cluster, directory: Path) -> None:
    cluster.run("verify", cluster.complete_run(write_reading_job(directory)), "--serial")


def test_killed_import_resumes(start_cluster: StartCluster, directory: Path) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    write_forcing(directory, day_count=1000)
    job_path = write_forced_job(directory, make_file_inputs(), name="forcing")

    large_digests: list[str] = []

    def is_later_large_upload(path: str, content: bytes) -> bool:
        """Only two large parts pass the proxy, so the kill cannot come too late."""
        if len(content) < FULL_PART_SIZE_BYTES:
            return False
        large_digests.append(path.removeprefix("/v1/blobs/"))
        return path.removeprefix("/v1/blobs/") not in large_digests[:2]

    with (
        start_proxy(cluster, directory, is_later_large_upload) as client,
        client.start("input", "import", job_path) as process,
    ):
        wait_until(lambda: len(large_digests) > 2)
        for digest in large_digests[:2]:
            wait_until(lambda digest=digest: len(find_blob_files(cluster, digest)) == 3)
        process.send_signal(signal.SIGKILL)
    cluster.stop_nodes()
    cluster.start_nodes()
    # The restarted holders of a record need each other to catch up (hang-15).
    faults.wait_until_caught_up(cluster)
    assert list_data_sets(cluster)["forcing"]["state"] == "incomplete"
    cluster.kill_node(2)
    status = cluster.read_json("input", "import", job_path)
    assert status["state"] == "complete"
    assert status["uploaded_bytes"] <= status["size_bytes"] - 2 * FULL_PART_SIZE_BYTES
    cluster.start_nodes()
    digests = list_blobs(cluster)
    wait_until(lambda: all(len(find_blob_files(cluster, digest)) == 3 for digest in digests))

    cluster.run("input", "delete", "forcing")
    wait_until(lambda: not any(find_blob_files(cluster, digest) for digest in digests))


@pytest.mark.parametrize("blocked_request", ["large_part", "content", "none"])
def test_repeated_import_uploads_no_stored_part(
    start_cluster: StartCluster, tmp_path: Path, blocked_request: str
) -> None:
    """The first import ends before any large part, after all parts, or after its last request."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path, day_count=40)
    job_path = write_forced_job(tmp_path, make_file_inputs(), name="forcing")
    blocked_paths: list[str] = []

    def is_blocked(path: str, content: bytes) -> bool:
        is_large_part = len(content) >= FULL_PART_SIZE_BYTES
        if {"large_part": is_large_part, "content": path.endswith("/content")}.get(blocked_request):
            blocked_paths.append(path)
            return True
        return False

    def list_replicated_digests() -> list[str]:
        paths = (cluster.get_data_directory(0) / "blobs").iterdir()
        return [path.name for path in paths if len(find_blob_files(cluster, path.name)) == 3]

    with (
        start_proxy(cluster, tmp_path, is_blocked) as client,
        client.start("input", "import", job_path) as process,
    ):
        try:
            wait_until(lambda: blocked_paths or process.poll() is not None)
            wait_until(lambda: len(list_replicated_digests()) >= 4)
            stored_digests = list_replicated_digests()
        finally:
            process.kill()
    cluster.stop_nodes()
    cluster.start_nodes()
    faults.wait_until_caught_up(cluster)
    expected_state = "complete" if blocked_request == "none" else "incomplete"
    assert list_data_sets(cluster)["forcing"]["state"] == expected_state
    cluster.kill_node(2)
    status = cluster.read_json("input", "import", job_path)
    assert status["state"] == "complete"
    sizes_bytes = list_blobs(cluster)
    stored_bytes = sum(sizes_bytes.get(digest, 0) for digest in stored_digests)
    assert 0 < stored_bytes <= status["size_bytes"] - status["uploaded_bytes"]
    assert (status["uploaded_bytes"] > 0) == (blocked_request == "large_part")
    job_path = write_forced_job(tmp_path, {"data_set": "forcing"}, steps=156)
    cluster.run("verify", cluster.complete_run(job_path), "--serial")


def test_three_copies_survive_two_lost_disks_at_a_time(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    import_forcing(cluster, directory)
    digests = list_blobs(cluster)
    for node_indexes in ((0, 1), (2, 3), ()):
        wait_until(lambda: all(len(find_blob_files(cluster, digest)) == 3 for digest in digests))
        wait_until(lambda: list_data_sets(cluster)["forcing"]["degraded_blob_count"] == 0)
        faults.replace_disks(cluster, *node_indexes)
    assert_readable(cluster, directory)


def destroy_part(cluster: Cluster) -> str:
    blobs = list_blobs(cluster)
    digest = next(digest for digest in blobs if blobs[digest] == FULL_PART_SIZE_BYTES)
    for path in find_blob_files(cluster, digest).values():
        path.write_bytes(bytes(FULL_PART_SIZE_BYTES))
    return digest


def test_run_waits_for_the_repeated_import_of_a_lost_part(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    import_forcing(cluster, directory)
    digest = destroy_part(cluster)
    run_id = cluster.submit(write_reading_job(directory))
    wait_until(lambda: digest in cluster.get_status(run_id).get("stall_cause", ""))
    time.sleep(40 * HEARTBEAT_INTERVAL_S)  # A job's own input counts as lost after 30 intervals.
    import_forcing(cluster, directory)
    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")


def test_run_with_a_lost_part_lets_the_next_one_pass(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    import_forcing(cluster, directory)
    digest = destroy_part(cluster)
    run_id = cluster.submit(write_reading_job(directory))
    wait_until(lambda: digest in cluster.get_status(run_id).get("stall_cause", ""))
    cluster.wait_for_state(cluster.submit_by_http(SHORT_JOB), "complete")
    assert cluster.run("cluster", "demand").stdout == "1\n"
    import_forcing(cluster, directory)
    cluster.wait_for_state(run_id, "complete")


def test_lost_part_fails_runs_until_the_import_is_repeated(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    cluster.stop_nodes()
    for node_index in range(4):
        cluster.configure_node(node_index, import_timeout_s=2)
    cluster.start_nodes()
    import_forcing(cluster, directory)
    digest = destroy_part(cluster)
    run_id = cluster.submit(write_reading_job(directory))
    error = cluster.wait_for_state(run_id, "failed", "complete")["error"]
    assert error["code"] == "input_lost"
    assert digest in error["message"]
    status = list_data_sets(cluster)["forcing"]
    assert (status["state"], status["unavailable_blob_count"]) == ("damaged", 1)
    refusal = cluster.run("submit", write_reading_job(directory), exit_code=2).stderr
    assert "repeat its import" in refusal

    status = import_forcing(cluster, directory)
    assert (status["state"], status["uploaded_bytes"]) == ("complete", FULL_PART_SIZE_BYTES)
    assert_readable(cluster, directory)


def test_removed_node_hands_over_the_only_intact_copies(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    import_forcing(cluster, directory, "--copies", 4)
    for digest, size_bytes in list_blobs(cluster).items():
        for index in range(3):
            faults.get_blob_path(cluster, index, digest).write_bytes(b"\1" * size_bytes)
    cluster.run("cluster", "remove", "node-3")
    assert_readable(cluster, directory)


def test_recovered_minority_keeps_the_data_set_and_its_references(
    start_cluster: StartCluster, directory: Path
) -> None:
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    import_forcing(cluster, directory)
    run_id = cluster.submit(write_reading_job(directory))
    kill_nodes(cluster, *range(4))
    (data_set,) = cluster.recover("--without", "node-2,node-3")["data_sets"]
    assert (data_set["name"], data_set["state"]) == ("forcing", "complete")
    cluster.start_nodes()
    assert run_id in cluster.run("input", "delete", "forcing", exit_code=2).stderr
    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")
