"""A job file that a new job would refuse or read differently still returns its stored run."""

import json
import socketserver
import threading
import tomllib

import numpy as np
import pytest
from support.harness import Client, format_toml, write_job
from support.netcdf_files import STILL_LAYER, make_dataset, make_input, make_records, solve_job

JOB = {"steps": 4, "slices": 1, "tolerance": 0}


@pytest.mark.parametrize("ensemble", [{}, {"ensemble": {"values": {"model.dt_s": [600, 300]}}}])
@pytest.mark.parametrize("input_name", ["surface_temperature", "eastward_velocity"])
def test_job_without_a_deciding_key_returns_its_stored_run(cluster, tmp_path, input_name, ensemble):
    """The key gives the job that release 8fb0f03 stored for the file without it."""
    if input_name == "surface_temperature":
        dataset = make_records(np.datetime64("2019-03") + np.arange(6), 10 + np.arange(6))
        keys = {"time_stamp": "start"}
    else:
        dataset = make_dataset(0.1, lat=np.arange(40.0, 46), lon=np.arange(10.0, 16))
        dataset.thetao.attrs["units"] = "m/s"
        keys = {"allow_adjustment": True}
    dataset.to_netcdf(tmp_path / "input.nc")

    def submit_job(input_keys, request_id=tmp_path.name, exit_code=0, **job_keys):
        inputs = {input_name: make_input(**input_keys)}
        model = STILL_LAYER | {"start_date": "2019-05-01", "dt_s": 600, "inputs": inputs}
        job_path = write_job(tmp_path / "job.toml", **JOB | ensemble | job_keys, model=model)
        return cluster.run("submit", job_path, "--request-id", request_id, exit_code=exit_code)

    expected_output = submit_job(keys).stdout
    process = submit_job({})
    assert process.stdout == expected_output
    assert next(iter(keys)) in process.stderr
    assert next(iter(keys)) in submit_job({}, f"new-{tmp_path.name}", exit_code=2).stderr
    assert "another job" in submit_job({}, exit_code=2, steps=5).stderr
    dataset.thetao.values *= 2
    dataset.to_netcdf(tmp_path / "input.nc")
    assert not submit_job({}, exit_code=2).stdout


def test_width_ratio_without_a_margin_returns_its_stored_run(cluster, tmp_path):
    """Release 8fb0f03 averaged cells that were just over 1.5 times as wide as the file's."""
    # The second model cell lies on a source point, and the values are constant around the others.
    dataset = make_dataset([8, 8, 8, 16, 8, 8, 8], lon=16 * np.arange(7.0))
    dataset.to_netcdf(tmp_path / "input.nc")
    width = 24 + 1 / 64
    basin = make_dataset(8, lon=[48 - width, 48, 48 + width])
    basin.to_netcdf(tmp_path / "basin.nc")
    inputs = {
        "initial_temperature": make_input(path="basin.nc"),
        "surface_temperature": make_input(),
    }
    result, _ = solve_job(tmp_path, STILL_LAYER | {"inputs": inputs}, **JOB)
    job_path, job = tmp_path / "job.toml", json.loads(result.job)
    cluster.make_client(0).run("plan", job_path)  # Uploads the inputs.
    means = cluster.upload_array([8, (8 * width + 8 * 16) / width, 8] * 2)
    job["model"]["inputs"]["surface_temperature"]["sha256"] = means["sha256"]
    run_id = cluster.submit_by_http(job, "width-ratio")
    process = cluster.run("submit", job_path, "--request-id", "width-ratio")
    assert run_id in process.stdout
    assert "other input values" in process.stderr


def test_continuation_may_repeat_inputs_that_were_regridded_without_a_margin(cluster, tmp_path):
    """The first run has the cell means that release 8fb0f03 computed from `input.nc`."""
    width = 24 + 1 / 64
    dataset = make_dataset(
        [8, 8, 8, 16, 8, 8, 8], lat=[-width / 2, width / 2], lon=16 * np.arange(7.0)
    )
    dataset["sst"] = dataset.thetao.copy(data=np.full(dataset.thetao.shape, 4.0))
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

    def compute_final_digest(**model):
        write_job(job_path, **JOB, continue_from=run_id, model=model)
        return cluster.get_accepted_events(cluster.complete_run(job_path))[-1]["sha256"]

    assert compute_final_digest(region=region, inputs=inputs) == compute_final_digest()
    forcing = {"surface_temperature": make_input("sst")}
    expected_digest = compute_final_digest(inputs=forcing)
    assert compute_final_digest(region=region, inputs=inputs | forcing) == expected_digest
    model = {"region": region, "inputs": {"initial_temperature": make_input("sst")}}
    write_job(job_path, **JOB, continue_from=run_id, model=model)
    assert "would change the coast" in cluster.run("submit", job_path, exit_code=2).stderr


@pytest.mark.parametrize("repeats_grid", [False, True])
def test_added_forcing_keeps_repeated_input(cluster, make_job, tmp_path, repeats_grid):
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
    cluster.make_client(0).run("plan", tmp_path / "job.toml")  # Uploads the inputs.
    means = cluster.upload_array([8, (8 * width + 8 * 16) / width, 8] * 2)
    for name in inputs:
        job["model"]["inputs"][name]["sha256"] = means["sha256"]
    first_id = cluster.submit_by_http(job)
    model = {"region": region, "inputs": inputs | {"boundary_temperature": make_input()}}
    if not repeats_grid:
        del model["region"], model["inputs"]["initial_temperature"]
    run_id = cluster.complete_run(make_job(**JOB, continue_from=first_id, model=model))
    stored_job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    assert stored_job["model"]["inputs"]["surface_temperature"]["sha256"] == means["sha256"]
    assert "boundary_temperature" in stored_job["model"]["inputs"]


def test_lookups_of_a_batch_skip_an_unreachable_node(start_cluster, tmp_path):
    """The other nodes cannot confirm that an ID is unused, so each lookup tries all nodes."""
    cluster = start_cluster(3)
    cluster.kill_node(0)
    make_dataset(10).to_netcdf(tmp_path / "input.nc")
    model = {"inputs": {"initial_temperature": make_input()}}
    job_paths = [write_job(tmp_path / "job.toml", **JOB, model=model)] * 10
    connections = []
    with socketserver.TCPServer(
        ("127.0.0.1", 0), lambda *arguments: connections.append(arguments)
    ) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = tomllib.loads(cluster.config_path.read_text())
        config["api_urls"][0] = f"http://127.0.0.1:{server.server_address[1]}"
        config_path = cluster.config_path.with_name("unreachable.toml")
        config_path.write_text(format_toml(config))
        # The missing file ends the command after the lookups.
        arguments = [*job_paths, tmp_path / "missing.toml", "--request-id", "night"]
        process = Client(config_path).run("submit", *arguments, exit_code=None)
        server.shutdown()
    assert "missing.toml" in process.stderr
    assert len(connections) == 1
