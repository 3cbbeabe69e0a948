"""Valid jobs whose inputs are not stored."""

import http.server
import json
import threading

import faults
import numpy as np
import xarray
from harness import Client, format_toml
from model_builders import SLAB_JOB, compile_slab_plugin

from .basin import upload_basin
from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    has_exited,
    known_issue,
    start_command,
)


@known_issue("promise-24")
def test_submit_repeats_upload_that_expires_twice(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    """An upload expires after 10 minutes. A proxy that drops two imitates two expiries."""
    compile_slab_plugin(model_directory, create_body='config->get_input(config, "depth");')
    cluster = start_cluster(2, environment=model_environment)
    dropped_paths = []

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.command == "PUT" and len(dropped_paths) < 2:
                dropped_paths.append(self.path)
                status, body = 200, {}
            else:
                status, body = cluster.send_request(0, self.command, self.path, content)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_GET = do_PUT = do_POST = forward_request  # noqa: N815

    xarray.Dataset({"depth": ("x", [3.0, 4.0])}).to_netcdf(tmp_path / "input.nc")
    model = {"name": "slab", "inputs": {"depth": {"path": "input.nc", "variable": "depth"}}}
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config_path = cluster.directory / "proxy.toml"
        config_path.write_text(
            format_toml(
                {"api_urls": [f"http://127.0.0.1:{proxy.server_port}"], "token_file": "token"}
            )
        )
        process = Client(config_path, model_environment).run(
            "submit", make_job(**SLAB_JOB | {"model": model}), exit_code=None
        )
        proxy.shutdown()
    assert dropped_paths
    assert_promise(process.returncode == 0, process.stderr)


def delete_all_copies(cluster, digests):
    cluster.stop_nodes()
    for digest in digests:
        for index in faults.find_copies(cluster, digest):
            faults.get_blob_path(cluster, index, digest).unlink()
    cluster.start_nodes()


@known_issue("loss-4")
def test_fetch_fails_if_later_part_of_input_is_lost(start_cluster, tmp_path):
    """Only the loss of an input's first part fails a recomputation."""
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
        assert_promise(has_exited(process, 3 * RECOVERY_TIMEOUT_S), "fetch still waits")
