"""Delivery to a real S3 server."""

import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from support.command_models import COUNTER_SCRIPT, read_files, write_counter_job
from support.harness import SMALL_JOB, Cluster, wait_until
from support.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server, start_s3_server
from support.stores import (
    PACED_JOB,
    assert_equal_to_fetch,
    configure_stores,
    sum_metric,
    wait_for_delivery,
)


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with start_s3_server(tmp_path_factory.mktemp("s3")) as started_server:
        yield started_server


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], server: S3Server) -> Cluster:
    return configure_stores(
        start_cluster(3),
        archive=server.store,
        trusted=server.tls_store | {"ca_file": str(server.ca_file)},
        untrusted=server.tls_store,
        denied=server.store | {"secret_access_key": f"wrong-{SECRET_ACCESS_KEY}"},
    )


def test_bucket_has_the_content_of_fetch(
    cluster: Cluster, server: S3Server, make_job: Callable[..., Path]
) -> None:
    job_paths = [
        make_job(deliver_to="trusted", steps=8, slices=4, model={"grid": [100, 100, 20]}),
        make_job(
            deliver_to="archive/year=2030/Öl + 100% ~a&b?#",
            output={"means": "5 days", "sampling": "day", "snapshots": 700, "compression": True},
        ),
    ]
    for status in cluster.read_json_lines("wait", "--delivered", *map(cluster.submit, job_paths)):
        assert status["delivery"]["url"].startswith("s3://results/")
        assert_equal_to_fetch(cluster, status["run_id"], status["delivery"]["url"], server)


def test_refusal_is_reported_without_credentials(cluster: Cluster) -> None:
    run_id = cluster.submit_by_http(SMALL_JOB | {"deliver_to": "denied"})
    cluster.wait_for_state(run_id, "complete")
    assert "403 SignatureDoesNotMatch" in wait_for_delivery(cluster, run_id, "retrying")["error"]
    other_run_id = cluster.submit_by_http(SMALL_JOB | {"deliver_to": "untrusted"})
    assert "certificate" in wait_for_delivery(cluster, other_run_id, "retrying")["error"]
    for node_index in range(3):
        targets = [f"/v1/runs/{run_id}?job=1", "/v1/cluster", "/metrics"]
        responses = [cluster.send_request(node_index, "GET", target) for target in targets]
        text = cluster.read_log(node_index) + repr(responses)
        assert ACCESS_KEY_ID not in text
        assert SECRET_ACCESS_KEY not in text


def test_node_that_resumes_with_an_old_prefix_changes_nothing(
    cluster: Cluster, server: S3Server
) -> None:
    run_id = cluster.submit_by_http(SMALL_JOB | PACED_JOB | {"deliver_to": "archive"})
    delivery = wait_for_delivery(cluster, run_id, "pending", min_slice_count=1)
    node_index = int(delivery["node"].removeprefix("node-"))
    # The node's next attempt waits for the server, with the status of the unfinished run.
    server.process.send_signal(signal.SIGSTOP)
    try:
        cluster.wait_for_slices(run_id, delivery["slice_count"] + 20)
        cluster.signal_node(node_index, signal.SIGSTOP)
        server.process.send_signal(signal.SIGCONT)
        wait_for_delivery(cluster, run_id, "delivered", node_index=(node_index + 1) % 3)
    finally:
        server.process.send_signal(signal.SIGCONT)
        cluster.signal_node(node_index, signal.SIGCONT)
    wait_until(lambda: sum_metric(cluster, "delivery_pending_runs") == 0)
    assert_equal_to_fetch(cluster, run_id, delivery["url"], server)


def test_delivers_after_all_compute_nodes_are_lost(cluster: Cluster, server: S3Server) -> None:
    compute_nodes = [cluster.start_compute_node(f"compute-{index}") for index in range(2)]
    wait_until(lambda: len(cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]) == 5)
    server.process.send_signal(signal.SIGSTOP)
    try:
        run_id = cluster.submit_by_http(SMALL_JOB | {"deliver_to": "archive"})
        assert cluster.wait_for_state(run_id, "complete")["delivery"]["slice_count"] == 0
        assert "does not answer" in wait_for_delivery(cluster, run_id, "retrying")["error"]
        for process in compute_nodes:
            process.kill()
    finally:
        server.process.send_signal(signal.SIGCONT)
    url = wait_for_delivery(cluster, run_id, "delivered")["url"]
    assert_equal_to_fetch(cluster, run_id, url, server)


def test_bucket_has_the_files_of_a_command_model(
    cluster: Cluster, server: S3Server, tmp_path: Path
) -> None:
    # The first file needs two parts, and the second has no bytes.
    script = COUNTER_SCRIPT + "seq {{end_step}} 3000000 > sum_large.txt; : > 'sum_e m+pty.txt'\n"
    job_path = write_counter_job(tmp_path / "job.toml", {}, script, slices=2, deliver_to="archive")
    (tmp_path / "counter/command.bundle.toml").write_text('programs = ["seq"]')
    run_id = cluster.submit(job_path)
    url = wait_for_delivery(cluster, run_id, "delivered")["url"]
    cluster.run("fetch", run_id, "--raw", tmp_path / "fetched")
    assert read_files(server.download_directory(url, tmp_path)) == read_files(tmp_path / "fetched")
