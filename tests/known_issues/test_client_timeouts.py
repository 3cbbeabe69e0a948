"""Clients that wait for too long, give up too early, or drop a warning."""

import contextlib
import socket
import sys
import time
import warnings
from concurrent import futures

import parareal
import pytest
from harness import BINARY_DIRECTORY, Client, format_toml, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin, write_script

from .support import (
    TINY_JOB,
    BrokenPromiseError,
    assert_promise,
    compile_waiting_plugin,
    has_exited,
    known_issue,
    start_command,
    submit_to_node,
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


@known_issue("wrong-18")
def test_slow_caller_gets_no_timeout_for_complete_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    timeout_s = 10
    resume_path = tmp_path / "resumed"
    compile_waiting_plugin(model_directory, resume_path, first_step_index=2)
    cluster = start_cluster(3, environment=model_environment)
    run_id = submit_to_node(cluster, 0, SLAB_JOB)
    cluster.wait_for_slices(run_id, 1)
    slices = (
        parareal.Client(cluster.config_path).get_run(run_id).iterate_slices(timeout_s=timeout_s)
    )
    next(slices)
    resume_path.touch()
    time.sleep(timeout_s)
    cluster.wait_for_state(run_id, "complete")
    try:
        assert len(list(slices)) == 3
    except TimeoutError as error:
        raise BrokenPromiseError(error) from error


@known_issue("wrong-18")
def test_python_passes_on_warning_of_executable(cluster, make_job, monkeypatch, tmp_path):
    wrapper_path = tmp_path / "parareal"
    write_script(
        wrapper_path, f'echo "warning: check model.dt" >&2; exec {BINARY_DIRECTORY}/parareal "$@"'
    )
    monkeypatch.setenv("PARAREAL_EXECUTABLE", str(wrapper_path))
    job_path = make_job(**TINY_JOB, continue_from=cluster.complete_run(make_job(**TINY_JOB)))
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter("always")
        parareal.Client(cluster.config_path).submit_job(job_path).wait_until_complete()
    messages = [str(record.message) for record in records]
    assert_promise(any("model.dt" in message for message in messages), messages)


@known_issue("promise-10")
def test_silent_node_delays_python_submission_by_at_most_30_s(tmp_path):
    with futures.ThreadPoolExecutor() as executor, open_silent_node(tmp_path) as (_, client):
        submission = executor.submit(client.submit_job, TINY_JOB, request_id="night")
        assert_promise(
            futures.wait([submission], timeout=35).done, "submit_job waits for over 35 s"
        )


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="cached_property has no lock")
@known_issue("promise-10")
def test_unavailable_run_does_not_block_other_threads(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(**TINY_JOB))
    client = parareal.Client(cluster.config_path)
    first_slice = next(client.get_run(run_id).iterate_slices())
    with (
        futures.ThreadPoolExecutor() as executor,
        open_silent_node(tmp_path) as (listener, other_client),
    ):
        executor.submit(other_client.get_run(run_id).read_variables, first_slice)
        with listener.accept()[0]:
            completion = executor.submit(client.get_run(run_id).wait_until_complete)
            assert_promise(
                futures.wait([completion], timeout=5).done, "the other thread is blocked"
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
