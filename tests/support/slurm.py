"""Starts the batch scripts with mocks of the Slurm commands."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.harness import BINARY_DIRECTORY, REPOSITORY

# The partition is hidden, and the allocation was made with --export=NONE.
MOCKS = {
    "sinfo": '[[ " $* " == *" --all "* ]] && for n in 1 2 3; do echo "host$n 127.0.0.8$n"; done',
    "srun": """
        [[ " $* " == *" --export=ALL "* ]] || env_option=-i
        while [[ $1 != bash ]]; do shift; done
        for n in 1 2 3; do env $env_option SLURMD_NODENAME=host$n "$@" & done
        wait""",
    "scancel": ":",
}


def start_night(directory, mocks, jobs, **variables):
    """Runs night.sbatch with the output directory `directory`/results."""
    return start_script(
        "night.sbatch", directory, mocks, [directory / "results", *jobs], **variables
    )


@contextlib.contextmanager
def start_script(
    script_name: str, directory: Path, mocks: dict[str, str], arguments: list[Any], **variables: str
) -> Iterator[subprocess.Popen[bytes]]:
    """Kills the script and its nodes afterwards."""
    for name, script in mocks.items():
        (directory / name).write_text(f"#!/bin/bash\n{script}\n")
        (directory / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{directory}:{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "TMPDIR": str(directory),
        "SLURM_JOB_ID": str(os.getpid()),
        "SLURM_JOB_NODELIST": "host[1-3]",
        "SLURM_CPUS_PER_TASK": "1",
        "PARAREAL_INIT_OPTIONS": "--listen-on-host",
    }
    command = ["bash", REPOSITORY / "packaging/slurm" / script_name, *arguments]
    with subprocess.Popen(command, env=environment | variables, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
