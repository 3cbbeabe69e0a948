"""Calls the `parareal` executable, as a user does."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

Document = dict[str, Any]
Item = TypeVar("Item")
Value = TypeVar("Value")

# A command that creates a model holds about 1 GB at full size.
MAX_PARALLEL_COMMAND_COUNT = 16


def map_in_parallel(
    function: Callable[[Item], Value], items: Iterable[Item], thread_count: int | None = None
) -> list[Value]:
    thread_count = thread_count or min(len(os.sched_getaffinity(0)), MAX_PARALLEL_COMMAND_COUNT)
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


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
                f"parareal {arguments[0]} exited with {process.returncode}. {errors or output}"
            )
        return [json.loads(line) for line in output.splitlines()]

    def list_runs(self) -> list[Document]:
        return list(self.call("list")[0]["runs"])

    def list_nodes(self) -> list[Document]:
        return list(self.call("cluster", "status")[0]["nodes"])

    def measure_time_s(self, *arguments: object) -> float:
        """Returns the lesser of a command's wall and CPU time, which discounts other load."""
        command = [str(self.executable), *map(str, arguments)]
        start_time_s = time.monotonic()
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            _, wait_status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(wait_status)
        if process.returncode != 0:
            raise CommandError(f"{' '.join(command)} exited with {process.returncode}")
        return min(time.monotonic() - start_time_s, float(usage.ru_utime + usage.ru_stime))
