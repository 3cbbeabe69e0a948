"""Calls of the `parareal` executable, which alone reads job files and reads and writes NetCDF."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Mapping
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
_MAX_RETRY_TIMEOUT_S = 1_000_000  # The limit of --retry-timeout.


@dataclass(frozen=True)
class Executable:
    name: str | os.PathLike[str]
    config_path: Path
    retry_timeout_s: float

    def is_installed(self) -> bool:
        return shutil.which(self.name) is not None

    def run_command(
        self, command: str, operand: str, options: Mapping[str, object]
    ) -> list[dict[str, Any]]:
        """Returns the command's JSON output, one document per line.

        An option whose value is True is a flag; one whose value is False or None is omitted.
        """
        path = shutil.which(self.name)
        if path is None:
            raise ConfigurationError(
                f"executable={os.fspath(self.name)!r} was not found; job files and NetCDF need it. "
                "Put it on PATH, or set PARAREAL_EXECUTABLE"
            )
        retry_timeout_s = min(max(self.retry_timeout_s, 0), _MAX_RETRY_TIMEOUT_S)
        shared_options = {"config": self.config_path, "retry-timeout": retry_timeout_s}
        arguments = [
            f"--{name}" if value is True else f"--{name}={value}"
            for name, value in {**shared_options, **options}.items()
            if value is not None and value is not False
        ]
        process = subprocess.run(
            [path, command, "--json", *arguments, "--", operand],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            encoding="utf-8",
            errors="replace",
            check=False,
        )
        if process.returncode == 0:
            category = SubmissionWarning if command == "submit" else UserWarning
            for message in re.findall("^warning: (.*)", process.stderr, re.MULTILINE):
                warn_caller(message, category)
            return [json.loads(line) for line in process.stdout.splitlines()]
        # Progress lines may precede the error.
        message = ("\n" + process.stderr).rpartition("\nerror: ")[2].strip()
        error_type = _ERRORS_BY_EXIT_CODE.get(process.returncode, PararealError)
        raise error_type(message or f"{path} ended with status {process.returncode}")
