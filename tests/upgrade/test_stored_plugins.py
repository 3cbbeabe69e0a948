"""Runs of plug-ins that 0.3.0 stored, without a fingerprint or a description of their state."""

import json

import pytest
import xarray
from stored_cluster import (
    RELEASE_DIRECTORY,
    extract_archive,
    start_stored_cluster,
)
from support.harness import REPOSITORY, compute_digests

RUN_IDS = {
    run["status"]["name"]: run["status"]["run_id"]
    for run in json.loads((RELEASE_DIRECTORY / "0.3.0.json").read_text())["runs"]
}
CONTINUATION = {"steps": 576, "slices": 4, "tolerance": 0, "model": {}}


def make_source(name):
    return {"run": RUN_IDS[name], "unverified": True}


@pytest.fixture
def stored_cluster(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def install_rounding_module(cluster, directory):
    """Restarts the nodes with a Python module that changes the bits of every step."""
    cluster.stop_nodes()
    directory.mkdir()
    # 0x400 is FE_DOWNWARD on x86-64.
    (directory / "sitecustomize.py").write_text(
        'import ctypes\nctypes.CDLL("libm.so.6").fesetround(0x400)'
    )
    cluster.environment["PYTHONPATH"] = directory
    cluster.start_nodes()


def test_library_change_after_a_saved_slice_is_never_mixed_in(stored_cluster, make_job, tmp_path):
    cost = {"mode": "sleep", "step_cost_us": 20000}
    job_path = make_job(
        **CONTINUATION, continue_from=make_source("python-means-complete"), cost=cost
    )
    stored_cluster.run("serial", job_path, "--raw", tmp_path / "raw")
    run_id = stored_cluster.submit(job_path)
    stored_cluster.wait_for_slices(run_id, 1)
    install_rounding_module(stored_cluster, tmp_path / "site-packages")
    digest = stored_cluster.get_accepted_events(run_id)[-1]["sha256"]
    assert digest == compute_digests(tmp_path / "raw")[-1]


def test_continuation_has_one_problem_digest(stored_cluster, make_job):
    job_path = make_job(**CONTINUATION, continue_from=make_source("python-means-complete"))
    expected_digest = stored_cluster.read_json("run", job_path, "--in-process")["problem_sha256"]
    assert stored_cluster.read_json("submit", job_path)["problem_sha256"] == expected_digest


def test_chain_without_an_ended_period_counts_from_its_first_january(make_job, tmp_path):
    extract_archive(REPOSITORY / "tests/upgrade/stored_runs.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        (run_id,) = (
            run["run_id"]
            for run in cluster.read_json("list")["runs"]
            if run["name"] == "first-month"
        )
        run_id = cluster.complete_run(make_job(steps=334, slices=1, model={}, continue_from=run_id))
        cluster.run("fetch", run_id, "--chain", "--output", tmp_path / "means.nc")
    dataset = xarray.load_dataset(tmp_path / "means.nc", decode_times=False)
    assert (dataset.time_bounds.values[0] / 86400).tolist() == [0, 151]
