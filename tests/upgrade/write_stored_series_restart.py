"""Writes stored_series_restart.nc: a restart file of 0.5.0 with a series of one velocity component.

Usage: PARAREAL_BUILD_DIRECTORY=RELEASE_BUILD PYTHONPATH=tests python3 SCRIPT
"""

import tempfile
from pathlib import Path

import numpy as np
from support.harness import Client, write_job
from support.netcdf_files import make_dataset, make_input

RESTART_PATH = Path(__file__).resolve().with_name("stored_series_restart.nc")


def write_current_job(directory: Path, velocity_m_s: float, **keys: object) -> Path:
    """The job's only current is a series of `eastward_velocity`."""
    dataset = make_dataset(10)
    dataset["uo"] = (
        dataset.thetao.dims,
        np.full(dataset.thetao.shape, velocity_m_s),
        {"units": "m/s"},
    )
    dataset.to_netcdf(directory / "input.nc")
    inputs = {
        "initial_temperature": make_input(),
        "eastward_velocity": make_input("uo", allow_adjustment=True, series=True),
    }
    model = {"dt_s": 1800, "inputs": inputs}
    return write_job(directory / "job.toml", steps=4, slices=1, model=model, **keys)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        job_path = write_current_job(Path(directory_name), 0.1)
        Client().run("serial", job_path, "--restart", RESTART_PATH)
