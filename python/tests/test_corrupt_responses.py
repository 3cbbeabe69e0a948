"""Both clients refuse a run whose description a loopback proxy has corrupted."""

import contextlib
import http.client
import json
import operator
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import parareal
import pytest
from support.harness import Client, format_toml, write_job

OTHER_DIGEST = "ab" * 32
# Each is the key of the response, a function of its value, and the expected message.
CORRUPTIONS = {
    "problem": ("problem", lambda text: text[:2] + "a1" + text[4:], "problem_sha256"),
    "missing_tail": ("slices", operator.itemgetter(slice(12)), "lists 12 of 16"),
    "missing_slice": ("slices", lambda slices: slices[:3] + slices[4:], "slice_index"),
    "digest": ("slices", lambda slices: replace_field(slices, sha256=OTHER_DIGEST), "predecessor"),
    "bound": ("slices", lambda slices: replace_field(slices, error_bound=1e-30), "error_bound"),
    "jump": ("slices", lambda slices: replace_field(slices, jump=1.0), "slice_index=8"),
}


def replace_field(slices, **fields):
    slices[8] |= fields
    return slices


class CorruptingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        with contextlib.closing(http.client.HTTPConnection(self.server.node_address)) as node:
            node.request("GET", self.path, headers={"Authorization": self.headers["Authorization"]})
            document = json.load(node.getresponse())
        if self.server.key in document:
            document[self.server.key] = self.server.corrupt_value(document[self.server.key])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


@pytest.fixture(scope="module")
def run_id(cluster, tmp_path_factory):
    return cluster.complete_run(write_job(tmp_path_factory.mktemp("job") / "job.toml"))


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corruption_is_detected(cluster, run_id, make_job, tmp_path, corruption):
    with ThreadingHTTPServer(("127.0.0.1", 0), CorruptingHandler) as proxy:
        proxy.node_address = cluster.nodes[0]["api_url"].removeprefix("http://")
        proxy.key, proxy.corrupt_value, expected_message = CORRUPTIONS[corruption]
        config = {
            "api_urls": [f"http://127.0.0.1:{proxy.server_port}"],
            "token_file": str(cluster.directory / "token"),
        }
        config_path = tmp_path / "client.toml"
        config_path.write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            with pytest.raises(parareal.RunFailedError, match=expected_message):
                parareal.Client(config_path).get_run(run_id).wait_until_complete()
            for command in (
                ["fetch", run_id, "--raw", tmp_path / "raw"],
                ["verify", run_id],
                ["submit", make_job(continue_from=run_id)],
            ):
                process = Client(config_path).run(*command, exit_code=1)
                assert expected_message in process.stdout + process.stderr
        finally:
            proxy.shutdown()
    assert not (tmp_path / "raw").exists()
