"""Command models that are one shell script."""

import subprocess
from pathlib import Path
from typing import Any

import netCDF4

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


def write_record_job(
    directory: Path, script: str, times: list[float], slice_count: int, last_step: int
) -> Path:
    """The file source_STEP has one record at times[STEP]. A slice has two steps."""
    script = f"[ $2 -le {last_step} ] || exit 3\n{script}\necho $2 > restart.txt"
    job_path = write_job(directory, script, {}, 2 * slice_count, slice_count, outputs=["out_*.nc"])
    for step, time in enumerate(times):
        with netCDF4.Dataset(directory / f"model/source_{step}", "w") as dataset:
            dataset.createDimension("time", None)
            dataset.createVariable("time", "f8", ["time"])[0] = time
            dataset.createVariable("flux", "f8", ["time"])[0] = step
    return job_path


def run_serial(job_path: Path, exit_code: int = 0, **environment: str) -> str:
    arguments = ["serial", job_path, "--raw", job_path.parent / "result"]
    return Client(None, environment).run(*arguments, exit_code=exit_code).stderr


def run_chain(
    job_path: Path, continuations: list[dict[str, Any]]
) -> list[subprocess.CompletedProcess[str]]:
    """Solves the job into `run_0`, and each continuation into `run_1` etc., until one fails."""
    directory = job_path.parent
    client = Client(None, {})
    processes = [client.run("serial", job_path, "--output", directory / "run_0")]
    for index, keys in enumerate(continuations):
        source = {"path": str(max(directory.glob(f"run_{index}/slice_*")))}
        job = keys | {"continue_from": source, "model": {"directory": "model"}}
        arguments = ["serial", write_command_job(directory / "next.toml", job)]
        arguments += ["--output", directory / f"run_{index + 1}"]
        processes.append(client.run(*arguments, exit_code=None))
        if processes[-1].returncode != 0:
            break
    return processes


def continue_pentad_model(
    directory: Path, step_multiple: int, argument: str, last_step: int = 999
) -> tuple[int, str]:
    """Continues a model with 5-day means by one slice from 2001-06-30, at which a mean ends.

    `argument` is a template that the script ignores. Returns the exit code and standard error.
    """
    script = f"""[ $2 -le {last_step} ] || exit 3
first=$1; step=$1; while [ $step != $2 ]; do step=$((step + 1))
  if [ $((step % 5)) = 0 ]; then echo $((step - first)) > mean_$step; first=$step; fi
done; echo $2 > restart.txt"""
    command = ["./run.sh", "{{start_step}}", "{{end_step}}", argument]
    keys: dict[str, Any] = {"dt_s": 86400, "start_date": "2001-01-01", "command": command}
    job_path = write_job(directory, script, {}, 180, 1, outputs=["mean_*"], **keys)
    job = {"steps": step_multiple, "slices": 1, "step_multiple": step_multiple}
    process = run_chain(job_path, [job])[-1]
    return process.returncode, process.stderr
