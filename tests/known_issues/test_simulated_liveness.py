"""Random fault schedules in which the simulator's liveness check fails."""

import subprocess

import pytest
from harness import BUILD_DIRECTORY

from .support import assert_promise, known_issue


@known_issue("hang-30")
@pytest.mark.parametrize("seed", [41002295, 41013786], ids=["degraded-run", "unanswered-request"])
def test_cluster_recovers_after_random_faults(seed):
    """A change of the protocol may change a seed's schedule without fixing the bug."""
    program_path = BUILD_DIRECTORY / "test_bin/parareal-simulate"
    process = subprocess.run(
        [program_path, "seeds", "--first", str(seed), "--count", "1"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=120,
        check=False,
    )
    assert_promise("liveness:" not in process.stdout, process.stdout)
    assert process.returncode == 0, process.stdout
