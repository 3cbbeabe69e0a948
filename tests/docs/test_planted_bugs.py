"""The planted bugs of docs/internals/simulator.md against today's sources."""

import subprocess
import sys

from support.harness import REPOSITORY


def test_each_planted_bug_applies() -> None:
    command = [sys.executable, REPOSITORY / "scripts/check-planted-bugs", "--dry-run"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
