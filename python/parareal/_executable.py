"""Calls of the `parareal` executable, which alone reads job files and reads and writes NetCDF."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from parareal._warnings import warn_caller
from parareal.errors import (
    ClusterUnavailableError,
    ConfigurationError,
    PararealError,
    RefusedError,
    RunFailedError,
    SubmissionWarning,
)

_ERRORS_BY_EXIT_CODE = {1: RunFailedError, 2: RefusedError, 3: ClusterUnavailableError}
_INTERRUPT_TIMEOUTS_S = (0.25, 10)
_MAX_RETRY_TIMEOUT_S = 1_000_000  # The limit of --retry-timeout.


def get_executable_name(name: str | os.PathLike[str] | None) -> str | os.PathLike[str]:
    return name or os.environ.get("PARAREAL_EXECUTABLE") or "parareal"


def _run_process(
    arguments: list[str], environment: dict[str, str]
) -> "subprocess.CompletedProcess[str]":
    with subprocess.Popen(
        arguments,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        encoding="utf-8",
        errors="replace",
        env=os.environ | environment,
    ) as process:
        try:
            stdout, stderr = process.communicate()
        except BaseException:
            _stop_process(process)
            raise
    return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)


def _stop_process(process: "subprocess.Popen[str]") -> None:
    """After its second SIGINT, the executable removes its temporary files and ends at once."""
    try:
        for timeout_s in _INTERRUPT_TIMEOUTS_S:
            process.send_signal(signal.SIGINT)
            with suppress(subprocess.TimeoutExpired):
                process.wait(timeout_s)
    finally:
        process.kill()


@dataclass(frozen=True)
class Executable:
    name: str | os.PathLike[str]
    config_path: Path | None
    retry_timeout_s: float = 120

    def is_installed(self) -> bool:
        return shutil.which(self.name) is not None

    def run_command(
        self,
        command: str,
        operand: str,
        options: Mapping[str, object],
        allows_refusal: bool = False,
        is_temporary_job: bool = False,
    ) -> list[dict[str, Any]]:
        """Returns the command's JSON output, one document per line.

        An option whose value is True is a flag; one whose value is False or None is omitted.
        With `allows_refusal`, output that accompanies exit code 2 is returned too.
        With `is_temporary_job`, the job's model.directory is relative to the working directory.
        """
        path = shutil.which(self.name)
        if path is None:
            raise ConfigurationError(
                f"executable={os.fspath(self.name)!r} was not found; job files and NetCDF need it. "
                "Put it on PATH, or set PARAREAL_EXECUTABLE"
            )
        retry_timeout_s = min(max(self.retry_timeout_s, 0), _MAX_RETRY_TIMEOUT_S)
        options = {"config": self.config_path, "retry-timeout": retry_timeout_s, **options}
        arguments = [
            f"--{name}" if value is True else f"--{name}={value}"
            for name, value in options.items()
            if value is not None and value is not False
        ]
        environment = {"PARAREAL_JOB_DIRECTORY": os.getcwd()} if is_temporary_job else {}
        process = _run_process(
            [os.fspath(path), *command.split(), "--json", *arguments, "--", operand], environment
        )
        if process.returncode == 0 or (
            allows_refusal and process.returncode == 2 and process.stdout
        ):
            category = SubmissionWarning if command == "submit" else UserWarning
            for message in re.findall("^warning: (.*)", process.stderr, re.MULTILINE):
                warn_caller(message, category)
            return [json.loads(line) for line in process.stdout.splitlines()]
        # Progress lines may precede the error.
        message = ("\n" + process.stderr).rpartition("\nerror: ")[2].strip()
        notes = re.findall("^note: (to retry .*)", process.stderr, re.MULTILINE)
        message = "; ".join([message, *notes]) if message else "; ".join(notes)
        error_type = _ERRORS_BY_EXIT_CODE.get(process.returncode, PararealError)
        raise error_type(message or f"{path} ended with status {process.returncode}")
