"""The open edges that a continuation inherits."""

import numpy as np
from netcdf_files import make_dataset, make_input

JOB = {"steps": 4, "slices": 1, "tolerance": 0}


def test_continuation_accepts_boundary_file_of_first_run(cluster, make_job, tmp_path):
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
    dataset["other"] = dataset.boundary.copy()
    dataset.other[:, 4, 0] = np.nan
    dataset.to_netcdf(tmp_path / "input.nc")
    boundary_input = {"boundary_temperature": make_input("boundary")}
    inputs = boundary_input | {
        "initial_temperature": make_input(),
        "bathymetry": make_input("deptho"),
    }
    job = JOB | {"continue_from": cluster.complete_run(make_job(**JOB, model={"inputs": inputs}))}
    cluster.complete_run(make_job(**job, model={"inputs": boundary_input}))
    job_path = make_job(**job, model={"inputs": {"boundary_temperature": make_input("other")}})
    assert "`edges` lists it" in cluster.run("submit", job_path, exit_code=2).stderr
