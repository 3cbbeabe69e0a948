"""Integers that a double cannot hold reach a command model unchanged."""

from pathlib import Path

import pytest
from support.harness import Client, write_job


@pytest.mark.parametrize("seed", [2**53 + 1, 2**63 - 1, -(2**63) + 1])
def test_command_and_environment_keep_all_digits(client: Client, tmp_path: Path, seed: int) -> None:
    script_path = tmp_path / "model/launch"
    script_path.parent.mkdir()
    script_path.write_text('#!/bin/sh\necho "$1 $SEED" > state.txt\n')
    script_path.chmod(0o755)
    model = {
        "directory": "model",
        "command": ["./launch", seed],
        "environment": {"SEED": seed},
        "state": ["state.txt"],
    }
    job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
    client.run("serial", job_path, "--output", tmp_path / "result")
    assert (tmp_path / "result/slice_00000/state/state.txt").read_text() == f"{seed} {seed}\n"
