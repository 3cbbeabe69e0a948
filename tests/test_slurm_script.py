"""night.sbatch, with mocks of the Slurm commands and three nodes on loopback addresses."""

import contextlib
import os
import signal
import subprocess

from harness import BINARY_DIRECTORY, REPOSITORY, SLOW_JOB, wait_until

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


def test_killed_allocation_leaves_complete_results_and_no_credentials(make_job, tmp_path):
    for name, script in MOCKS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{script}\n")
        (tmp_path / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "TMPDIR": str(tmp_path),
        "SLURM_JOB_ID": str(os.getpid()),
        "SLURM_JOB_NODELIST": "host[1-3]",
        "SLURM_CPUS_PER_TASK": "1",
        "PARAREAL_INIT_OPTIONS": "--listen-on-host",
    }
    output_directory = tmp_path / "results"
    jobs = [make_job(name="long", **SLOW_JOB), make_job(name="short")]
    command = ["bash", REPOSITORY / "packaging/slurm/night.sbatch", output_directory, *jobs]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            wait_until(lambda: (output_directory / "short.nc").exists() or process.poll())
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    file_names = {path.name for path in output_directory.rglob("*") if path.is_file()}
    assert file_names == {"short.nc", "host1.toml", "host2.toml", "host3.toml"}
