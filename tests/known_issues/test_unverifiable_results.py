"""Runs of release 0.3.0, whose records lack what a check would need."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import xarray
from support.harness import Cluster
from support.model_builders import compile_slab_plugin
from support.scenarios import assert_promise, known_issue
from upgrade.stored_cluster import (
    RELEASE_DIRECTORY,
    compile_edited_cooling_model,
    extract_archive,
    start_stored_cluster,
)


def find_run_id(cluster: Cluster, name: str) -> str:
    (run,) = cluster.read_json("list", "--name", name)["runs"]
    return str(run["run_id"])


@pytest.fixture
def edited_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """The model cooling has a step of 7 s, unlike that of its stored runs."""
    extract_archive(RELEASE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    compile_edited_cooling_model(tmp_path / "models")
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def archived_cluster(tmp_path: Path) -> Iterator[Cluster]:
    extract_archive(RELEASE_DIRECTORY.with_name("stored_runs.tar.xz"), tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


@known_issue("wrong-4")
def test_unverified_continuation_keeps_the_clock(
    edited_cluster: Cluster, make_job: Callable[..., Path]
) -> None:
    source = {"run": find_run_id(edited_cluster, "plugin-complete"), "unverified": True}
    job_path = make_job(steps=245, slices=1, model={}, continue_from=source)
    process = edited_cluster.run("submit", job_path, exit_code=None)
    assert process.returncode == 0 or "clock" in process.stderr
    assert_promise(process.returncode != 0, "the continuation has another step duration")


@known_issue("wrong-7")
def test_unverified_result_has_the_clock_of_its_run(
    edited_cluster: Cluster, tmp_path: Path
) -> None:
    run_id = find_run_id(edited_cluster, "plugin-complete")
    edited_cluster.run("fetch", run_id, "--unverified", "--output", tmp_path / "result.nc")
    result = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)
    step_duration_s = float(result.time[-1] / result.step[-1])
    assert_promise(step_duration_s != 7, step_duration_s)


@known_issue("wrong-15")
def test_stored_periods_count_from_the_start_year(
    archived_cluster: Cluster, tmp_path: Path
) -> None:
    run_id = find_run_id(archived_cluster, "long-periods")
    archived_cluster.run("fetch", run_id, "--output", tmp_path / "means.nc")
    means = xarray.load_dataset(tmp_path / "means.nc", decode_times=False)
    bounds_days = (means.time_bounds.values / 86400).tolist()
    # The run ends within its first period of 5 months.
    assert_promise(bounds_days == [[0, 120]], bounds_days)


@known_issue("wrong-16")
def test_stored_means_do_not_depend_on_the_rounding_mode_of_the_model(
    archived_cluster: Cluster, tmp_path: Path
) -> None:
    fine_body = "fesetround(FE_UPWARD); state[0] = 0.1;"
    compile_slab_plugin(tmp_path / "models", fine_body, header="#include <fenv.h>", options=["-lm"])
    stored_id = find_run_id(archived_cluster, "rounding")
    job = archived_cluster.send_request(0, "GET", f"/v1/runs/{stored_id}?job=1").body["job"]
    new_id = archived_cluster.submit_by_http(job | {"name": "repeated"})
    archived_cluster.run("wait", new_id)
    means = []
    for run_id in (stored_id, new_id):
        archived_cluster.run("fetch", run_id, "--unverified", "--output", tmp_path / f"{run_id}.nc")
        means.append(xarray.load_dataset(tmp_path / f"{run_id}.nc")["state"].values.tolist())
    assert_promise(means[0] == means[1], means)
