"""`run` writes each complete result, whatever happens to the command's other runs."""

import contextlib
import signal
import threading
import time

import pytest
from support.harness import SLOW_JOB, wait_until
from support.network import start_proxy


@contextlib.contextmanager
def start_run(client, *arguments):
    with client.start("run", *arguments) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("failing_path", ["", "/slices"], ids=["status", "slices"])
def test_unavailable_run_does_not_block_the_others(cluster, make_job, tmp_path, failing_path):
    jobs = [make_job(name="first"), make_job(name="second")]
    requested_run_ids = []
    recovery = threading.Event()

    def is_unavailable(path, _):
        if not path.startswith("/v1/runs/"):
            return False
        requested_run_ids.append(path.removeprefix("/v1/runs/")[:16])
        prefix = f"/v1/runs/{requested_run_ids[0]}{failing_path}"
        return path.startswith(prefix) and not recovery.is_set()

    with (
        start_proxy(cluster, tmp_path, is_unavailable) as client,
        start_run(client, *jobs, "--output", tmp_path, "--retry-timeout", 1000) as process,
    ):
        wait_until((tmp_path / "second.nc").exists)
        assert not (tmp_path / "first.nc").exists()
        recovery.set()
        assert process.wait(60) == 0
    assert (tmp_path / "first.nc").exists()


def test_wait_for_unavailable_runs_ends_after_the_retry_timeout(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job())
    with start_proxy(cluster, tmp_path, lambda *_: True) as client:
        error = client.run("wait", run_id, run_id, "--retry-timeout", 8, exit_code=3).stderr
    assert "no run has answered for 8 s" in error
    assert "most record holders are down" in error


def test_failed_write_is_retried_while_another_run_is_active(start_cluster, make_job, tmp_path):
    output_path = tmp_path / "short.nc"
    output_path.mkdir()
    jobs = [make_job(name="short"), make_job(name="long", **SLOW_JOB)]
    with start_run(start_cluster(3), *jobs, "--output", tmp_path) as process:
        assert any("warning" in line and "short.nc" in line for line in process.stderr)
        output_path.rmdir()
        wait_until(output_path.is_file)
        assert not (tmp_path / "long.nc").exists()


@pytest.mark.parametrize("target", ["/v1/runs", "/v1/runs/"], ids=["submission", "status"])
def test_available_run_is_written_within_a_short_retry_timeout(cluster, make_job, tmp_path, target):
    jobs = [make_job(name=name) for name in ("blocked-1", "blocked-2", "available")]

    def is_unavailable(path, content):
        if target == "/v1/runs":
            return path == target and b"blocked" in content
        return path.startswith(target) and "blocked" in cluster.get_status(path[9:25])["name"]

    with start_proxy(cluster, tmp_path, is_unavailable) as client:
        client.run("run", *jobs, "--output", tmp_path, "--retry-timeout", 2, exit_code=3)
    assert [path.name for path in tmp_path.glob("*.nc")] == ["available.nc"]


def test_deleted_run_does_not_end_the_command(start_cluster, make_job, tmp_path):
    cluster = start_cluster(3)
    jobs = [make_job(name="deleted", **SLOW_JOB), make_job(name="kept")]
    with start_run(cluster, *jobs, "--output", tmp_path) as process:
        line = next(line for line in process.stderr if line.startswith("submitted deleted"))
        process.send_signal(signal.SIGSTOP)  # The command does not see the cancellation.
        cluster.run("cancel", line.split()[-1])
        cluster.run("delete", line.split()[-1])
        process.send_signal(signal.SIGCONT)
        report, _ = process.communicate(timeout=60)
    assert process.returncode == 1
    assert "was deleted" in report
    assert (tmp_path / "kept.nc").exists()


def test_download_time_does_not_count_toward_the_retry_timeout(cluster, make_job, tmp_path):
    outage_end_times = []

    def is_unavailable(path, _):
        if "/slices?from=0" in path and not outage_end_times:
            outage_end_times.append(time.monotonic() + 21)
            time.sleep(8)
        return path.startswith("/v1/runs/") and time.monotonic() < max(outage_end_times, default=0)

    jobs = [make_job(name=name, slices=1) for name in ("first", "second")]
    with start_proxy(cluster, tmp_path, is_unavailable) as client:
        client.run("run", *jobs, "--output", tmp_path, "--retry-timeout", 17)
    assert sorted(path.name for path in tmp_path.glob("*.nc")) == ["first.nc", "second.nc"]
