"""Configuration, TLS and failover, against scripted servers on loopback."""

import contextlib
import hashlib
import json
import socket
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer

import parareal
import pytest

EMPTY_LIST = (200, b'{"runs": []}')
UNAVAILABLE = (503, b'{"error": {"code": "unavailable", "message": "no majority"}}')


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        status, content = self.server.responses.pop(0)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_responses(responses, credential_directory=None):
    """Yields the server's URL. Each request removes the first element of `responses`."""
    with HTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.responses = responses
        if credential_directory:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(
                credential_directory / "cluster.crt", credential_directory / "cluster.key"
            )
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http{'s' if credential_directory else ''}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def write_config(directory, text):
    """Writes the files as a Windows editor does."""
    for name, content in {"token": "secret\n", "client.toml": text}.items():
        (directory / name).write_text(content, encoding="utf-8-sig", newline="\r\n")
    return directory / "client.toml"


def make_client(directory, url, extra_text="", **options):
    text = f'api_urls = ["{url}/"]\ntoken_file = "token"\n{extra_text}'
    return parareal.Client(write_config(directory, text), **options)


def test_unavailable_answer_is_retried_until_the_timeout(tmp_path):
    with serve_responses([UNAVAILABLE, EMPTY_LIST, UNAVAILABLE]) as url:
        assert make_client(tmp_path, url).list_runs() == []
        with pytest.raises(parareal.ClusterUnavailableError, match="no majority"):
            make_client(tmp_path, url, retry_timeout_s=0).list_runs()


@pytest.mark.parametrize("content", [b'{"message": "no upstream"}', b'{"error": "busy"}', b"\xff"])
def test_error_response_of_a_proxy_counts_as_unavailable(tmp_path, content):
    with (
        serve_responses([(503, content)]) as url,
        pytest.raises(parareal.ClusterUnavailableError, match="HTTP status 503"),
    ):
        make_client(tmp_path, url, retry_timeout_s=0).list_runs()


def test_corrupt_download_is_never_returned(tmp_path):
    content = bytes(16)
    accepted = parareal.AcceptedSlice(0, hashlib.sha256(content).hexdigest(), 0, (), ())
    details = json.dumps(
        {"state_shape": [2], "model_version": "1", "problem_sha256": "0" * 64}
    ).encode()
    with serve_responses([(200, details), (200, b"x" * 16), (200, content)]) as url:
        assert make_client(tmp_path, url).get_run("a").read_state(accepted).tolist() == [0, 0]


def test_only_the_cluster_certificate_is_trusted(client, tmp_path):
    for name in ("own", "other"):
        client.run("cluster", "init", "--directory", tmp_path / name, "a.example", "b.example")

    def list_runs(server_name, certificate_file="own/cluster.crt"):
        with serve_responses([EMPTY_LIST], tmp_path / server_name) as url:
            text = f'certificate_file = "{certificate_file}"'
            return make_client(tmp_path, url, text, retry_timeout_s=0).list_runs()

    assert list_runs("own") == []
    with pytest.raises(parareal.ClusterUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        list_runs("other")

    # During a rotation, the client trusts the old and the new certificate.
    certificates = [(tmp_path / name / "cluster.crt").read_text() for name in ("own", "other")]
    (tmp_path / "both.crt").write_text("".join(certificates))
    assert list_runs("own", "both.crt") == list_runs("other", "both.crt") == []


def test_token_is_not_sent_unencrypted_beyond_loopback(tmp_path, monkeypatch):
    monkeypatch.setattr("socket.create_connection", lambda *_: pytest.fail("it connected"))
    with pytest.raises(parareal.ConfigurationError, match="unencrypted"):
        make_client(tmp_path, "http://node.example:7401").list_runs()


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('api_url = "x"', "unknown key api_url"),
        ('api_urls = ["node:7401"]', "api_urls=.*node:7401"),
        ('api_urls = ["https://a"]', "token_file=None"),
        ('api_urls = ["https://a"]\ntoken_file = "absent"', "absent"),
        ("api_urls = [", "client.toml"),
    ],
)
def test_invalid_configuration_names_the_cause(tmp_path, text, expected_message):
    with pytest.raises(parareal.ConfigurationError, match=expected_message):
        parareal.Client(write_config(tmp_path, text))


def test_missing_executable_names_the_remedy(tmp_path):
    python_client = make_client(tmp_path, "https://node.example", executable=tmp_path / "absent")
    with pytest.raises(parareal.ConfigurationError, match="PARAREAL_EXECUTABLE"):
        python_client.submit_job("job.toml")


def test_silent_node_delays_a_submission_by_at_most_30_s(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = make_client(
            tmp_path, f"http://127.0.0.1:{listener.getsockname()[1]}", retry_timeout_s=0
        )
        start_time = time.monotonic()
        with pytest.raises(parareal.ClusterUnavailableError, match="request_id='night'"):
            client.submit_job({"steps": 1}, request_id="night")
        assert time.monotonic() - start_time < 30


def test_submission_waits_for_a_node_that_answers_probes(tmp_path):
    was_probed = threading.Event()

    class ValidatingHandler(ScriptedHandler):
        def do_GET(self):
            super().do_GET()
            was_probed.set()

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            was_probed.wait(60)
            super().do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), ValidatingHandler) as server:
        server.responses = [(200, b"{}"), (200, b'{"run_id": "1234", "state": "queued"}')]
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        client = make_client(tmp_path, f"http://127.0.0.1:{server.server_port}", retry_timeout_s=0)
        assert client.submit_job({"steps": 1}, request_id="night").run_id == "1234"
        server.shutdown()


def test_state_is_read_from_an_unlisted_node_with_space(tmp_path):
    content = bytes(16)
    accepted = parareal.AcceptedSlice(0, hashlib.sha256(content).hexdigest(), 0, (), ())
    details = json.dumps(
        {"state_shape": [2], "model_version": "1", "problem_sha256": "0" * 64}
    ).encode()
    oversized, pending = (
        (503, json.dumps({"error": {"message": f"the blob {description}"}}).encode())
        for description in (
            "exceeds the free disk space of this node",
            "is being fetched or recomputed",
        )
    )
    full_responses = []
    with (
        serve_responses(full_responses) as full_url,
        serve_responses([(502, b""), (502, b"")]) as failing_url,
        serve_responses([pending, (200, content)]) as spare_url,
    ):
        nodes = [
            {"api_url": url, "alive": True, "free_disk_bytes": free_bytes}
            for url, free_bytes in ((full_url, 1), (spare_url, 16), (failing_url, 32))
        ]
        cluster = (200, json.dumps({"nodes": nodes}).encode())
        full_responses += [(200, details), oversized, cluster, oversized, cluster]
        run = make_client(tmp_path, full_url, retry_timeout_s=0).get_run("a")
        assert run.read_state(accepted).tolist() == [0, 0]

        cluster = (200, json.dumps({"nodes": nodes[:1]}).encode())
        full_responses += [oversized, cluster]
        with pytest.raises(parareal.ClusterUnavailableError, match="exceeds the free disk space"):
            run.read_state(accepted)
