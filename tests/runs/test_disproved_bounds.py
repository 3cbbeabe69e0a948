"""No command certifies a bound that a probe has contradicted, or that none has tested."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.harness import Cluster, wait_until, write_job
from support.stores import configure_stores
from support.zarr_results import open_zarr

NO_BOUND = sys.float_info.max
# It declares L = 1, which is false from growth_step on.
MODEL_SOURCE = """
import numpy as np


class Model:
    version = "1"
    coarse_relative_cost = 0.05
    value_range = (-1e12, 1e12)

    def __init__(self, config):
        config.add_variable("mass", {"x": 1})
        growth_step = config.get_integer("growth_step", 10**6, 0, 10**6)
        self.growth_steps = range(growth_step, growth_step + 200)

    def get_initial_state(self):
        return {"mass": np.ones(1)}

    def advance_fine(self, state, first_step_index, step_count):
        for index in range(first_step_index, first_step_index + step_count):
            state["mass"] *= 1.02 if index in self.growth_steps else 0.999
        return state

    def advance_coarse(self, state, first_step_index, step_count):
        state = self.advance_fine(state, first_step_index, step_count)
        return {"mass": state["mass"] + 1e-5}, step_count / 20

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-6
"""


@pytest.fixture(autouse=True)
def _write_model(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    (tmp_path / "growth.model.py").write_text(MODEL_SOURCE)


def write_first_job(directory: Path, growth_step: int, **keys: Any) -> Path:
    model = {"source": "growth.model.py", "growth_step": growth_step}
    return write_job(directory / "first.toml", steps=1600, slices=16, model=model, **keys)


def write_continuation(directory: Path, source: object, **keys: Any) -> Path:
    keys = {"steps": 100, "slices": 2, "model": {}, "continue_from": source} | keys
    return write_job(directory / "later.toml", **keys)


def assert_bounds_are_withdrawn(cluster: Cluster, run_id: str, directory: Path) -> None:
    status = cluster.get_status(run_id)
    assert status["bounds_disproved_by"] == "error_bound_contradicted"
    assert status["error_bound"] == cluster.list_slices(run_id)[-1]["error_bound"] == NO_BOUND
    runs = cluster.read_json("list", "--name", status["name"])["runs"]
    assert [run["error_bound"] for run in runs if run["run_id"] == run_id] == [NO_BOUND]
    assert "disproves" in cluster.run("verify", run_id, "--partial", exit_code=1).stderr
    for options in ([], ["--chain"]):
        path = directory / "result.nc"
        process = cluster.run("fetch", run_id, "--partial", "--output", path, *options)
        assert "disproves" in process.stderr
        with netCDF4.Dataset(path) as dataset:
            assert dataset.error_bound == dataset["error_bound"][-1] == NO_BOUND
    job_path = write_continuation(directory, {"run": run_id, "slice": 1})
    assert "new_chain" in cluster.run("submit", job_path, exit_code=2).stderr


def test_sequential_continuation_probes_the_bound_of_its_inherited_error(
    cluster: Cluster, tmp_path: Path
) -> None:
    first_id = cluster.complete_run(write_first_job(tmp_path, growth_step=10**6))
    assert cluster.get_status(first_id)["error_bound"] > 0
    cluster.complete_run(write_continuation(tmp_path, first_id, tolerance=0))
    job_path = write_continuation(tmp_path, first_id, tolerance=0, model={"growth_step": 1600})
    status = cluster.wait_for_state(cluster.submit(job_path), "complete", "failed")
    assert status.get("error", {}).get("code") == "error_bound_contradicted"
    for command in (["serial"], ["run", "--in-process"]):
        process = cluster.run(*command, job_path, "--raw", tmp_path / "raw", exit_code=1)
        assert "error_bound_contradicted" in process.stdout + process.stderr


def test_failure_withdraws_the_bounds_of_its_run_its_retry_and_its_continuation(
    cluster: Cluster, tmp_path: Path
) -> None:
    # A sweep of two slices lets the run be held long before slice 12, whose probe fails.
    cost = {"mode": "sleep", "step_cost_us": 3000}
    scheme = {"method": "windowed", "initial_window": 2, "window": 2}
    first_id = cluster.submit(write_first_job(tmp_path, 1200, cost=cost, scheme=scheme))

    def continue_active_run(run_id: str) -> Path:
        cluster.wait_for_slices(run_id, 2)
        cluster.run("hold", run_id)
        return write_continuation(tmp_path, {"run": run_id, "slice": 1})

    later_id = cluster.complete_run(continue_active_run(first_id))
    assert 0 < cluster.get_status(later_id)["error_bound"] < 1
    cluster.run("release", first_id)
    assert cluster.wait_for_state(first_id, "complete", "failed")["state"] == "failed"
    assert_bounds_are_withdrawn(cluster, first_id, tmp_path)
    assert_bounds_are_withdrawn(cluster, later_id, tmp_path)

    retry = cluster.read_json("retry", first_id)
    assert "reused_slice_count" not in retry
    continue_active_run(retry["run_id"])
    cluster.run("cancel", retry["run_id"])
    assert_bounds_are_withdrawn(cluster, retry["run_id"], tmp_path)


def start_held_run(cluster: Cluster, directory: Path) -> str:
    """Returns a run with at least two saved slices, which fails once it is released."""
    cost = {"mode": "sleep", "step_cost_us": 3000}
    scheme = {"method": "windowed", "initial_window": 2, "window": 2}
    run_id: str = cluster.submit(write_first_job(directory, 1200, cost=cost, scheme=scheme))
    cluster.wait_for_slices(run_id, 2)
    cluster.run("hold", run_id)
    return run_id


def test_deleted_failure_withdraws_the_bounds_of_an_ensemble_and_its_delivery(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    store_directory = tmp_path / "store"  # The store is unavailable until it is created.
    cluster = configure_stores(start_cluster(3), archive={"directory": str(store_directory)})
    first_id = start_held_run(cluster, tmp_path)
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.01}}
    source = {"run": first_id, "slice": 1}
    job_path = write_continuation(tmp_path, source, ensemble=ensemble, deliver_to="archive")
    run_ids = cluster.run("submit", job_path).stdout.split()
    cluster.run("wait", *run_ids)
    cluster.run("release", first_id)
    cluster.wait_for_state(first_id, "failed")
    cluster.run("delete", first_id)
    store_directory.mkdir()
    status = cluster.read_json("wait", run_ids[0], "--delivered")
    assert status["error_bound"] == NO_BOUND
    assert open_zarr(status["delivery"]["url"]).attrs["error_bound"] == NO_BOUND
    for method, path in (("GET", "/v1/ensembles/later"), ("POST", "/v1/ensembles/later/cancel")):
        members = cluster.send_request(0, method, path).body["members"]
        assert [member["error_bound"] for member in members] == [NO_BOUND] * 2


def test_failed_retry_withdraws_the_bounds_of_its_source(cluster: Cluster, tmp_path: Path) -> None:
    first_id = start_held_run(cluster, tmp_path)
    cluster.run("cancel", first_id)
    later_id = cluster.complete_run(write_continuation(tmp_path, {"run": first_id, "slice": 1}))
    assert cluster.get_status(later_id)["error_bound"] < 1
    retry_id = cluster.read_json("retry", first_id, "--request-id", f"again-{first_id}")["run_id"]
    cluster.wait_for_state(retry_id, "failed")
    for run_id in (first_id, later_id):
        wait_until(lambda run_id=run_id: cluster.get_status(run_id)["error_bound"] == NO_BOUND)
    for run_id in (retry_id, first_id):
        cluster.run("delete", run_id)
        assert cluster.get_status(later_id)["error_bound"] == NO_BOUND


@pytest.mark.parametrize("bound", ["np.inf", "1e300"])
def test_huge_rounding_bound_does_not_overflow_the_probe(
    cluster: Cluster, tmp_path: Path, bound: str
) -> None:
    bounds = f"return (1, 1e-6) if first_step_index < 1600 else ({bound}, {bound})"
    source = MODEL_SOURCE.replace("return 1, 1e-6", bounds).replace("1e12", "1e308")
    source = source.replace(
        "*= 1.02", '*= 1 + 0 * state["mass"] ** 2\n            state["mass"] *= 1.02'
    )
    (tmp_path / "growth.model.py").write_text(source)
    first_id = cluster.complete_run(write_first_job(tmp_path, growth_step=10**6))
    assert cluster.get_status(first_id)["error_bound"] > 0
    cluster.complete_run(write_continuation(tmp_path, first_id, slices=1))
