"""Short local histories for the tests, and their falsification."""

import copy
import dataclasses
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from .local_cluster import ClusterOptions
from .local_operator import Operator
from .local_run import record_local_history
from .operations import JsonObject, Operation, Result, read_history
from .recorder import RecorderOptions
from .timeline import build_timelines, get_run_id, is_successful
from .workload import Workload

DEFAULT_BUILD_DIRECTORY = Path(__file__).parents[2] / "build"
BUILD_DIRECTORY = Path(os.environ.get("PARAREAL_BUILD_DIRECTORY", DEFAULT_BUILD_DIRECTORY))
EXECUTABLE = BUILD_DIRECTORY.resolve() / "bin" / "parareal"
DEFAULT_CLUSTER_OPTIONS = ClusterOptions(
    node_count=7, solve_slot_count=2, heartbeat_interval_ms=200
)


def record_test_history(
    directory: Path,
    workload: Workload,
    analyst_count: int,
    run_load_phase: Callable[[Operator], object],
    cluster_options: ClusterOptions = DEFAULT_CLUSTER_OPTIONS,
) -> list[Operation]:
    path = directory / "history.jsonl"
    record_local_history(
        RecorderOptions(
            EXECUTABLE, workload, analyst_count, reader_count=3, seed=1, recovery_timeout_s=180
        ),
        path,
        cluster_options,
        run_load_phase,
    )
    for data_directory in directory.glob("cluster/*/data"):
        shutil.rmtree(data_directory)
    return read_history(path)


def has_tolerance_and_seed(run):
    return run.job["tolerance"] > 0 and "seed" in run.job["model"]


class Falsifier:
    """Appends altered copies of the last operations on a complete run that was not deleted."""

    def __init__(self, operations, is_eligible=has_tolerance_and_seed):
        self.operations = copy.deepcopy(operations)
        self._time_s = max(operation.end_s for operation in operations)
        self.run = next(
            run
            for run in build_timelines(self.operations).values()
            if not run.select_operations("cancel", "delete") and is_eligible(run)
        )

    def repeat_last(self, kind, result=Result.OK, **response_fields):
        """Prefers an operation on the run, and otherwise redirects one on another run to it."""
        last = max(
            (each for each in self.operations if each.kind == kind and is_successful(each)),
            key=lambda operation: (get_run_id(operation) == self.run.run_id, operation.start_s),
        )
        self._time_s += 2
        operation = dataclasses.replace(
            copy.deepcopy(last), start_s=self._time_s, end_s=self._time_s + 1, result=result
        )
        if "run_id" in operation.request:
            operation.request["run_id"] = self.run.run_id
        operation.response |= response_fields
        self.operations.append(operation)
        return operation

    def append_operation(
        self, kind: str, request: JsonObject, result: Result = Result.OK, /, **response: object
    ) -> None:
        self._time_s += 2
        self.operations.append(
            Operation(kind, "cli", request, self._time_s, self._time_s + 1, result, response)
        )

    def repeat_slices(self):
        return self.repeat_last("slices").response["slices"]

    def repeat_fetch(self):
        return self.repeat_last("fetch").response["files"]

    def remove_operations(self, is_removed):
        self.operations = [operation for operation in self.operations if not is_removed(operation)]
