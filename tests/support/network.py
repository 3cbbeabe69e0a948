"""Loopback ports, and a proxy that simulates outages of a node's API."""

import contextlib
import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.harness import (
    Client,
    format_toml,
)


def reserve_port(stack):
    """Listens on 127.0.0.1, which is not in HOSTS, so the kernel assigns the port only once."""
    return stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]


class OutageHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, but gives 503 if `is_unavailable(path, content)`."""

    def do_GET(self):
        server = self.server
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if server.is_unavailable(self.path, content):
            status, body = 503, {"error": {"message": "most record holders are down"}}
        else:
            status, body = server.cluster.send_request(0, self.command, self.path, content or None)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode() if isinstance(body, dict) else body)

    def do_POST(self):
        self.do_GET()

    def do_PUT(self):
        self.do_GET()

    def do_PATCH(self):
        self.do_GET()

    def do_DELETE(self):
        self.do_GET()


@contextlib.contextmanager
def start_proxy(cluster, directory, is_unavailable):
    with ThreadingHTTPServer(("127.0.0.1", 0), OutageHandler) as proxy:
        proxy.cluster, proxy.is_unavailable = cluster, is_unavailable
        config = {
            "api_urls": [f"http://127.0.0.1:{proxy.server_port}"],
            "token_file": str(cluster.directory / "token"),
        }
        (directory / "client.toml").write_text(format_toml(config))
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield Client(directory / "client.toml")
        finally:
            proxy.shutdown()
