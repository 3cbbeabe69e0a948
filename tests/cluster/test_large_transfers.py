"""Transfers of large blobs that are interrupted, or outlast the protocol's timeouts."""

import contextlib
import hashlib
import http.client
import random
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import parareal
import pytest
from support.faults import find_copies, install_link_proxies
from support.harness import Client, Cluster, compute_digests, format_toml, wait_until
from support.large_states import MIB, compile_bulk_model, read_metric

MakeJob = Callable[..., Path]
StartCluster = Callable[..., Cluster]

SHAPE = [5, 1024, 1024]
SIZE_BYTES = 40 * MIB
CUT_SIZE_BYTES = 15 * MIB + 1


@pytest.fixture
def job_keys(tmp_path: Path) -> dict[str, object]:
    model = {"source": str(compile_bulk_model(tmp_path)), "shape": SHAPE}
    return {"steps": 1, "slices": 1, "tolerance": 0, "model": model}


def open_connection(cluster: Cluster) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(cluster.nodes[0]["api_url"].removeprefix("http://"))


def get_received_size_bytes(cluster: Cluster, node_index: int, sha256: str) -> int:
    status = cluster.send_request(node_index, "GET", f"/v1/blobs/{sha256}/upload")
    return int(status.body["received_size_bytes"])


@contextlib.contextmanager
def start_cutting_proxy(
    cluster: Cluster, directory: Path, sha256: str
) -> Iterator[tuple[Path, list[str | None]]]:
    """Ends each response after CUT_SIZE_BYTES. Yields a client's configuration, and the Range
    headers of its requests for the blob."""
    ranges: list[str | None] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path.endswith(sha256):
                ranges.append(self.headers["Range"])
            with contextlib.closing(open_connection(cluster)) as connection:
                connection.request("GET", self.path, headers=dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            # A client would ask the holders directly.
            for node in cluster.nodes if "/blobs/" not in self.path else []:
                content = content.replace(node["api_url"].encode(), url.encode())
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content[:CUT_SIZE_BYTES])

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        config = {"api_urls": [url], "token_file": str(cluster.directory / "token")}
        (directory / "client.toml").write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield directory / "client.toml", ranges
        finally:
            proxy.shutdown()


def test_interrupted_upload_resumes_and_downloads_take_ranges(cluster: Cluster) -> None:
    content = random.Random(1).randbytes(SIZE_BYTES + 3)
    sha256 = hashlib.sha256(content).hexdigest()
    target = f"/v1/blobs/{sha256}"
    headers = {"Authorization": f"Bearer {cluster.get_token()}"}
    connection = open_connection(cluster)
    length_header = {"Content-Length": str(len(content))}
    connection.request("PUT", target, content[: 10 * MIB], headers | length_header)
    wait_until(lambda: get_received_size_bytes(cluster, 0, sha256) == 10 * MIB)
    connection.close()

    refusal = cluster.send_request(0, "PUT", f"{target}?offset_bytes={len(content) - 1}", b"x")
    assert refusal.status == 409
    assert f"expected at most {10 * MIB}" in refusal.body["error"]["message"]
    offset_bytes = 9 * MIB + 1
    response = cluster.send_request(
        0, "PUT", f"{target}?offset_bytes={offset_bytes}", content[offset_bytes:]
    )
    assert response.body == {"sha256": sha256, "size_bytes": len(content)}

    size_bytes = len(content)
    for byte_range, status, content_range, expected in [
        ("bytes=300001-", 206, f"bytes 300001-{size_bytes - 1}/{size_bytes}", content[300001:]),
        ("bytes=5-9", 206, f"bytes 5-9/{size_bytes}", content[5:10]),
        ("bytes=-2", 206, f"bytes {size_bytes - 2}-{size_bytes - 1}/{size_bytes}", content[-2:]),
        ("bytes=0-1,4-5", 200, None, content),
        (f"bytes={size_bytes}-", 416, f"bytes */{size_bytes}", None),
    ]:
        connection = open_connection(cluster)
        connection.request("GET", target, headers=headers | {"Range": byte_range})
        download = connection.getresponse()
        assert (download.status, download.getheader("Content-Range")) == (status, content_range)
        is_expected = expected is None or download.read() == expected
        assert is_expected, byte_range
        connection.close()


def test_slow_drain_resumes_after_its_sources_are_killed(
    start_cluster: StartCluster, make_job: MakeJob
) -> None:
    cluster = start_cluster(3, "--heartbeat-interval-ms", 500)
    install_link_proxies(cluster)
    cluster.run("cluster", "drain", cluster.nodes[2]["name"])
    run_id = cluster.complete_run(make_job())
    (event,) = cluster.get_accepted_events(run_id)
    sha256 = event["sha256"]
    assert find_copies(cluster, sha256) == [0, 1]
    cluster.link_proxies.rates_bytes_s.update({(0, 2): 3 * MIB, (1, 2): 3 * MIB})
    cluster.run("cluster", "resume", cluster.nodes[2]["name"])

    with cluster.start("cluster", "drain", cluster.nodes[0]["name"]) as drain:
        wait_until(lambda: get_received_size_bytes(cluster, 2, sha256) >= 12 * MIB)
        cluster.kill_node(0)
        cluster.kill_node(1)
        cluster.link_proxies.rates_bytes_s.clear()
        cluster.start_nodes()
        assert drain.wait(60) == 0

    assert 2 in find_copies(cluster, sha256)
    assert read_metric(cluster, 2, "resumed_blob_bytes_total") >= 12 * MIB
    cluster.run("verify", run_id)


def test_next_slice_computes_while_its_start_state_is_sent(
    start_cluster: StartCluster, make_job: MakeJob, job_keys: dict[str, Any]
) -> None:
    cluster = start_cluster(2)
    install_link_proxies(cluster)
    cluster.link_proxies.rates_bytes_s.update({(0, 1): MIB, (1, 0): MIB})
    # The submission copies no initial state of this size.
    model = job_keys["model"] | {"shape": [17, 1024, 1024]}
    cost = {"step_cost_us": 1e6, "mode": "sleep"}
    run_id = cluster.submit(make_job(steps=2, slices=2, model=model, cost=cost))

    def has_solved_both_slices(node_index: int) -> bool:
        events = cluster.send_request(node_index, "GET", "/v1/trace").body["traceEvents"]
        return sum(event["ph"] == "X" and event["name"].startswith("fine") for event in events) >= 2

    wait_until(lambda: has_solved_both_slices(0) or has_solved_both_slices(1))
    assert cluster.get_status(run_id)["accepted_count"] == 0
    cluster.link_proxies.rates_bytes_s.clear()
    cluster.run("wait", run_id)


def test_clients_resume_a_download_that_is_cut_repeatedly(
    cluster: Cluster, make_job: MakeJob, tmp_path: Path
) -> None:
    run_id = cluster.complete_run(make_job())
    (event,) = cluster.get_accepted_events(run_id)
    with start_cutting_proxy(cluster, tmp_path, event["sha256"]) as (config_path, ranges):
        Client(config_path).run("fetch", run_id, "--raw", tmp_path / "raw")
        run = parareal.Client(config_path).get_run(run_id)
        ((_, state),) = run.iterate_states()
    assert compute_digests(tmp_path / "raw") == [hashlib.sha256(state).hexdigest()]
    assert compute_digests(tmp_path / "raw") == [event["sha256"]]
    assert ranges == 2 * [None, f"bytes={CUT_SIZE_BYTES}-", f"bytes={2 * CUT_SIZE_BYTES}-"]
