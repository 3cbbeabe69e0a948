"""Writes stored_restart.nc: a restart file of 0.5.0, whose coordinate float32 does not resolve.

Usage: PARAREAL_BUILD_DIRECTORY=RELEASE_BUILD PYTHONPATH=tests python3 write_stored_restart.py
"""

import sys
import tempfile
from pathlib import Path

from support.harness import Client, write_job
from support.model_builders import SLAB_JOB, declare_files, write_slab_python_model

RESTART_PATH = Path(__file__).resolve().with_name("stored_restart.nc")
NORTHING_M = 5.4e6


def write_northing_model(directory: Path) -> None:
    northing = 'config.get_number("northing_m", 0, 0, 1e7) + np.array([0, 0.05])'
    write_slab_python_model(directory, init_body=f'config.add_coordinate("x", {northing})')
    declare_files(directory, cpu_independent=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write_northing_model(Path(directory_name))
        model = {"source": "slab.model.py", "northing_m": NORTHING_M}
        job_path = write_job(Path(directory_name) / "job.toml", **SLAB_JOB | {"model": model})
        client = Client(environment={"PARAREAL_PYTHON": sys.executable})
        client.run("serial", job_path, "--restart", RESTART_PATH)
