"""Runs and states that were stored without the information that a later check needs."""

import json
import re
import shutil
import tomllib

import pytest
import xarray
from harness import REPOSITORY, Client
from model_builders import compile_library
from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

from .support import TINY_JOB, assert_promise, known_issue


@pytest.fixture
def stored_cluster(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "8fb0f03.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def find_run_id(name):
    runs = json.loads((RELEASE_DIRECTORY / "8fb0f03.json").read_text())["runs"]
    return next(run["status"]["run_id"] for run in runs if run["status"]["name"] == name)


@known_issue("wrong-3")
def test_copied_state_file_is_not_continued_with_another_step_duration(client, make_job, tmp_path):
    """A plain copy lacks the extended attribute that holds the state's time."""
    client.run("serial", make_job(**TINY_JOB), "--raw", tmp_path / "raw")
    shutil.copyfile(tmp_path / "raw/slice_00003.f64", tmp_path / "state.f64")
    keys = {
        "continue_from": {"path": "state.f64", "step": 40},
        "inherited_error_bound": 0,
        "model": TINY_JOB["model"] | {"dt_s": 300},
    }
    process = client.run(
        "serial", make_job(**TINY_JOB | keys), "--output", tmp_path / "result.nc", exit_code=None
    )
    if process.returncode == 0:
        end_time_s = xarray.load_dataset(tmp_path / "result.nc", decode_times=False).time.values[-1]
        assert_promise(end_time_s == 40 * 600 + 40 * 300, f"end_time_s={end_time_s}")


@known_issue("wrong-7")
def test_old_run_is_not_labelled_with_edited_step_duration(stored_cluster, tmp_path):
    """8fb0f03 stored no step duration for a run without [output]."""
    source = (REPOSITORY / "models/cooling/cooling.c").read_text()
    edited_source = re.sub(
        r"(info->value_count = .*;)",
        r"\1 info->step_duration_s = 7;",
        re.sub(r"info->step_duration_s = .*;", "", source),
    )
    assert edited_source != source
    (tmp_path / "edited-models").mkdir()
    compile_library(tmp_path / "edited-models/cooling.so", edited_source, "-lm")
    run_id = find_run_id("plugin-complete")
    stored_cluster.run("fetch", run_id, "--output", tmp_path / "expected.nc")
    client = Client(
        stored_cluster.config_path, {"PARAREAL_MODEL_DIRECTORY": tmp_path / "edited-models"}
    )
    process = client.run("fetch", run_id, "--output", tmp_path / "actual.nc", exit_code=None)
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
    assert_promise(process.stdout.strip() == find_run_id(job_path.stem), process.stderr)
