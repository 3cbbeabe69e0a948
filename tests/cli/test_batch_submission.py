"""`submit` creates no run of an invalid batch, and hides no run that it has created."""

import contextlib
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
from support import faults
from support.harness import Client, format_toml, poll_until, wait_until, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.netcdf_files import make_dataset, make_input
from support.run_records import restart_with_keys


@pytest.fixture
def state_path(tmp_path):
    np.full(16 * 12 * 6, 10.0).tofile(tmp_path / "state.f64")
    return "state.f64"


@pytest.mark.parametrize("key", ["slots_per_solve", "new_chain"])
def test_batch_with_an_invalid_job_creates_no_run(cluster, make_job, state_path, tmp_path, key):
    source = {"path": state_path, "step": 10}
    keys = {key: 100000} if key == "slots_per_solve" else {"continue_from": source}
    valid_path = make_job(name=tmp_path.name)
    assert key in cluster.run("submit", valid_path, make_job(**keys), exit_code=2).stderr
    assert tmp_path.name not in [run["name"] for run in cluster.read_json("list")["runs"]]


def test_batch_that_exceeds_the_disks_creates_no_run(start_cluster, make_job):
    cluster = start_cluster(3)
    faults.mount_small_disks(cluster, 0, 1, 2)
    # Each run needs 56 MiB of the 216 MiB, and saves no slice during the test.
    cost = {"mode": "sleep", "step_cost_us": 1e7}
    path = make_job(slices=50, tolerance=0, cost=cost, model={"grid": [64, 48, 12]})
    assert "storage_bytes" in cluster.run("submit", *[path] * 5, exit_code=2).stderr
    assert cluster.read_json("list")["runs"] == []


def test_batch_that_exceeds_the_unreserved_space_creates_no_run(start_cluster, make_job):
    cluster = start_cluster(3)
    faults.mount_small_disks(cluster, 0, 1, 2)
    cost = {"mode": "sleep", "step_cost_us": 1e7}
    path = make_job(slices=50, tolerance=0, cost=cost, model={"grid": [64, 48, 12]})
    client = cluster.make_client(0)
    client.run("submit", path, path)
    assert "storage_bytes" in client.run("submit", *[path] * 2, exit_code=2).stderr
    assert len(cluster.read_json("list")["runs"]) == 2


def test_batch_that_exceeds_the_active_run_limit_creates_no_run(start_cluster, make_job):
    cluster = start_cluster(2)
    restart_with_keys(cluster, max_active_runs=256)
    path = make_job(
        slices=1, cost={"mode": "sleep", "step_cost_us": 1e7}, model={"name": "cooling"}
    )
    client = cluster.make_client(0)
    client.submit(path)
    assert "max_active_runs=256" in client.run("submit", *[path] * 256, exit_code=2).stderr
    assert len(cluster.read_json("list")["runs"]) == 1


def test_batch_with_a_conflicting_request_id_creates_no_run(start_cluster, make_job):
    cluster = start_cluster(2)
    paths = [make_job(steps=step_count, slices=2) for step_count in (2, 4, 6)]
    run_ids = cluster.run("submit", paths[0], paths[2], "--request-id", "night").stdout.split()
    cluster.run("submit", *paths, *paths, "--request-id", "night", exit_code=2)
    assert len(cluster.read_json("list")["runs"]) == 2
    cluster.run("wait", run_ids[1])
    cluster.run("delete", run_ids[1])
    cluster.run("submit", *paths, *paths, "--request-id", "night", exit_code=2)
    assert len(cluster.read_json("list")["runs"]) == 1


def test_file_name_need_not_be_utf8(cluster, make_job, tmp_path):
    path = write_job(tmp_path / os.fsdecode(b"s\xfcd.toml"))
    statuses = cluster.read_json_lines("submit", make_job(), path, errors="replace")
    cluster.run("wait", *(status["run_id"] for status in statuses))
    assert statuses[1]["name"] == "s\ufffdd"


def test_interrupted_submit_prints_its_request_id(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    create_body = f"""fclose(fopen("{tmp_path}/validating", "w"));
                      while (access("{tmp_path}/resumed", F_OK) != 0) usleep(10000);"""
    compile_slab_plugin(model_directory, create_body=create_body)
    client = Client(start_cluster(2, environment=model_environment).config_path)
    with client.start("submit", make_job(**SLAB_JOB)) as process:
        try:
            wait_until((tmp_path / "validating").exists)
            process.terminate()
            _, stderr = process.communicate(timeout=60)
        finally:
            (tmp_path / "resumed").touch()
    assert "--request-id" in stderr


class ExpiringUploadHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, which lacks the first upload as if it had expired."""

    def do_GET(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.upload_count += self.command == "PUT"
        status, body = 200, {}
        if self.command != "PUT" or self.server.upload_count > 1:
            status, body = self.server.cluster.send_request(0, self.command, self.path, content)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_PUT(self):
        self.do_GET()

    def do_POST(self):
        self.do_GET()


class SlowUploadHandler(ExpiringUploadHandler):
    """Each upload lasts so long that an earlier one expires, unless it is renewed meanwhile."""

    def do_GET(self):
        server = self.server
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = 200, {}
        if self.command == "PUT":
            server.renewed_paths = set()
            if not poll_until(lambda: server.renewed_paths >= server.uploads.keys(), 20):
                server.uploads.clear()
            server.uploads[self.path] = content
        else:
            if self.path == "/v1/runs" and len(server.uploads) == 2:
                for path, upload in server.uploads.items():
                    server.cluster.send_request(0, "PUT", path, upload)
            status, body = server.cluster.send_request(0, self.command, self.path, content)
            if self.path == "/v1/blobs/renew" and status == 200:
                server.renewed_paths = {
                    f"/v1/blobs/{digest}" for digest in json.loads(content)["sha256s"]
                }
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@contextlib.contextmanager
def start_proxy(cluster, handler_class):
    """Yields the server, and a client of it."""
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_class) as proxy:
        proxy.cluster, proxy.upload_count, proxy.uploads = cluster, 0, {}
        config = {"api_urls": [f"http://127.0.0.1:{proxy.server_port}"], "token_file": "token"}
        (cluster.directory / "proxy.toml").write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield proxy, Client(cluster.directory / "proxy.toml")
        finally:
            proxy.shutdown()


def test_expired_input_is_uploaded_again(start_cluster, make_job, state_path):
    with start_proxy(start_cluster(2), ExpiringUploadHandler) as (proxy, client):
        client.submit(make_job(continue_from={"path": state_path, "step": 0}))
    assert proxy.upload_count == 2


def test_input_is_renewed_during_a_slow_upload(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    create_body = 'config->get_input(config, "first"); config->get_input(config, "second");'
    compile_slab_plugin(model_directory, create_body=create_body)
    dataset = make_dataset(1)
    dataset.assign(other=dataset.thetao + 1).to_netcdf(tmp_path / "input.nc")
    model = {"name": "slab", "inputs": {"first": make_input(), "second": make_input("other")}}
    cluster = start_cluster(2, environment=model_environment)
    with start_proxy(cluster, SlowUploadHandler) as (_, client):
        client.submit(make_job(**SLAB_JOB | {"model": model}))
