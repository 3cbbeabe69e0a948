"""Outages that are each shorter than `--retry-timeout` must not end `run`."""

import time

import pytest
from support.network import start_proxy

OUTAGE_DURATION_S = 12


def test_download_between_two_outages_resets_the_retry_timeout(cluster, make_job, tmp_path):
    outage_end_times: list[float] = []

    def is_unavailable(path, _):
        """A download requests the job and then the slices, where each outage begins."""
        if time.monotonic() < max(outage_end_times, default=0):
            return True
        if path.startswith("/v1/runs/"):  # The poll of an active run would reset the timeout.
            cluster.wait_for_state(path.removeprefix("/v1/runs/")[:16], "complete")
        if "?job=1" in path and len(outage_end_times) == 1:
            time.sleep(3)
        if path.endswith("/slices?from=0&wait_s=0") and len(outage_end_times) < 2:
            outage_end_times.append(time.monotonic() + OUTAGE_DURATION_S)
            return True
        return False

    jobs = [make_job(name=name, slices=1) for name in ("first", "second")]
    with start_proxy(cluster, tmp_path, is_unavailable) as client:
        arguments = ["run", *jobs, "--output", tmp_path, "--retry-timeout", 20]
        process = client.run(*arguments, exit_code=None)
    assert len(outage_end_times) == 2, process.stderr
    assert process.returncode == 0, process.stderr
    assert sorted(path.name for path in tmp_path.glob("*.nc")) == ["first.nc", "second.nc"]


@pytest.mark.parametrize("response_delay_s", [0, 2], ids=["refused", "slow"])
def test_downloads_that_always_fail_midway_end_the_command(
    cluster, make_job, tmp_path, response_delay_s
):
    def is_unavailable(path, _):
        if is_download := path.endswith("/slices?from=0&wait_s=0"):
            time.sleep(response_delay_s)
        return is_download

    jobs = [make_job(name=name, slices=1) for name in ("first", "second")]
    with start_proxy(cluster, tmp_path, is_unavailable) as client:
        process = client.run("run", *jobs, "--output", tmp_path, "--retry-timeout", 3, exit_code=3)
    assert "most record holders are down" in process.stderr
