"""Command models that are one shell script."""

from pathlib import Path
from typing import Any

from .command_models import write_command_job
from .harness import Client


def write_job(
    directory: Path,
    script: str,
    files: dict[str, str],
    steps: int = 8,
    slices: int = 4,
    **model: Any,
) -> Path:
    """The script's arguments are the launch's first and last step."""
    programs = 'programs = ["cat", "cp", "head", "ln", "rm", "sleep"]'
    for name, text in (files | {"run.sh": f"#!/bin/sh\n{script}\n"}).items():
        (directory / "model" / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / "model" / name).write_text(text)
    (directory / "model/run.sh").chmod(0o755)
    (directory / "model/command.bundle.toml").write_text(programs)
    command = ["./run.sh", "{{start_step}}", "{{end_step}}"]
    table = {"directory": "model", "command": command, "state": ["restart.txt"]} | model
    job = {"steps": steps, "slices": slices, "model": table}
    return write_command_job(directory / "job.toml", job)


def run_serial(job_path: Path, exit_code: int = 0, **environment: str) -> str:
    arguments = ["serial", job_path, "--raw", job_path.parent / "result"]
    return Client(None, environment).run(*arguments, exit_code=exit_code).stderr
