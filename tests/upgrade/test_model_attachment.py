"""Plug-in runs that 0.4.0 stored without their models."""

import json
import shutil

import pytest
from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster
from support.harness import compute_digests, write_job

RUNS = {
    run["status"]["name"]: run
    for run in json.loads((RELEASE_DIRECTORY / "0.4.0.json").read_text())["runs"]
}


@pytest.fixture
def source(tmp_path):
    """Extracts the archive, and returns its models, which no node or client then finds by name."""
    extract_archive(RELEASE_DIRECTORY / "0.4.0.tar.xz", tmp_path)
    return (tmp_path / "models").rename(tmp_path / "source")


def copy_with_other_data(source):
    directory = shutil.copytree(source, source.with_name("edited"))
    (path,) = (directory / "heater.d").iterdir()
    path.write_text("1" + path.read_text())
    return directory


def test_unfinished_run_waits_for_a_model_that_reproduces_its_last_slice(source, tmp_path):
    run = RUNS["plugin-data-means-unfinished"]
    run_id = run["status"]["run_id"]
    edited_source = copy_with_other_data(source)
    with start_stored_cluster(tmp_path) as cluster:
        status = cluster.read_json("status", run_id)
        assert status["awaits_model"]
        assert f"parareal model attach {run_id} PATH" in cluster.run("status", run_id).stdout
        # Each node then has an idle worker of the wrong model.
        for client in map(cluster.make_client, range(3)):
            stderr = client.run("model", "attach", run_id, edited_source, exit_code=2).stderr
            assert f"does not reproduce slice_index={status['accepted_count'] - 1}" in stderr
        assert cluster.read_json("status", run_id)["accepted_count"] == status["accepted_count"]

        for _ in range(2):
            assert cluster.read_json("model", "attach", run_id, source / "heater.so")["attached"]
        process = cluster.run("model", "attach", run_id, edited_source, exit_code=2)
        assert "already has the bundle" in process.stderr
        shutil.rmtree(source)
        events = cluster.get_accepted_events(run_id)
        assert [event["sha256"] for event in events] == run["slice_sha256s"]
        status = cluster.read_json("status", run_id)
        assert status["problem_sha256"] == run["status"]["problem_sha256"]
        assert cluster.read_json("verify", run_id, "--serial")["verified"]
        keys = {"steps": 576, "slices": 2, "model": {}, "continue_from": run_id}
        later_status = cluster.read_json("run", write_job(tmp_path / "job.toml", **keys))
        assert later_status["bundle_sha256"] == status["bundle_sha256"]


def test_retry_without_a_model_names_the_remedy(source, tmp_path):
    run_id = RUNS["python-data-failed"]["status"]["run_id"]
    with start_stored_cluster(tmp_path) as cluster:
        assert f"model attach {run_id}" in cluster.run("retry", run_id, exit_code=2).stderr


def test_complete_run_needs_its_model_to_be_labelled_or_recomputed(source, tmp_path):
    run = RUNS["plugin-data-means-complete"]
    run_id = run["status"]["run_id"]
    for path in tmp_path.glob(f"cluster/*/data/blobs/{run['slice_sha256s'][-1]}*"):
        path.unlink()
    with start_stored_cluster(tmp_path) as cluster:
        arguments = ["fetch", run_id, "--step", run["step"]]
        assert "--model PATH" in cluster.run(*arguments, exit_code=2).stderr
        process = cluster.run(*arguments, "--model", copy_with_other_data(source), exit_code=1)
        assert "does not reproduce" in process.stderr
        assert cluster.read_json(*arguments, "--model", source)["sha256"] == run["step_sha256"]

        arguments = ["fetch", run_id, "--raw", tmp_path / "raw"]
        process = cluster.run(*arguments, "--retry-timeout", 0, exit_code=3)
        assert "parareal model attach" in process.stderr
        cluster.run("model", "attach", run_id, source)
        cluster.run(*arguments)
        assert compute_digests(tmp_path / "raw") == run["slice_sha256s"]
