"""Outages that are each shorter than `--retry-timeout` must not end `run`."""

import time

from test_independent_results import start_proxy

from .support import assert_promise, known_issue

OUTAGE_DURATION_S = 12


@known_issue("promise-39")
def test_download_between_two_outages_resets_the_retry_timeout(cluster, make_job, tmp_path):
    outage_end_times: list[float] = []

    def is_unavailable(path, _):
        """A download requests the job and then the slices, where each outage begins."""
        if time.monotonic() < max(outage_end_times, default=0):
            return True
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
    assert_promise(process.returncode == 0, process.stderr)
