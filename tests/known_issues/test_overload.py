"""A simulated cluster in which every message is late."""

import subprocess

from harness import BUILD_DIRECTORY

from .support import assert_promise, known_issue


@known_issue("hang-22")
def test_uniform_delay_adds_few_probes_and_connections():
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=OverloadTest.*"]
    process = subprocess.run(
        [BUILD_DIRECTORY / "test_bin/simulator_test", *options],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    assert "1 test from 1 test suite ran" in process.stdout, process.stdout + process.stderr
    assert_promise(process.returncode == 0, process.stdout)
