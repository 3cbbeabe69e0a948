"""The open edges that a continuation inherits."""

import numpy as np
from support.netcdf_files import make_dataset, make_input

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
        "bathymetry": make_input("deptho", max_dry_fraction=1),
    }
    job = JOB | {"continue_from": cluster.complete_run(make_job(**JOB, model={"inputs": inputs}))}
    cluster.complete_run(make_job(**job, model={"inputs": boundary_input}))
    job_path = make_job(**job, model={"inputs": {"boundary_temperature": make_input("other")}})
    assert "`edges` lists it" in cluster.run("submit", job_path, exit_code=2).stderr


def test_closing_an_edge_that_inherited_currents_cross_needs_allow_adjustment(
    cluster, make_job, tmp_path
):
    dataset = make_dataset(10, lat=np.arange(0.0, 40), lon=np.arange(-40.0, -28))
    dataset["uo"] = (dataset.thetao / 100).assign_attrs(units="m/s")
    dataset["warmer"] = (dataset.thetao + 1).assign_attrs(units="degC")
    dataset.to_netcdf(tmp_path / "input.nc")
    inputs = {
        "initial_temperature": make_input(),
        "boundary_temperature": make_input(edges=["west", "east"]),
        "eastward_velocity": make_input("uo"),
    }
    job = JOB | {"continue_from": cluster.complete_run(make_job(**JOB, model={"inputs": inputs}))}
    inputs = {"boundary_temperature": make_input(edges=["west"])}
    job_path = make_job(**job, model={"inputs": inputs})
    assert "max_adjustment" in cluster.run("submit", job_path, exit_code=2).stderr
    inputs["eastward_velocity"] = make_input("uo", allow_adjustment=True)
    job["continue_from"] = cluster.complete_run(make_job(**job, model={"inputs": inputs}))
    # Other values on the same edges keep the accepted adjustment.
    inputs = {"boundary_temperature": make_input("warmer", edges=["west"])}
    cluster.complete_run(make_job(**job, model={"inputs": inputs}))
