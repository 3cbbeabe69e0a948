"""Continuations of runs that have neither a description nor an inherited_error_bound."""

import json
import sys

import netCDF4
import pytest
from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster
from support.harness import write_job

STATUSES = {
    run["status"]["name"]: run["status"]
    for run in json.loads((RELEASE_DIRECTORY / "0.2.0.json").read_text())["runs"]
}


@pytest.fixture(scope="module")
def stored_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("upgrade")
    extract_archive(RELEASE_DIRECTORY / "0.2.0.tar.xz", directory)
    with start_stored_cluster(directory) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("keys", "expected_message"), [({"dt_s": 300}, "clock"), ({"dx_m": 12345}, "grid")]
)
def test_node_derives_the_description_of_a_stored_run(stored_cluster, keys, expected_message):
    run_id = STATUSES["throughput-complete"]["run_id"]
    stored_cluster.wait_for_state(run_id, "complete")
    job = stored_cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    job |= {"predecessor_run_id": run_id, "first_step": job["steps"], "awaits_predecessor": True}
    response = stored_cluster.post_job(job | {"model": job["model"] | keys})
    assert response.status == 400
    assert expected_message in response.body["error"]["message"]


def test_error_of_a_deleted_predecessor_is_unknown(stored_cluster, tmp_path):
    stored_status = STATUSES["continued-complete"]
    run_id = stored_status["run_id"]
    stored_cluster.run("delete", STATUSES["means-complete"]["run_id"])
    status = stored_cluster.read_json("status", run_id)
    assert status["error_bound"] == sys.float_info.max
    assert status["own_error_bound"] == stored_status["error_bound"]
    stored_cluster.run("fetch", run_id, "--raw", tmp_path, "--output", tmp_path / "result.nc")
    process = stored_cluster.run("fetch", run_id, "--restart", tmp_path / "state.nc", exit_code=2)
    assert "new_chain" in process.stderr

    keys = {"steps": 100, "tolerance": 0, "model": {}}
    job_path = write_job(tmp_path / "job.toml", **keys, continue_from=run_id)
    assert "new_chain" in stored_cluster.run("submit", job_path, exit_code=2).stderr
    write_job(job_path, **keys, continue_from={"run": run_id, "new_chain": True})
    status = stored_cluster.read_json("run", job_path)
    assert (status["error_bound"], status.get("predecessor_run_id")) == (0, None)


def test_run_from_a_raw_file_is_the_start_of_its_chain(stored_cluster, tmp_path):
    run_id = STATUSES["throughput-unfinished"]["run_id"]
    stored_cluster.run("fetch", run_id, "--partial", "--output", tmp_path / "result.nc")
    with netCDF4.Dataset(tmp_path / "result.nc") as result:
        assert "serial fine solve from the given state at step 100" in result.certificate
