"""Runs the code blocks of docs/compute-nodes.md."""

import os
import re
import subprocess
from pathlib import Path

from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, Client


def test_documented_night_verifies_after_its_compute_nodes_have_left(tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/compute-nodes.md").read_text()
    commands = "".join(re.findall(r"^```sh\n(.*?)^```", page, re.DOTALL | re.MULTILINE))
    (tmp_path / "examples").symlink_to(REPOSITORY / "examples")
    environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
    try:
        subprocess.run(
            ["sh", "-ec", commands], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S
        )
    finally:
        Client().run("cluster", "down", "--directory", tmp_path / "cluster", exit_code=None)
    for index in (1, 2):
        assert "no work for idle_timeout_s=10" in (tmp_path / f"compute-{index}.log").read_text()
