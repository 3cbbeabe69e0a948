"""An S3 server with conditional PUT and injected faults, which keeps its objects in memory."""

import contextlib
import hashlib
import http.server
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from email.message import Message
from typing import NamedTuple

Response = tuple[int, bytes]


class Request(NamedTuple):
    method: str
    key: str  # With the query.
    headers: Message
    body: bytes


def compute_etag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


class MemoryBucket(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects: dict[str, bytes] = {}
        # Answers in the bucket's place, unless it returns None.
        self.intercept_request: Callable[[Request], Response | None] = lambda _: None
        self.lock = threading.Lock()
        self.store = {
            "endpoint": f"http://127.0.0.1:{self.server_port}",
            "bucket": "results",
            "access_key_id": "test-key",
            "secret_access_key": "test-secret",
        }

    def apply_request(self, request: Request) -> Response:
        content = self.objects.get(request.key)
        if content is None and (request.method != "PUT" or "If-Match" in request.headers):
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if request.method != "PUT":
            return 200, content
        if content is not None and (
            "If-None-Match" in request.headers
            or request.headers.get("If-Match", compute_etag(content)) != compute_etag(content)
        ):
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        self.objects[request.key] = request.body
        return 200, b""


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer_request(self) -> None:
        key = urllib.parse.unquote(self.path).split("/", 2)[2]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = Request(self.command, key, self.headers, body)
        with self.server.lock:
            status, content = self.server.intercept_request(request) or self.server.apply_request(
                request
            )
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", compute_etag(body if self.command == "PUT" else content))
        self.end_headers()
        # As S3 does during a long request, for which each leading space stands for 2 s.
        while self.command == "POST" and content.startswith(b" "):
            self.wfile.write(b" ")
            content = content[1:]
            time.sleep(2)
        self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_POST = do_PUT = answer_request  # noqa: N815

    def log_message(self, *arguments: object) -> None:
        pass


@contextlib.contextmanager
def start_memory_bucket() -> Iterator[MemoryBucket]:
    with MemoryBucket() as bucket:
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        try:
            yield bucket
        finally:
            bucket.shutdown()
