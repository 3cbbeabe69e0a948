"""A continuation refuses a slice directory that is edited, or may lack restart files."""

import json
from pathlib import Path
from typing import Any

import pytest
from support.command_models import write_command_job
from support.harness import Client
from support.shell_models import run_serial, write_job


def write_slice(directory: Path, pattern: str) -> Path:
    """Returns the path of the description of a slice that ends at step 4."""
    run_serial(write_job(directory, "echo $2 > restart_total", {}, 4, 1, state=[pattern]))
    return directory / "result/slice_00000/slice.json"


def continue_slice(description_path: Path, exit_code: int, **keys: bool) -> str:
    directory = description_path.parents[2]
    source = {"path": str(description_path.parent)} | keys
    job = {"steps": 3, "slices": 1, "continue_from": source, "model": {"directory": "model"}}
    arguments = ["serial", write_command_job(directory / "next.toml", job)]
    return Client(None, {}).run(*arguments, "--raw", directory / "next", exit_code=exit_code).stderr


@pytest.mark.parametrize("edit", [{"step": 5}, {"model_version": "command-4"}])
def test_edited_description_needs_a_new_chain(edit: dict[str, Any], tmp_path: Path) -> None:
    path = write_slice(tmp_path, "restart_total")
    path.write_text(json.dumps(json.loads(path.read_text()) | edit))
    assert "does not match its metadata_sha256" in continue_slice(path, exit_code=2)
    continue_slice(path, exit_code=0, new_chain=True)


@pytest.mark.parametrize(("pattern", "exit_code"), [("restart_*", 2), ("restart_total", 0)])
def test_slice_that_may_lack_a_dropped_file_needs_a_declaration(
    pattern: str, exit_code: int, tmp_path: Path
) -> None:
    path = write_slice(tmp_path, pattern)
    description = json.loads(path.read_text())
    del description["model_version"], description["metadata_sha256"]  # As in release 0.5.0.
    path.write_text(json.dumps(description))
    error = continue_slice(path, exit_code)
    if exit_code != 0:
        assert "may lack restart files" in error
        continue_slice(path, exit_code=0, unverified=True)
