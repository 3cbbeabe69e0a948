"""HTTP requests with failover. Every request of the API is safe to repeat on another node."""

import hashlib
import http.client
import ipaddress
import json
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from http import HTTPStatus
from typing import Any, TypeVar
from urllib.parse import urlsplit

from parareal._config import ClientConfig
from parareal.errors import ClusterUnavailableError, ConfigurationError, RefusedError

_CONNECT_TIMEOUT_S = 5.0
_RESPONSE_TIMEOUT_S = 20.0
_PROBE_INTERVAL_S = 5.0
# Even past the retry timeout, so that one paused node cannot use it all up.
_MIN_ATTEMPT_COUNT = 3
_RETRY_PAUSE_S = 0.5
_MAX_REFUSING_NODE_COUNT = 8
_PENDING_BLOB_DESCRIPTION = "is being fetched or recomputed"
_OVERSIZED_BLOB_DESCRIPTION = "exceeds the free disk space of this node"
_RECOMPUTATION_TIMEOUT_S = 86_400.0
_DOWNLOAD_CHUNK_SIZE_BYTES = 1 << 20
# A node reads and verifies a whole blob before it answers.
_MIN_VERIFICATION_BYTES_PER_S = 25e6

_Value = TypeVar("_Value")


class _NodeError(Exception):
    """A node answered, but another one or a later attempt may do better."""


class _TokenError(RefusedError):
    """A node refused the token, but its address may belong to another cluster now."""


_RETRYABLE_ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError, _NodeError)


class _Download:
    """The leading bytes of a blob, to which any node can add."""

    def __init__(self) -> None:
        self.content = bytearray()
        self.received_size_bytes = 0
        self.max_received_size_bytes = 0
        self._digest = hashlib.sha256()

    def read_response(self, response: http.client.HTTPResponse) -> None:
        if response.status == HTTPStatus.OK:
            self._restart()
            if response.length is None:  # A proxy may omit Content-Length.
                self.content = bytearray(response.read())
                self._digest.update(self.content)
                return
            self.content = bytearray(response.length)
        view = memoryview(self.content)
        while self.received_size_bytes < len(view):
            chunk = view[self.received_size_bytes :][:_DOWNLOAD_CHUNK_SIZE_BYTES]
            size_bytes = response.readinto(chunk)
            if size_bytes == 0:
                raise _NodeError(
                    f"the response ended after {self.received_size_bytes} of {len(view)} bytes"
                )
            self._digest.update(chunk[:size_bytes])
            self.received_size_bytes += size_bytes
            self.max_received_size_bytes = max(
                self.max_received_size_bytes, self.received_size_bytes
            )

    def check_digest(self, sha256: str) -> None:
        if self._digest.hexdigest() != sha256:
            self._restart()
            raise _NodeError(f"the downloaded bytes do not have sha256={sha256}")

    def _restart(self) -> None:
        self.content = bytearray()
        self.received_size_bytes = 0
        self._digest = hashlib.sha256()


class Transport:
    """Thread-safe: each request has a connection of its own."""

    def __init__(self, config: ClientConfig, retry_timeout_s: float) -> None:
        self._config = config
        self._retry_timeout_s = retry_timeout_s
        # A random order spreads clients over the nodes.
        self._urls = random.sample(config.api_urls, len(config.api_urls))
        self._failure_times: dict[str, float] = {}

    def request_json(
        self, method: str, target: str, body: bytes | None = None, *, extra_timeout_s: float = 0
    ) -> dict[str, Any]:
        def attempt(url: str) -> dict[str, Any]:
            timeout_s = _RESPONSE_TIMEOUT_S + extra_timeout_s
            return dict(json.loads(self._send_request(url, method, target, body, timeout_s)))

        return self._retry_on_nodes(attempt, ())

    def download_blob(
        self,
        target: str,
        sha256: str,
        holder_urls: Sequence[str],
        holder_names: Sequence[str] = (),
        expected_size_bytes: int = 0,
    ) -> memoryview:
        """Asks `holder_urls` first, and `holder_names` if a node has no space for the blob.

        An interrupted download resumes on the next node.
        """
        download = _Download()
        timeout_s = _RESPONSE_TIMEOUT_S + expected_size_bytes / _MIN_VERIFICATION_BYTES_PER_S

        def download_from(url: str) -> memoryview:
            offset_bytes = download.received_size_bytes
            headers = {"Range": f"bytes={offset_bytes}-"} if offset_bytes > 0 else {}
            with self._open_response(url, "GET", target, None, timeout_s, headers) as response:
                download.read_response(response)
            download.check_digest(sha256)
            return memoryview(download.content).toreadonly()

        def download_with_fallback(url: str) -> memoryview:
            try:
                return download_from(url)
            except _NodeError as error:
                if not str(error).endswith(_OVERSIZED_BLOB_DESCRIPTION):
                    raise
                for other_url, is_holder in self._list_fallback_nodes(url, holder_names):
                    try:
                        return download_from(other_url)
                    except _RETRYABLE_ERRORS as other_error:
                        # After the second description, the remaining nodes have even less space.
                        descriptions = (_PENDING_BLOB_DESCRIPTION, _OVERSIZED_BLOB_DESCRIPTION)
                        if not is_holder and str(other_error).endswith(descriptions):
                            raise
                raise

        # A long download may meet several outages. The retry timeout starts again after progress.
        while True:
            earlier_size_bytes = download.max_received_size_bytes
            try:
                return self._retry_on_nodes(download_with_fallback, holder_urls)
            except ClusterUnavailableError:
                progress_bytes = download.max_received_size_bytes - earlier_size_bytes
                if progress_bytes < _DOWNLOAD_CHUNK_SIZE_BYTES:
                    raise

    def _list_fallback_nodes(self, url: str, holder_names: Sequence[str]) -> list[tuple[str, bool]]:
        """Returns (api_url, is_holder) of the other live nodes: holders, then by free space."""
        content = self._send_request(url, "GET", "/v1/cluster", None, _RESPONSE_TIMEOUT_S)
        nodes = [
            (node.get("name") in holder_names, node.get("free_disk_bytes", 0), node["api_url"])
            for node in json.loads(content)["nodes"]
            if node["alive"] and node["api_url"] != url
        ]
        return [(api_url, is_holder) for is_holder, _, api_url in sorted(nodes, reverse=True)]

    def _retry_on_nodes(
        self, attempt: Callable[[str], _Value], preferred_urls: Sequence[str]
    ) -> _Value:
        urls = list(dict.fromkeys([*preferred_urls, *self._urls]))
        failure_count = 0
        deadline = None
        token_error = None
        # Since the last answer of a node that accepts the token.
        unusable_urls: set[str] = set()
        recomputation_deadline = time.monotonic() + _RECOMPUTATION_TIMEOUT_S
        while True:
            # The node that failed longest ago, if there is none that has not failed.
            url = min(urls, key=lambda url: self._failure_times.get(url, float("-inf")))
            try:
                value = attempt(url)
            except (*_RETRYABLE_ERRORS, _TokenError) as error:
                now = self._failure_times[url] = time.monotonic()
                unusable_urls = set() if isinstance(error, _NodeError) else unusable_urls | {url}
                if isinstance(error, _TokenError):
                    token_error = error
                if token_error and len(unusable_urls) >= min(len(urls), _MAX_REFUSING_NODE_COUNT):
                    raise RefusedError(str(token_error)) from None
                if error is token_error:
                    continue
                deadline = deadline or now + self._retry_timeout_s
                failure_count += 1
                if str(error).endswith(_PENDING_BLOB_DESCRIPTION) and now < recomputation_deadline:
                    deadline = None
                elif now >= deadline and failure_count >= min(len(urls), _MIN_ATTEMPT_COUNT):
                    raise ClusterUnavailableError(
                        f"no node answered within retry_timeout_s={self._retry_timeout_s}; "
                        f"the last was {url}: {error}"
                    ) from error
                if failure_count >= min(len(urls), _MIN_ATTEMPT_COUNT):
                    time.sleep(_RETRY_PAUSE_S / min(len(urls), 10))
            else:
                self._failure_times.pop(url, None)
                return value

    def _send_request(
        self, url: str, method: str, target: str, body: bytes | None, timeout_s: float
    ) -> bytes:
        with self._open_response(url, method, target, body, timeout_s, {}) as response:
            return response.read()

    @contextmanager
    def _open_response(
        self,
        url: str,
        method: str,
        target: str,
        body: bytes | None,
        timeout_s: float,
        extra_headers: dict[str, str],
    ) -> Iterator[http.client.HTTPResponse]:
        """Yields a successful response, whose body has not been read."""
        with closing(self._create_connection(url)) as connection:
            connection.connect()
            request_socket = connection.sock
            request_socket.settimeout(timeout_s)
            headers = {"Authorization": f"Bearer {self._config.token}"} | extra_headers
            if self._config.cluster_id:
                headers["Parareal-Cluster-Id"] = self._config.cluster_id
            if body is not None:
                headers["Content-Type"] = "application/json"
            connection.request(method, target, body, headers)
            # Only a submission and a large blob have timeouts that are too long for a paused node.
            is_slow = method == "POST" or (
                "/blobs/" in target and timeout_s > _RESPONSE_TIMEOUT_S + 1
            )
            with self._probe_node(url, request_socket) if is_slow else nullcontext():
                response = connection.getresponse()
                if response.status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                    yield response
                    return
            content = response.read()
        try:
            message = json.loads(content)["error"]["message"]
        except (ValueError, LookupError, TypeError) as error:
            # Not a node's response: a proxy or another server has answered.
            raise _NodeError(f"unexpected response with HTTP status {response.status}") from error
        if response.status == HTTPStatus.UNAUTHORIZED:
            raise _TokenError(message)
        raise _NodeError(message) if response.status >= 500 else RefusedError(message)

    @contextmanager
    def _probe_node(self, url: str, request_socket: socket.socket) -> Iterator[None]:
        """Shuts `request_socket` down if the node stops answering its health endpoint."""
        is_finished = threading.Event()

        def send_probes() -> None:
            try:
                while not is_finished.wait(_PROBE_INTERVAL_S):
                    with closing(self._create_connection(url)) as connection:
                        connection.request("GET", "/v1/health")
                        connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                if not is_finished.is_set():
                    with suppress(OSError):
                        # SSLSocket.shutdown would remove the TLS state that the reader uses.
                        socket.socket.shutdown(request_socket, socket.SHUT_RDWR)

        threading.Thread(target=send_probes, daemon=True).start()
        try:
            yield
        finally:
            is_finished.set()

    def _create_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(
                parts.netloc, timeout=_CONNECT_TIMEOUT_S, context=self._config.tls_context
            )
        if not _is_loopback(parts.hostname or ""):
            raise ConfigurationError(
                f"api_url={url} would send the token unencrypted; expected https:// or loopback"
            )
        return http.client.HTTPConnection(parts.netloc, timeout=_CONNECT_TIMEOUT_S)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
