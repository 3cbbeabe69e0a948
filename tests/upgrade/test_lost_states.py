"""Recovery of the states of a run that an earlier scheme computed."""

import json

import netCDF4
from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster
from support.harness import compute_digests


def test_lost_output_is_recomputed_but_lost_slice_is_not_replayed(tmp_path):
    runs = json.loads((RELEASE_DIRECTORY / "0.1.1.json").read_text())["runs"]
    run = next(run for run in runs if run["status"]["name"] == "real-input-complete")
    run_id = run["status"]["run_id"]

    def delete_blob(sha256):
        paths = list(tmp_path.glob(f"cluster/*/data/blobs/{sha256}*"))
        assert paths
        for path in paths:
            path.unlink()

    extract_archive(RELEASE_DIRECTORY / "0.1.1.tar.xz", tmp_path)
    delete_blob(run["slice_sha256s"][-1])
    with start_stored_cluster(tmp_path) as cluster:
        cluster.run("fetch", run_id, "--raw", tmp_path / "raw", "--output", tmp_path / "run.nc")
    assert compute_digests(tmp_path / "raw") == run["slice_sha256s"]

    with netCDF4.Dataset(tmp_path / "run.nc") as dataset:
        delete_blob(dataset.slice_start_sha256[0])
    with start_stored_cluster(tmp_path) as cluster:
        cluster.run("status", run_id)
        options = ["--step", run["step"], "--retry-timeout", 0]
        assert "cannot be replayed" in cluster.run("fetch", run_id, *options, exit_code=3).stderr
