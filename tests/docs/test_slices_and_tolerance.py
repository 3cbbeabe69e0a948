"""Runs the code blocks of docs/slices-and-tolerance.md."""

import os
import re
import subprocess
from pathlib import Path

from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, Cluster


def test_documented_commands_plan_and_verify_the_jobs(cluster: Cluster, tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/slices-and-tolerance.md").read_text()
    commands = "".join(re.findall(r"^```sh\n(.*?)^```", page, re.DOTALL | re.MULTILINE))
    environment = os.environ | {
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "PARAREAL_CONFIG": str(cluster.config_path),
    }
    output = subprocess.check_output(
        ["sh", "-ec", commands], cwd=tmp_path, env=environment, text=True, timeout=TIMEOUT_S
    )

    assert "slices-64-tolerance-1e-3: method single-sweep" in output
    assert "slices-64-tolerance-1e-6: method sequential" in output
    assert "verified: 64 slices, true error" in output
