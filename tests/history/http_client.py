"""Recorded HTTP requests. Each is one attempt at one node, without failover."""

import hashlib
import http.client
import json
import random
import ssl
import urllib.parse

from .client_config import ClientConfig
from .operations import MODES_BY_KIND, HistoryWriter, JsonObject, Operation, Result, read_clock

_RESULTS_BY_STATUS = {
    200: Result.OK,
    404: Result.NOT_FOUND,
    409: Result.CONFLICT,
    429: Result.REFUSED,
    503: Result.INDETERMINATE,
}
_ROUTES = {
    "submit": ("POST", "/v1/runs"),
    "continue": ("POST", "/v1/runs"),
    "data_set": ("GET", "/v1/data-sets/{name}?blobs=1"),
    "delete_data_set": ("DELETE", "/v1/data-sets/{data_set_id}"),
    "list": ("GET", "/v1/runs"),
    "status": ("GET", "/v1/runs/{run_id}"),
    "slices": ("GET", "/v1/runs/{run_id}/slices?from={from_slice}&wait_s={wait_s}"),
    "blob": ("GET", "/v1/runs/{run_id}/blobs/{sha256}"),
    "cancel": ("POST", "/v1/runs/{run_id}/cancel"),
    "delete": ("DELETE", "/v1/runs/{run_id}"),
    "command_status": ("GET", "/v1/runs/{run_id}"),
    "logs": ("GET", "/v1/runs/{run_id}/logs"),
    "issue_token": ("POST", "/v1/tokens"),
    "revoke_token": ("DELETE", "/v1/tokens/{token_id}"),
    "identity": ("GET", "/v1/identity"),
    "foreign_cancel": ("POST", "/v1/runs/{target_id}/cancel"),
    "cluster": ("GET", "/v1/cluster"),
} | dict.fromkeys(MODES_BY_KIND, ("PUT", "/v1/nodes/{node}/mode"))
# Longer than most injected pauses, so that the history includes the responses of resumed nodes.
DEFAULT_TIMEOUT_S = 12.0


class HttpClient:
    def __init__(self, config: ClientConfig, history: HistoryWriter, seed: int) -> None:
        self._api_urls = config.api_urls
        self._history = history
        self._generator = random.Random(seed)
        self._token = config.token_file.read_text().strip()
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.check_hostname = False
        if config.certificate_file:
            self._tls_context.load_verify_locations(config.certificate_file)

    def send_request(
        self,
        kind: str,
        request: JsonObject,
        api_url: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Operation:
        """Sends `request` to `api_url`, or to a random node, and records the operation."""
        api_url = api_url or self._generator.choice(self._api_urls)
        start_s = read_clock()
        try:
            result, response = _parse_response(
                kind, *self._exchange(kind, request, api_url, timeout_s)
            )
        except (OSError, http.client.HTTPException) as error:
            result, response = Result.INDETERMINATE, {"transport_error": repr(error)}
        return self._history.append(
            Operation(kind, api_url, request, start_s, read_clock(), result, response)
        )

    def _exchange(
        self, kind: str, request: JsonObject, api_url: str, timeout_s: float
    ) -> tuple[int, bytes]:
        method, path_template = _ROUTES[kind]
        url = urllib.parse.urlsplit(api_url)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        try:
            body = _make_body(kind, request)
            headers = {"Authorization": f"Bearer {request.get('bearer', self._token)}"}
            connection.request(method, path_template.format_map(request), body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


def _make_body(kind: str, request: JsonObject) -> str | None:
    if kind in MODES_BY_KIND:
        fields = {key: value for key, value in request.items() if key != "node"}
        return json.dumps(fields | {"mode": MODES_BY_KIND[kind]})
    return json.dumps(request) if kind in ("submit", "continue", "issue_token") else None


def _parse_response(kind: str, status: int, body: bytes) -> tuple[Result, JsonObject]:
    result = _RESULTS_BY_STATUS.get(status, Result.UNDOCUMENTED)
    if status in (401, 403) and kind in ("identity", "foreign_cancel"):
        result = Result.REFUSED
    if kind == "blob" and result == Result.OK:
        return result, {"sha256": hashlib.sha256(body).hexdigest()}
    try:
        return result, json.loads(body)
    except ValueError:
        return Result.UNDOCUMENTED, {"status": status, "body": repr(body[:200])}
