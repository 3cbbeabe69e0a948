"""The report on a job's input files."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from parareal._executable import Executable, get_executable_name
from parareal._jobs import open_job_file


def inspect_inputs(
    job: Mapping[str, object] | str | os.PathLike[str],
    *,
    member: int | None = None,
    config: str | os.PathLike[str] | None = None,
    executable: str | os.PathLike[str] | None = None,
) -> dict[str, Any]:
    """Returns the report of `parareal inputs --json`, also if `missing_keys` is not empty.

    Args:
        job: As in `Client.submit_job`.
        member: The index of a member of the job's ensemble. Default: 0.
        config: As in `Client`. Only a job that continues a run or names a data set needs a cluster.
        executable: As in `Client`.
    """
    program = Executable(get_executable_name(executable), Path(config) if config else None)
    with open_job_file(job) as path:
        return program.run_command(
            "inputs",
            str(path),
            {"member": member},
            allows_refusal=True,
            is_temporary_job=isinstance(job, Mapping),
        )[0]
