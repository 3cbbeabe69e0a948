"""Calls the `parareal` executable, as a user does."""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Document = dict[str, Any]


class CommandError(Exception):
    """A command was refused, or could not reach the cluster."""


@dataclass(frozen=True)
class TimedRuns:
    statuses: list[Document]
    submission_duration_s: float
    duration_s: float  # From the start of the submission until the client knows every outcome.


@dataclass(frozen=True)
class Client:
    executable: Path
    config_path: Path | None = None

    def call(self, *arguments: object, shows_progress: bool = False) -> list[Document]:
        """Returns the lines of JSON. Exit code 1 is not an error if they say what failed."""
        config_options = ["--config", str(self.config_path)] if self.config_path else []
        with subprocess.Popen(
            [str(self.executable), *map(str, arguments), *config_options, "--json"],
            stdout=subprocess.PIPE,
            stderr=None if shows_progress else subprocess.PIPE,
            text=True,
        ) as process:
            try:
                output, errors = process.communicate()
            except KeyboardInterrupt:
                # SIGKILL could stop `cluster up` before it records a node's process ID.
                process.terminate()
                process.communicate()
                raise
        if process.returncode != 0 and not (process.returncode == 1 and output):
            raise CommandError(
                f"parareal {arguments[0]} exited with {process.returncode}. {errors or ''}"
            )
        return [json.loads(line) for line in output.splitlines()]

    def list_runs(self) -> list[Document]:
        return list(self.call("list")[0]["runs"])

    def time_jobs(self, job_paths: list[Path], shows_progress: bool = False) -> TimedRuns:
        start_time_s = time.monotonic()
        submitted = self.call("submit", *job_paths, shows_progress=shows_progress)
        submission_duration_s = time.monotonic() - start_time_s
        run_ids = [status["run_id"] for status in submitted]
        statuses = self.call("wait", *run_ids, shows_progress=shows_progress)
        return TimedRuns(statuses, submission_duration_s, time.monotonic() - start_time_s)
