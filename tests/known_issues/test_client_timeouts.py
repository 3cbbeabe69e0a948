"""Clients that wait for too long, give up too early, or drop a warning."""

import contextlib
import socket
from concurrent import futures

import parareal
import pytest
from harness import BINARY_DIRECTORY, Client, format_toml, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    TINY_JOB,
    assert_promise,
    has_exited,
    known_issue,
    start_command,
)


@pytest.fixture(autouse=True)
def set_executable(monkeypatch):
    monkeypatch.setenv("PARAREAL_EXECUTABLE", str(BINARY_DIRECTORY / "parareal"))


@contextlib.contextmanager
def open_silent_node(directory):
    """Yields a listener that answers no request, as a paused node does, and a client of it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        (directory / "token").write_text(32 * "0")
        config = {
            "api_urls": [f"http://127.0.0.1:{listener.getsockname()[1]}"],
            "token_file": "token",
        }
        (directory / "client.toml").write_text(format_toml(config))
        yield listener, parareal.Client(directory / "client.toml", retry_timeout_s=0)


@known_issue("promise-10")
def test_silent_node_delays_python_submission_by_at_most_30_s(tmp_path):
    with futures.ThreadPoolExecutor() as executor, open_silent_node(tmp_path) as (_, client):
        submission = executor.submit(client.submit_job, TINY_JOB, request_id="night")
        assert_promise(
            futures.wait([submission], timeout=35).done, "submit_job waits for over 35 s"
        )


@known_issue("promise-10")
def test_sigterm_ends_serial_solve_of_one_step(
    model_directory, model_environment, make_job, tmp_path
):
    fine_body = f'fclose(fopen("{tmp_path}/solving", "w")); while (step_count--) usleep(10000);'
    compile_slab_plugin(model_directory, fine_body)
    job_path = make_job(**SLAB_JOB | {"steps": 40000, "slices": 4000})
    client = Client(environment=model_environment | {"TMPDIR": tmp_path})
    with start_command(
        client, "serial", job_path, "--step", 40000, "--raw", tmp_path / "raw"
    ) as process:
        wait_until((tmp_path / "solving").exists)
        process.terminate()
        assert_promise(has_exited(process, timeout_s=5), "serial still runs 5 s after SIGTERM")
