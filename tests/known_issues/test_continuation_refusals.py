"""Valid continuations that are refused."""

import numpy as np
from netcdf_files import make_dataset, make_input

from .support import TINY_JOB, assert_promise, known_issue


def assert_job_is_accepted(cluster, job_path):
    process = cluster.run("submit", job_path, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-9")
def test_continuation_accepts_boundary_file_of_first_run(start_cluster, make_job, tmp_path):
    """The file's coast differs from the bathymetry's by one cell on an open edge."""
    dataset = make_dataset(20, lat=np.arange(30.5, 40), lon=np.arange(-39.5, -28))
    dataset.thetao[:, 6:, :3] = np.nan
    dataset["deptho"] = (
        ("lat", "lon"),
        200 * dataset.thetao.values[0],
        {"units": "m", "positive": "down"},
    )
    dataset["boundary"] = dataset.thetao.copy()
    dataset.boundary[:, 5, 0] = np.nan
    dataset.to_netcdf(tmp_path / "input.nc")
    boundary_input = {"boundary_temperature": make_input("boundary")}
    inputs = boundary_input | {
        "initial_temperature": make_input(),
        "bathymetry": make_input("deptho"),
    }
    cluster = start_cluster(2)
    first_id = cluster.complete_run(make_job(**TINY_JOB | {"model": {"inputs": inputs}}))
    assert_job_is_accepted(
        cluster,
        make_job(**TINY_JOB | {"continue_from": first_id, "model": {"inputs": boundary_input}}),
    )
