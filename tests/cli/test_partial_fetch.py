"""`fetch --partial` never combines the job of a queued run with the slices of its later start."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.harness import Client, format_toml


class StaleStatusHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, but answers with the status that a run had while queued."""

    def do_GET(self):
        status, body = self.server.cluster.send_request(0, "GET", self.path)
        if isinstance(body, dict) and "job" in body:
            body |= {"state": "queued", "accepted_count": 0}
            body["job"] |= {"awaits_predecessor": True, "inherited_error_bound": 0}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode() if isinstance(body, dict) else body)


def test_queued_job_has_no_slices(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(continue_from=cluster.complete_run(make_job())))
    with ThreadingHTTPServer(("127.0.0.1", 0), StaleStatusHandler) as proxy:
        proxy.cluster = cluster
        config = {
            "api_urls": [f"http://127.0.0.1:{proxy.server_port}"],
            "token_file": str(cluster.directory / "token"),
        }
        (tmp_path / "client.toml").write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            options = ["--partial", "--raw", tmp_path / "raw"]
            summary = Client(tmp_path / "client.toml").read_json("fetch", run_id, *options)
        finally:
            proxy.shutdown()
    assert summary["state_count"] == 0
