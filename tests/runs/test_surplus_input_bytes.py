"""A run whose initial_state has surplus bytes, as release 0.3.0 accepted, is readable."""

import array
import hashlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import parareal
from support.harness import SMALL_JOB, Client, format_toml

VALUES = [10] * (16 * 12 * 6)
CONTENT = array.array("d", VALUES).tobytes() + b"\n"
CONTENT_SHA256 = hashlib.sha256(CONTENT).hexdigest()


class SurplusInputHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, but describes the run as if CONTENT were its input."""

    def do_GET(self):
        status, body = 200, CONTENT
        if not self.path.endswith(CONTENT_SHA256):
            status, body = self.server.cluster.send_request(0, "GET", self.path)
        if isinstance(body, dict) and "job" in body:
            body = json.loads(json.dumps(body).replace(self.server.state_sha256, CONTENT_SHA256))
            body["problem_sha256"] = hashlib.sha256(bytes.fromhex(body["problem"])).hexdigest()
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode() if isinstance(body, dict) else body)


def test_both_clients_read_the_run(cluster, tmp_path):
    state = cluster.upload_array(VALUES)
    model = {"grid": [16, 12, 6], "inputs": {"initial_state": state}}
    run_id = cluster.submit_by_http(SMALL_JOB | {"model": model})
    cluster.wait_for_state(run_id, "complete")
    config_path = tmp_path / "client.toml"
    with ThreadingHTTPServer(("127.0.0.1", 0), SurplusInputHandler) as proxy:
        proxy.cluster, proxy.state_sha256 = cluster, state["sha256"]
        config = {
            "api_urls": [f"http://127.0.0.1:{proxy.server_port}"],
            "token_file": str(cluster.directory / "token"),
        }
        config_path.write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            Client(config_path).run("fetch", run_id, "--output", tmp_path / "result.nc")
            Client(config_path).run("verify", run_id, "--serial")
            parareal.Client(config_path).get_run(run_id).wait_until_complete()
        finally:
            proxy.shutdown()
    assert (tmp_path / "result.nc").exists()
