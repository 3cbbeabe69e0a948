"""Recorded invocations of the `parareal` executable, each configured with a few random nodes."""

import base64
import contextlib
import hashlib
import json
import random
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

from .client_config import ClientConfig
from .forcing import use_forcing_file
from .operations import MODES_BY_KIND, HistoryWriter, JsonObject, Operation, Result, read_clock
from .store import hash_command_files
from .workload import write_job_file

_FAILOVER_NODE_COUNT = 3
_RETRY_TIMEOUT_S = 10
_COMMAND_TIMEOUT_S = 180
# Exit code 2 does not distinguish an unknown run from a conflict or another refusal.
_RESULTS_BY_EXIT_CODE = {0: Result.OK, 1: Result.OK, 2: Result.REFUSED, 3: Result.INDETERMINATE}


def hash_slice_files(directory: Path) -> list[str]:
    return [
        hashlib.sha256(path.read_bytes()).hexdigest()
        for path in sorted(directory.glob("slice_*.f64"))
    ]


class CommandClient:
    def __init__(
        self,
        executable: Path,
        config: ClientConfig,
        history: HistoryWriter,
        seed: int,
        model_directory: Path,
    ) -> None:
        # Each submission of a job with `model_files` overwrites the same files.
        self._model_directory = model_directory
        self._model_lock = threading.Lock()
        self._executable = executable
        self._config = config
        self._history = history
        self._generator = random.Random(seed)

    def send_request(self, kind: str, request: JsonObject) -> Operation:
        """Runs the command `kind` to its end, and records its output and the files it wrote."""
        with self._prepare_command(kind, request) as (command, directory):
            response: JsonObject
            start_s = read_clock()
            try:
                process = subprocess.run(
                    command, capture_output=True, text=True, timeout=_COMMAND_TIMEOUT_S
                )
            except subprocess.TimeoutExpired:
                result, response = Result.UNDOCUMENTED, {"timeout_s": _COMMAND_TIMEOUT_S}
            else:
                result, response = _parse_exit(process.returncode, process.stderr)
                if result == Result.OK and process.stdout:
                    response |= json.loads(process.stdout)
            end_s = read_clock()
            if kind == "fetch":
                response["files"] = _describe_raw_directory(directory / "raw")
            elif kind == "command_fetch":
                response["file_digests"] = hash_command_files(directory / "raw")
        return self._history.append(
            Operation(kind, "cli", request, start_s, end_s, result, response)
        )

    def watch_run(self, request: JsonObject, duration_s: float) -> Operation:
        """Runs `watch`, and kills it after `duration_s`. Each event has its time of arrival."""
        with (
            self._prepare_command("watch", request) as (command, directory),
            (directory / "stderr").open("w+") as error_file,
        ):
            start_s = read_clock()
            with subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=error_file, text=True
            ) as process:
                timer = threading.Timer(duration_s, process.kill)
                timer.start()
                events = [
                    json.loads(line) | {"received_s": read_clock()}
                    for line in process.stdout or ()
                    if line.endswith("\n")
                ]
                timer.cancel()
            error_file.seek(0)
            result, response = _parse_exit(process.returncode, error_file.read())
        end_s = read_clock()
        if process.returncode < 0 and end_s - start_s >= duration_s:
            result = Result.INDETERMINATE
        response["events"] = events
        return self._history.append(
            Operation("watch", "cli", request, start_s, end_s, result, response)
        )

    @contextlib.contextmanager
    def _prepare_command(self, kind: str, request: JsonObject) -> Iterator[tuple[list[str], Path]]:
        has_model_files = "model_files" in request.get("job", {})
        with (
            self._model_lock if has_model_files else contextlib.nullcontext(),
            tempfile.TemporaryDirectory() as directory_name,
        ):
            api_urls = list(self._config.api_urls)
            directory = Path(directory_name)
            config_path = self._config.write_subset(
                self._generator.sample(api_urls, min(len(api_urls), _FAILOVER_NODE_COUNT)),
                directory,
            )
            job_directory = self._model_directory if has_model_files else directory
            command = [self._executable, *_make_arguments(kind, request, job_directory), "--json"]
            command += ["--config", config_path, "--retry-timeout", _RETRY_TIMEOUT_S]
            yield [str(argument) for argument in command], directory


def _make_arguments(kind: str, request: JsonObject, directory: Path) -> list[object]:
    if kind == "list":
        return [kind]
    if kind in MODES_BY_KIND:
        options = ["--no-wait"] if kind == "drain" and "no_wait" in request else []
        return ["cluster", kind, request["node"], *options]
    if kind == "import":
        job_path = write_job_file(use_forcing_file(request["job"], directory), directory)
        return ["input", "import", job_path, "--name", request["name"]]
    if kind == "command_fetch":
        return ["fetch", request["run_id"], "--raw", directory / "raw"]
    if kind in ("submit", "command_submit"):
        return [
            "submit",
            write_job_file(request["job"], directory),
            "--request-id",
            request["request_id"],
        ]
    arguments = [kind, request["source_id" if kind == "retry" else "run_id"]]
    if kind == "update":
        arguments += ["--priority", request["priority"]]
    if request.get("recompute"):
        arguments.append("--recompute")
    if kind == "watch":
        arguments += ["--from-slice", request["from_slice"]]
    if kind == "fetch":
        arguments += ["--raw", directory / "raw"]
        arguments += ["--partial"] if request.get("partial") else []
        arguments += ["--step", request["step"]] if "step" in request else []
    return arguments


def _parse_exit(exit_code: int, standard_error: str) -> tuple[Result, JsonObject]:
    response: JsonObject = {"exit_code": exit_code}
    if exit_code != 0:
        response["stderr"] = standard_error[-400:]
    return _RESULTS_BY_EXIT_CODE.get(exit_code, Result.UNDOCUMENTED), response


def _describe_raw_directory(directory: Path) -> JsonObject:
    indexes = {int(path.stem.removeprefix("slice_")) for path in directory.glob("slice_*.f64")}
    return {
        "omitted_indexes": sorted(set(range(max(indexes, default=0))) - indexes),
        "file_count": len(list(directory.glob("*"))),
        "has_partial_label": (directory / "PARTIAL").exists(),
        "slice_digests": hash_slice_files(directory),
        "step_states": [
            base64.b64encode(path.read_bytes()).decode() for path in directory.glob("step_*.f64")
        ],
    }
