"""A stored run whose files would now be read differently keeps its arrays in a continuation."""

import json

import numpy as np
from support.harness import write_job
from support.netcdf_files import make_dataset, make_input, solve_job

JOB = {"steps": 4, "slices": 1, "tolerance": 0}


def test_continuation_inherits_inputs_that_were_regridded_without_a_margin(cluster, tmp_path):
    """The first run has the cell means that release 0.3.0 computed from `input.nc`."""
    width = 24 + 1 / 64
    dataset = make_dataset(
        [8, 8, 8, 16, 8, 8, 8], lat=[-width / 2, width / 2], lon=16 * np.arange(7.0)
    )
    dataset.to_netcdf(tmp_path / "input.nc")
    region = {
        "longitude": [48 - 1.5 * width, 48 + 1.5 * width],
        "latitude": [-width, width],
        "resolution_degrees": width,
    }
    inputs = {"initial_temperature": make_input(), "surface_temperature": make_input()}
    result, _ = solve_job(tmp_path, {"region": region, "inputs": inputs}, **JOB)
    job_path, job = tmp_path / "job.toml", json.loads(result.job)
    cluster.make_client(0).run("plan", job_path)  # Uploads the inputs.
    means = cluster.upload_array([8, (8 * width + 8 * 16) / width, 8] * 2)
    for name in inputs:
        assert job["model"]["inputs"][name]["sha256"] != means["sha256"]
        job["model"]["inputs"][name]["sha256"] = means["sha256"]
    run_id = cluster.submit_by_http(job)

    write_job(job_path, **JOB, continue_from=run_id, model={})
    later_id = cluster.complete_run(job_path)
    later_job = cluster.send_request(0, "GET", f"/v1/runs/{later_id}?job=1").body["job"]
    assert {later_job["model"]["inputs"][name]["sha256"] for name in inputs} == {means["sha256"]}
    model = {"region": region, "inputs": inputs}
    write_job(job_path, **JOB, continue_from=run_id, model=model)
    assert "would change the coast" in cluster.run("submit", job_path, exit_code=2).stderr


def test_overrides_digest_covers_repeated_layer_bounds(cluster, tmp_path):
    """Stored continuations are recognized by such a digest once their predecessor is gone."""
    dataset = make_dataset(10)
    dataset["limits"] = (("depth", "nv"), [[0, 12]])
    model = {"inputs": {"initial_temperature": make_input()}}

    def submit_job(depth_attributes, **keys):
        dataset.depth.attrs = {"units": "m"} | depth_attributes
        dataset.to_netcdf(tmp_path / "input.nc")
        run_id = cluster.complete_run(write_job(tmp_path / "job.toml", **JOB, model=model, **keys))
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body

    first_id = submit_job({"bounds": "limits"})["run_id"]
    bounded, lost, absent = (
        submit_job(attributes, continue_from=first_id)["overrides_sha256"]
        for attributes in ({"bounds": "limits"}, {"bounds": "dropped"}, {})
    )
    assert bounded != lost == absent
