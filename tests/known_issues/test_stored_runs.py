"""Runs and states that were stored without the information that a later check needs."""

import tomllib

import pytest
import xarray
from support.harness import wait_until
from support.model_builders import SLAB_JOB
from support.model_keys import compile_plugin_with_keys
from support.scenarios import assert_promise, known_issue
from upgrade.stored_cluster import (
    RELEASE_DIRECTORY,
    compile_edited_cooling_model,
    extract_archive,
    start_stored_cluster,
)

from .write_stored_runs import (
    ARCHIVE_PATH,
    ROUNDING_JOB,
    compile_rounding_plugin,
    submit_surplus_job,
)


@pytest.fixture
def stored_cluster(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "8fb0f03.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def edit_installed_model(cluster, tmp_path):
    """Afterwards, no host has a model with the step duration of the stored runs."""
    cluster.stop_nodes()
    compile_edited_cooling_model(tmp_path / "models")
    cluster.start_nodes()


@pytest.fixture
def archived_cluster(tmp_path):
    extract_archive(ARCHIVE_PATH, tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def find_run_id(cluster, name):
    def find_run():
        return next((run for run in cluster.read_json("list")["runs"] if run["name"] == name), None)

    return wait_until(find_run)["run_id"]


@known_issue("wrong-7")
def test_old_run_is_not_labelled_with_edited_step_duration(stored_cluster, tmp_path):
    """8fb0f03 stored no step duration for a run without [output]."""
    run_id = find_run_id(stored_cluster, "plugin-complete")
    stored_cluster.run("fetch", run_id, "--output", tmp_path / "expected.nc")
    edit_installed_model(stored_cluster, tmp_path)
    process = stored_cluster.run(
        "fetch", run_id, "--output", tmp_path / "actual.nc", exit_code=None
    )
    if process.returncode == 0:
        expected, actual = (
            xarray.load_dataset(tmp_path / name, decode_times=False).time
            for name in ("expected.nc", "actual.nc")
        )
        assert_promise(actual.equals(expected), f"time={actual.values}; expected {expected.values}")


@known_issue("promise-5")
def test_old_continuation_is_resubmitted_without_its_predecessor(stored_cluster, tmp_path):
    """8fb0f03 did not store which run a continuation follows."""
    job_path = tmp_path / "jobs/continued-complete.toml"
    stored_cluster.run("delete", tomllib.loads(job_path.read_text())["continue_from"])
    process = stored_cluster.run("submit", job_path, "--request-id", job_path.stem, exit_code=None)
    assert_promise(
        process.stdout.strip() == find_run_id(stored_cluster, job_path.stem), process.stderr
    )


@known_issue("wrong-4")
def test_old_run_is_not_continued_with_edited_step_duration(stored_cluster, make_job, tmp_path):
    job_path = make_job(model={}, continue_from=find_run_id(stored_cluster, "plugin-complete"))
    edit_installed_model(stored_cluster, tmp_path)
    process = stored_cluster.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=None)
    assert_promise(process.returncode != 0, "the continuation is solved with a shifted clock")


@known_issue("wrong-15")
def test_periods_of_old_chain_count_from_its_first_january(archived_cluster, make_job, tmp_path):
    """The predecessor has stored a period that counts from the year 0, and ends on day 90."""
    predecessor_id = find_run_id(archived_cluster, "long-periods")
    run_id = archived_cluster.complete_run(
        make_job(steps=245, slices=1, model={}, continue_from=predecessor_id)
    )
    archived_cluster.run("fetch", run_id, "--chain", "--output", tmp_path / "means.nc")
    bounds_days = (
        xarray.load_dataset(tmp_path / "means.nc", decode_times=False).time_bounds.values / 86400
    )
    assert_promise(bounds_days[0].tolist() == [0, 151], bounds_days)


@known_issue("wrong-12")
def test_old_job_with_surplus_input_bytes_is_resubmitted(archived_cluster):
    run_id = find_run_id(archived_cluster, "surplus-bytes")
    response = submit_surplus_job(archived_cluster)
    assert response.status == 200 or "has size_bytes=193" in str(response.body), response
    assert_promise(response.body.get("run_id") == run_id, response)


@known_issue("wrong-12")
def test_run_with_over_4096_keys_is_continued(
    start_cluster, model_directory, model_environment, make_job
):
    compile_plugin_with_keys(model_directory, 4097)
    cluster = start_cluster(2, environment=model_environment)
    job_path = make_job(**SLAB_JOB, continue_from=cluster.complete_run(make_job(**SLAB_JOB)))
    process = cluster.run("submit", job_path, exit_code=None)
    assert process.returncode == 0 or "at most 4096 keys" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("wrong-16")
def test_old_means_do_not_depend_on_the_rounding_mode_of_the_model(
    archived_cluster, make_job, tmp_path
):
    compile_rounding_plugin(tmp_path / "models")
    run_id = find_run_id(archived_cluster, "rounding")
    archived_cluster.run("fetch", run_id, "--output", tmp_path / "actual.nc")
    archived_cluster.run("serial", make_job(**ROUNDING_JOB), "--output", tmp_path / "expected.nc")
    actual, expected = (
        xarray.load_dataset(tmp_path / name)["state"].values[:, 0].tolist()
        for name in ("actual.nc", "expected.nc")
    )
    assert actual == pytest.approx(expected, rel=1e-12)
    assert_promise(actual == expected, f"means={actual}; expected {expected}")
