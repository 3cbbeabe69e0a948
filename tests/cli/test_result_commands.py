"""fetch, serial and verify, and runs that continue another."""

import contextlib
import http.client
import json

import netCDF4
import numpy
import pytest
from support.harness import SLOW_JOB, compute_digests, compute_distance, read_state, write_job


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return write_job(tmp_path_factory.mktemp("job") / "job.toml", scheme={"method": "multilevel"})


@pytest.fixture(scope="module")
def run_id(cluster, job):
    return cluster.complete_run(job)


def download_resource(cluster, target):
    headers = {"Authorization": f"Bearer {cluster.get_token()}"}
    address = cluster.nodes[0]["api_url"].removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", target, headers=headers)
        return connection.getresponse().read()


def read_states(path):
    with netCDF4.Dataset(path) as dataset:
        (variable,) = [variable for variable in dataset.variables.values() if variable.ndim == 4]
        return variable[:].filled(0)


def test_netcdf_and_raw_files_hold_same_states(cluster, run_id, tmp_path):
    cluster.run("fetch", run_id, "--output", tmp_path / "a.nc", "--raw", tmp_path / "raw")
    paths = sorted((tmp_path / "raw").iterdir())
    assert [path.name for path in paths] == [f"slice_{index:05}.f64" for index in range(16)]
    raw_states = numpy.array([read_state(path) for path in paths]).reshape(16, 6, 12, 16)
    assert numpy.array_equal(read_states(tmp_path / "a.nc"), raw_states)


@pytest.mark.parametrize("step", [0, 1, 250, 1234, 4000])
def test_state_at_any_step_is_within_its_bound(cluster, job, run_id, tmp_path, step):
    fetched = cluster.read_json("fetch", run_id, "--step", step, "--raw", tmp_path / "cluster")
    serial = cluster.read_json("serial", job, "--step", step, "--raw", tmp_path / "serial")
    assert compute_digests(tmp_path / "cluster") == [fetched["sha256"]]
    assert (
        compute_distance(tmp_path / fetched["path"], tmp_path / serial["path"])
        <= (fetched["error_bound"])
    )


def test_step_outside_run_is_refused(cluster, job, run_id):
    assert "4000" in cluster.run("fetch", run_id, "--step", 4001, exit_code=2).stderr
    assert "4000" in cluster.run("serial", job, "--step", 4001, exit_code=2).stderr


def test_serial_output_per_slice_equals_unsplit_solve(client, job, tmp_path):
    client.run("serial", job, "--raw", tmp_path)
    unsplit = client.read_json("serial", job, "--step", 4000)
    assert compute_digests(tmp_path)[-1] == unsplit["sha256"]


def test_output_every_k_steps_is_within_tolerance(cluster, job, run_id, tmp_path):
    cluster.run("fetch", run_id, "--every", 60, "--output", tmp_path / "cluster.nc")
    cluster.run("serial", job, "--every", 60, "--output", tmp_path / "serial.nc")
    states = read_states(tmp_path / "cluster.nc")
    assert len(states) == 4000 // 60 + 1
    assert numpy.abs(states - read_states(tmp_path / "serial.nc")).max() <= 1e-3


def test_continued_run_equals_one_long_run(cluster, make_job, tmp_path):
    model = {"grid": [16, 12, 6], "weather": True, "seed": 5}
    earlier_id = cluster.complete_run(make_job(steps=1500, tolerance=0, model=model))
    later_job = make_job(steps=2500, tolerance=0, continue_from=earlier_id, model={})
    later_id = cluster.complete_run(later_job)
    expected = cluster.read_json("serial", make_job(model=model), "--step", 4000)["sha256"]
    assert cluster.read_json("fetch", later_id, "--step", 4000)["sha256"] == expected
    assert cluster.read_json("serial", later_job, "--step", 4000)["sha256"] == expected

    cluster.run("fetch", later_id, "--output", tmp_path / "later.nc")
    with netCDF4.Dataset(tmp_path / "later.nc") as dataset:
        assert dataset["time"][-1] == 4000 * 600


def test_run_starts_from_raw_file(client, job, make_job, tmp_path):
    path = client.read_json("serial", job, "--step", 1500, "--raw", tmp_path)["path"]
    later_job = make_job(steps=2500, continue_from={"path": path, "step": 1500, "new_chain": True})
    expected = client.read_json("serial", job, "--step", 4000)["sha256"]
    assert client.read_json("serial", later_job, "--step", 4000)["sha256"] == expected

    for keys in ({"model": {"grid": [8, 8, 4]}}, {"first_step": 1}):
        invalid_job = make_job(
            continue_from={"path": path, "step": 1500, "new_chain": True}, **keys
        )
        client.run("serial", invalid_job, "--step", 2000, exit_code=2)


def test_continued_run_is_certified(cluster, make_job, run_id):
    later_id = cluster.complete_run(make_job(continue_from=run_id))
    assert cluster.read_json("verify", later_id, "--serial")["verified"]


def test_partial_result_needs_option_and_is_labelled(cluster, make_job, tmp_path):
    run_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(run_id, 2)
    destinations = ["--raw", tmp_path / "raw", "--output", tmp_path / "a.nc"]
    assert "--partial" in cluster.run("fetch", run_id, *destinations, exit_code=2).stderr
    cluster.run("cancel", run_id)
    cluster.run("submit", make_job(continue_from=run_id), exit_code=2)
    cluster.run("fetch", run_id, *destinations, exit_code=1)
    cluster.run("verify", run_id, exit_code=1)
    cluster.run("fetch", run_id, "--partial", "--step", 5000, exit_code=2)
    assert not (tmp_path / "raw").exists()

    summary = cluster.read_json("fetch", run_id, "--partial", *destinations)
    assert summary["partial"]
    assert len(compute_digests(tmp_path / "raw")) == summary["slice_count"] >= 2
    assert run_id in (tmp_path / "raw" / "PARTIAL").read_text()
    with netCDF4.Dataset(tmp_path / "a.nc") as dataset:
        assert "partial" in str(dataset.__dict__).lower()
    assert cluster.read_json("verify", run_id, "--partial")["partial"]


def test_raw_directory_never_mixes_two_results(cluster, make_job, run_id, tmp_path):
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    digests = compute_digests(tmp_path / "raw")
    cluster.run("serial", make_job(slices=3), "--raw", tmp_path / "raw", exit_code=2)
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert compute_digests(tmp_path / "raw") == digests
    assert len(list((tmp_path / "raw").iterdir())) == 16


def test_missing_or_unusable_destination_is_refused(cluster, job, run_id):
    cluster.run("fetch", run_id, exit_code=2)
    cluster.run("serial", job, exit_code=2)
    cluster.run("fetch", run_id, "--raw", job, exit_code=2)
    cluster.run("fetch", run_id, "--output", job / "a.nc", exit_code=2)


def test_verify_measures_true_error(cluster, job, run_id, tmp_path):
    report = cluster.read_json("verify", run_id, "--serial", "--recompute")
    cluster.run("fetch", run_id, "--raw", tmp_path / "cluster")
    cluster.run("serial", job, "--raw", tmp_path / "serial")
    slices = json.loads(download_resource(cluster, f"/v1/runs/{run_id}/slices"))["slices"]
    serial_paths = sorted((tmp_path / "serial").glob("*.f64"))
    end_errors = [compute_distance(path, tmp_path / "cluster" / path.name) for path in serial_paths]
    start_errors = [0]
    for entry, serial_path in zip(slices[1:], serial_paths[:-1], strict=True):
        content = download_resource(cluster, f"/v1/runs/{run_id}/blobs/{entry['start_sha256']}")
        start_errors.append(abs(numpy.frombuffer(content) - numpy.fromfile(serial_path)).max())
    assert report["slice_true_errors"] == list(map(max, start_errors, end_errors)) != end_errors
    assert report["true_error"] == max(start_errors + end_errors)
    assert report["verified"]
    assert 0 < report["true_error"] <= report["error_bound"] <= 1e-3
