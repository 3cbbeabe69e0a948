"""What a run of 0.3.0 did not store is never assumed, and what it stored stays fetchable."""

import json

import pytest
import xarray
from stored_cluster import (
    RELEASE_DIRECTORY,
    compile_edited_cooling_model,
    extract_archive,
    start_stored_cluster,
)
from support.harness import compute_digests
from write_stored_runs import ARCHIVE_PATH, compile_rounding_plugin, submit_surplus_job

CONTINUATION = {"steps": 245, "slices": 1, "model": {}}


@pytest.fixture
def archived_cluster(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def find_run_id(cluster, name):
    (run_id,) = (run["run_id"] for run in cluster.read_json("list")["runs"] if run["name"] == name)
    return run_id


def test_edited_plugin_neither_labels_nor_continues_a_run(make_job, tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    compile_edited_cooling_model(tmp_path / "models")
    runs = json.loads((RELEASE_DIRECTORY / "0.3.0.json").read_text())["runs"]
    (run,) = (run for run in runs if run["status"]["name"] == "plugin-complete")
    run_id = run["status"]["run_id"]
    with start_stored_cluster(tmp_path) as cluster:
        process = cluster.run("fetch", run_id, "--output", tmp_path / "result.nc", exit_code=2)
        assert "--unverified" in process.stderr
        cluster.run("fetch", run_id, "--raw", tmp_path / "raw", "--restart", tmp_path / "state.nc")
        assert compute_digests(tmp_path / "raw") == run["slice_sha256s"]

        for source in (run_id, {"path": "state.nc"}):
            job_path = make_job(**CONTINUATION, continue_from=source)
            for command in (
                ["submit"],
                ["submit", "--request-id", "new"],
                ["serial", "--step", 2401],
            ):
                assert "unverified = true" in cluster.run(*command, job_path, exit_code=2).stderr
        job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
        job |= {"predecessor_run_id": run_id, "predecessor_slice": "last"}
        assert "initial_state_description" in cluster.post_job(job).body["error"]["message"]
        assert cluster.post_job(job | {"initial_state_description": ""}).status == 200


def test_means_of_a_leaked_rounding_mode_are_labelled_as_unverified(archived_cluster, tmp_path):
    compile_rounding_plugin(tmp_path / "models")
    path = tmp_path / "means.nc"
    arguments = ["fetch", find_run_id(archived_cluster, "rounding"), "--output", path]
    assert "floating-point mode" in archived_cluster.run(*arguments, exit_code=2).stderr
    archived_cluster.run(*arguments, "--unverified")
    means = xarray.load_dataset(path)
    assert "floating-point mode" in means.unverified
    assert 0 < abs(means["state"].values[:, 0] - 0.1).max() <= means["error_bound"].min()


def test_periods_that_count_from_the_year_0_are_not_extended(archived_cluster, make_job, tmp_path):
    run_id = find_run_id(archived_cluster, "long-periods")
    job = CONTINUATION | {"continue_from": run_id}
    for command in (["submit"], ["serial", "--step", 121]):
        assert "year 0" in archived_cluster.run(*command, make_job(**job), exit_code=2).stderr
    archived_cluster.complete_run(make_job(**job, output={"means": "month"}))
    archived_cluster.run("fetch", run_id, "--output", tmp_path / "means.nc")
    means = xarray.load_dataset(tmp_path / "means.nc", decode_times=False)
    assert (means.time_bounds.values[0] / 86400).tolist() == [0, 90]


def test_job_with_surplus_input_bytes_is_refused_but_its_run_is_readable(archived_cluster):
    archived_cluster.run("verify", find_run_id(archived_cluster, "surplus-bytes"), "--serial")
    response = submit_surplus_job(archived_cluster)
    assert response.status == 400
    assert "has size_bytes=193" in response.body["error"]["message"]
