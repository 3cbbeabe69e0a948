"""Command models for the tests: the MPI example, and shell scripts."""

import json
import shutil
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from support.harness import REPOSITORY

EXAMPLE_DIRECTORY = REPOSITORY / "examples/shallow_water"

# Adds `increment` to a sum in each step. It needs only the built-in commands of sh.
COUNTER_SCRIPT = """#!/bin/sh
sum=0
if [ {{start_step}} != 0 ]; then read sum < previous.txt; fi
step={{start_step}}
while [ $step != {{end_step}} ]; do
  step=$((step + 1))
  sum=$((sum + {{increment}}))
  echo $sum > sum_$step.txt
done
echo $sum > restart.txt
echo "ended at step $step" > model.log
"""
COUNTER_MODEL = {
    "directory": "counter",
    "command": ["./run.sh"],
    "state": [{"write": "restart.txt", "read": "previous.txt"}],
    "outputs": ["sum_*.txt"],
    "logs": ["model.log"],
    "success": "ended at step",
    "variables": {"increment": 3},
}


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def write_command_job(path: Path, job: dict[str, Any]) -> Path:
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in job.items()))
    return path


def write_counter_job(
    path: Path, model: dict[str, Any] | None = None, script: str = COUNTER_SCRIPT, **keys: Any
) -> Path:
    """Writes the job and its model. `model` replaces keys of COUNTER_MODEL, and None omits one."""
    script_path = path.parent / "counter/run.sh.template"
    script_path.parent.mkdir(exist_ok=True)
    script_path.write_text(script)
    script_path.chmod(0o755)
    table = {
        key: value for key, value in (COUNTER_MODEL | (model or {})).items() if value is not None
    }
    return write_command_job(path, {"steps": 8, "slices": 4, "model": table} | keys)


def build_example(directory: Path) -> dict[str, Any]:
    """Builds a copy of the example in `directory`, and returns its job."""
    shutil.copytree(EXAMPLE_DIRECTORY, directory, dirs_exist_ok=True)
    subprocess.run(["make", "--always-make", "--silent", "-C", directory], check=True)
    job = tomllib.loads((directory / "job.toml").read_text())
    job["model"]["directory"] = str(directory / "model")
    return job


def read_files(directory: Path, pattern: str = "slice_*/**/*") -> dict[str, bytes]:
    """Returns the content of each matching file, by its relative path."""
    paths = [path for path in directory.glob(pattern) if path.is_file()]
    assert paths, f"{directory} has no file {pattern}"
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
