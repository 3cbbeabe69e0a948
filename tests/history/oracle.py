"""Fault-free results from `parareal run --in-process`, and true errors from `parareal serial`."""

import array
import dataclasses
import json
import math
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

from .command_client import hash_slice_files
from .forcing import use_forcing_file
from .operations import JsonObject
from .store import read_zarr_series
from .workload import write_job_file


@dataclasses.dataclass(frozen=True)
class Reference:
    """The lists have one entry per slice. Digests and distances are computed from the files."""

    certificates: list[JsonObject]
    digests: list[str]
    serial_digests: list[str]
    true_errors: list[float]
    serial_states_by_step: dict[int, bytes]
    serial_series: JsonObject  # Of a job with deliver_to; see read_zarr_series.


def compute_distance(left_state: bytes, right_state: bytes) -> float:
    """Returns the max-norm distance of two float64 arrays; infinity for NaN or unequal sizes."""
    if len(left_state) != len(right_state):
        return math.inf
    pairs = zip(array.array("d", left_state), array.array("d", right_state), strict=True)
    differences = [abs(left - right) for left, right in pairs]
    return math.inf if any(map(math.isnan, differences)) else max(differences)


def compute_reference(executable: Path, job: JsonObject, steps: Iterable[int]) -> Reference:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        job_path = write_job_file(use_forcing_file(job, directory), directory)

        def run_command(*arguments: object) -> JsonObject:
            command = [str(part) for part in (executable, *arguments, job_path, "--json")]
            output: JsonObject = json.loads(
                subprocess.run(command, capture_output=True, check=True).stdout
            )
            return output

        run = run_command("run", "--in-process", "--raw", directory / "in-process")
        run_directory, serial_directory = Path(run["raw_directory"]), directory / "serial"
        run_command("serial", "--raw", serial_directory)
        serial_states_by_step = {}
        for step in steps:
            run_command("serial", "--step", step, "--raw", directory / str(step))
            [path] = (directory / str(step)).glob("step_*.f64")
            serial_states_by_step[step] = path.read_bytes()
        if "deliver_to" in job:
            run_command("serial", "--output", directory / "serial.zarr")
        return Reference(
            serial_series=read_zarr_series(directory, "serial"),
            certificates=run["slices"],
            digests=hash_slice_files(run_directory),
            serial_digests=hash_slice_files(serial_directory),
            true_errors=[
                compute_distance(path.read_bytes(), (serial_directory / path.name).read_bytes())
                for path in sorted(run_directory.glob("slice_*.f64"))
            ],
            serial_states_by_step=serial_states_by_step,
        )
