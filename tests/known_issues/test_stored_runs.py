"""Runs and states that were stored without the information that a later check needs."""

import json
import tomllib

import pytest
from support.harness import wait_until
from support.scenarios import assert_promise, known_issue
from upgrade.stored_cluster import (
    RELEASE_DIRECTORY,
    extract_archive,
    start_stored_cluster,
)
from upgrade.write_stored_series_restart import RESTART_PATH, write_current_job


@pytest.fixture
def stored_cluster(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def find_run_id(cluster, name):
    def find_run():
        return next((run for run in cluster.read_json("list")["runs"] if run["name"] == name), None)

    return wait_until(find_run)["run_id"]


@known_issue("promise-5")
def test_old_continuation_is_resubmitted_without_its_predecessor(stored_cluster, tmp_path):
    """0.3.0 did not store which run a continuation follows."""
    job_path = tmp_path / "jobs/continued-complete.toml"
    stored_cluster.run("delete", tomllib.loads(job_path.read_text())["continue_from"])
    process = stored_cluster.run("submit", job_path, "--request-id", job_path.stem, exit_code=None)
    assert_promise(
        process.stdout.strip() == find_run_id(stored_cluster, job_path.stem), process.stderr
    )


@known_issue("input-122")
def test_old_restart_file_accepts_other_values_of_its_only_component(client, tmp_path):
    def continue_file(velocity_m_s, exit_code):
        source = {"path": str(RESTART_PATH)}
        job_path = write_current_job(tmp_path, velocity_m_s, continue_from=source)
        raw_path = tmp_path / f"raw-{velocity_m_s}"
        return client.run("serial", job_path, "--raw", raw_path, exit_code=exit_code)

    continue_file(0.1, exit_code=0)
    process = continue_file(0.2, exit_code=None)
    assert process.returncode == 0 or "would drop the other component" in process.stderr
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-1040")
def test_model_is_attached_although_the_last_start_state_is_lost(tmp_path):
    runs = json.loads((RELEASE_DIRECTORY / "0.4.0.json").read_text())["runs"]
    statuses = {run["status"]["name"]: run["status"] for run in runs}
    run_id = statuses["plugin-data-means-unfinished"]["run_id"]
    extract_archive(RELEASE_DIRECTORY / "0.4.0.tar.xz", tmp_path)
    source = (tmp_path / "models").rename(tmp_path / "source")
    for path in tmp_path.glob("cluster/*/node.toml"):
        lines = [line for line in path.read_text().splitlines() if "heartbeat_interval" not in line]
        path.write_text("\n".join(["heartbeat_interval_ms = 200", *lines]))
    with start_stored_cluster(tmp_path) as cluster:
        cluster.run("status", run_id)
        digest = cluster.list_slices(run_id)[-1]["start_sha256"]
        for path in tmp_path.glob(f"cluster/*/data/blobs/{digest}*"):
            path.unlink()
        arguments = ["model", "attach", run_id, source / "heater.so", "--retry-timeout", 1]
        process = cluster.run(*arguments, exit_code=None)
    assert process.returncode == 0 or digest in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)
