"""Continuations whose inputs change without a warning."""

import json

import numpy as np
from harness import read_state
from model_builders import SLAB_JOB, write_slab_python_model
from netcdf_files import make_dataset, make_input, solve_job

from .support import assert_promise, known_issue

JOB = {"steps": 1, "slices": 1, "tolerance": 0}


@known_issue("promise-19")
def test_reenabled_option_keeps_its_input(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    init_body = (
        'is_enabled = config.get_boolean("restoring", True); '
        'target = config.get_input("target") if is_enabled else None; '
        "self.rate = is_enabled * (1 if target is None else target.flat[0])"
    )
    write_slab_python_model(model_directory, "heat += self.rate", init_body)
    cluster = start_cluster(2, environment=model_environment)
    make_dataset(100).to_netcdf(tmp_path / "input.nc")
    model = SLAB_JOB["model"] | {"inputs": {"target": make_input()}}
    run_id = cluster.complete_run(make_job(**JOB, model=model))
    warnings = ""
    for is_enabled in (False, True):
        job_path = make_job(**JOB, continue_from=run_id, model={"restoring": is_enabled})
        process = cluster.run("submit", job_path)
        run_id, warnings = process.stdout.strip(), warnings + process.stderr
        cluster.wait_for_state(run_id, "complete")
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    heat = read_state(next((tmp_path / "raw").rglob("slice_00000.f64")))[0]
    assert_promise(heat == 200 or "target" in warnings, f"heat={heat}; expected 200")


@known_issue("input-8")
def test_added_forcing_keeps_repeated_input(start_cluster, make_job, tmp_path):
    """The first run has the cell means that 8fb0f03 computed at a width ratio of 1.5."""
    width = 24 + 1 / 64
    make_dataset(
        [8, 8, 8, 16, 8, 8, 8], lat=[-width / 2, width / 2], lon=16 * np.arange(7.0)
    ).to_netcdf(tmp_path / "input.nc")
    region = {
        "longitude": [48 - 1.5 * width, 48 + 1.5 * width],
        "latitude": [-width, width],
        "resolution_degrees": width,
    }
    inputs = {"initial_temperature": make_input(), "surface_temperature": make_input()}
    job = json.loads(solve_job(tmp_path, {"region": region, "inputs": inputs}, **JOB)[0].job)
    cluster = start_cluster(2)
    cluster.make_client(0).run("plan", tmp_path / "job.toml")  # Uploads the inputs.
    means = cluster.upload_array([8, (8 * width + 8 * 16) / width, 8] * 2)
    for name in inputs:
        job["model"]["inputs"][name]["sha256"] = means["sha256"]
    first_id = cluster.submit_by_http(job)
    model = {"region": region, "inputs": inputs | {"boundary_temperature": make_input()}}
    run_id = cluster.complete_run(make_job(**JOB, continue_from=first_id, model=model))
    stored_job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    digest = stored_job["model"]["inputs"]["surface_temperature"]["sha256"]
    assert_promise(digest == means["sha256"], "surface_temperature was regridded again")
