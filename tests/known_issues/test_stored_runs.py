"""Runs and states that were stored without the information that a later check needs."""

import tomllib

import pytest
from support.harness import wait_until
from support.scenarios import assert_promise, known_issue
from upgrade.stored_cluster import (
    RELEASE_DIRECTORY,
    extract_archive,
    start_stored_cluster,
)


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
