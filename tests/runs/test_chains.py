"""A chain of continuations against one uninterrupted serial solve."""

import subprocess

import numpy as np
import parareal
import pytest
import xarray
from support.harness import BINARY_DIRECTORY, SMALL_JOB, compute_digests, write_job
from support.netcdf_files import make_dataset, make_input

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")

DAY_STEP_COUNT = 144
MODEL = SMALL_JOB["model"] | {"start_date": "2021-01-01"}
OUTPUT = {"means": "month", "snapshots": "20 days", "region": {"depth_index": [0, 3]}}
FIRST_JOB = {"steps": 36 * DAY_STEP_COUNT, "model": MODEL, "output": OUTPUT}
# February lies in four runs, one of them without a sample. March starts in a run without its own.
LATER_STEP_COUNTS = [10, 3 * DAY_STEP_COUNT, 20 * DAY_STEP_COUNT, 11 * DAY_STEP_COUNT - 10]


def make_continuation(run_id, **keys):
    return {"continue_from": run_id, "slices": 3, "tolerance": 0, "model": {}} | keys


@pytest.fixture(scope="module")
def run_ids(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("job") / "job.toml"
    run_ids = [cluster.complete_run(write_job(path, **FIRST_JOB))]
    for step_count in LATER_STEP_COUNTS:
        job = make_continuation(run_ids[-1], steps=step_count)
        run_ids.append(cluster.complete_run(write_job(path, **job)))
    return run_ids


@pytest.fixture
def read_result(cluster, tmp_path):
    def run_command(*arguments):
        cluster.run(*arguments, "--output", tmp_path / "result.nc")
        return xarray.load_dataset(tmp_path / "result.nc", decode_times=False)

    return run_command


def compute_errors(actual, expected):
    return abs(actual.temperature - expected.temperature).max(("depth", "y", "x"))


@pytest.mark.parametrize("series", ["means", "snapshots"])
def test_chain_has_the_records_of_one_run(run_ids, read_result, make_job, series):
    whole_job = make_job(**FIRST_JOB | {"steps": 70 * DAY_STEP_COUNT})
    expected = read_result("serial", whole_job, "--series", series)
    actual = read_result("fetch", run_ids[-1], "--chain", "--series", series)
    for name in {"time", "time_bounds", "sample_count", "step"} & set(expected.variables):
        xarray.testing.assert_equal(actual[name], expected[name])
    errors = compute_errors(actual, expected)
    assert errors.min() > 1e-10
    assert (errors <= actual.error_bound).all()
    assert actual.error_bound.max() < 1.01e-3
    assert actual.earlier_run_ids.split() == run_ids[:-1]
    assert actual.slice_predecessor_sha256[1:] == actual.slice_sha256[:-1]


def test_chain_has_the_states_of_its_runs(cluster, run_ids, read_result, tmp_path):
    cluster.run("fetch", run_ids[-1], "--chain", "--raw", tmp_path / "raw")
    events = [event for run_id in run_ids for event in cluster.get_accepted_events(run_id)]
    assert compute_digests(tmp_path / "raw") == [event["sha256"] for event in events]
    states = read_result("fetch", run_ids[-1], "--chain", "--every", 1000, "--parallel", 2)
    for step in (2000, 9000):
        state = read_result("fetch", run_ids[-1], "--chain", "--step", step)
        xarray.testing.assert_equal(states.temperature.sel(time=state.time), state.temperature)


@pytest.mark.parametrize("submitter", ["command", "queued command", "http", "queued http"])
def test_every_bound_includes_the_inherited_error(cluster, make_job, read_result, submitter):
    is_queued = submitter.startswith("queued")
    cost = {"step_cost_us": 2000 if submitter == "queued command" else 0, "mode": "sleep"}
    first_id = cluster.submit(make_job(cost=cost))
    if not is_queued:
        cluster.run("wait", first_id)
    if submitter.endswith("command"):
        run_id = cluster.submit(make_job(**make_continuation(first_id)))
    else:
        keys = {"first_step": 4000, "predecessor_run_id": first_id, "tolerance": 0}
        if not is_queued:
            event = cluster.get_accepted_events(first_id)[-1]
            state = {"shape": [16 * 12 * 6], "sha256": event["sha256"]}
            keys["model"] = SMALL_JOB["model"] | {"inputs": {"initial_state": state}}
            # Uploads the state to node 0.
            cluster.make_client(0).run("plan", make_job(**make_continuation(first_id)))
        run_id = cluster.submit_by_http(SMALL_JOB | keys | {"awaits_predecessor": is_queued})
    status = cluster.read_json("wait", run_id)
    first_bound = cluster.read_json("status", first_id)["error_bound"]
    cluster.run("delete", first_id)

    assert status["own_error_bound"] == 0
    assert 0 < first_bound < status["error_bound"] < 1.01 * first_bound
    actual = read_result("fetch", run_id)
    (error,) = compute_errors(actual, read_result("serial", make_job(steps=8000), "--step", 8000))
    assert 0 < error <= actual.error_bound[-1] == status["error_bound"]
    assert actual.inherited_error_bound == first_bound
    assert cluster.read_json("verify", run_id, "--serial")["error_bound"] == status["error_bound"]
    assert cluster.get_accepted_events(run_id)[-1]["error_bound"] == status["error_bound"]
    run = parareal.Client(cluster.config_path).get_run(run_id)
    assert [entry.error_bound for entry in run.iterate_slices()] == list(actual.slice_error_bound)


def test_local_solves_include_the_inherited_error(cluster, run_ids, make_job, read_result):
    inherited_bound = cluster.read_json("status", run_ids[-1])["error_bound"]
    job = make_continuation(run_ids[-1], steps=300)
    assert (read_result("serial", make_job(**job)).error_bound > inherited_bound).all()
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.1}}
    status = cluster.read_json("run", make_job(**job, ensemble=ensemble), "--in-process")
    assert status["error_bound"] > inherited_bound > 0


def test_parts_with_other_step_durations_are_weighted_by_time(cluster, make_job, read_result):
    output = {"means": "month", "sampling": 1}
    first_id = cluster.complete_run(make_job(steps=DAY_STEP_COUNT, model=MODEL, output=output))
    job = make_continuation(first_id, steps=6 * DAY_STEP_COUNT, model={"dt_s": 300})
    second_id = cluster.complete_run(make_job(**job))
    first, second = (read_result("fetch", run_id) for run_id in (first_id, second_id))
    chain = read_result("fetch", second_id, "--chain")
    assert chain.time_bounds.values.tolist() == [[0, 4 * 86400]]
    assert chain.sample_count == 7 * DAY_STEP_COUNT
    expected = 0.25 * first.temperature.values + 0.75 * second.temperature.values
    np.testing.assert_allclose(chain.temperature, expected, rtol=1e-14)


def test_chain_states_no_sampling_that_only_one_run_has(cluster, make_job, read_result):
    first_id = cluster.complete_run(make_job(steps=DAY_STEP_COUNT, output={"means": "month"}))
    job = make_continuation(first_id, steps=DAY_STEP_COUNT, model={"weather": True})
    chain = read_result("fetch", cluster.complete_run(make_job(**job)), "--chain")
    assert chain.sample_count == 1 + DAY_STEP_COUNT
    assert "sampling differs" in chain.temperature.cell_methods


def test_output_is_inherited_overridden_or_disabled(cluster, run_ids, make_job, read_result):
    def solve_continuation(**keys):
        job = make_continuation(run_ids[0], steps=2 * DAY_STEP_COUNT, **keys)
        return read_result("serial", make_job(**job))

    overridden = solve_continuation(output={"precision": "float32"})
    assert (overridden.temperature.dtype, overridden.sizes["depth"]) == (np.float32, 4)
    assert overridden.sample_count == 2
    assert solve_continuation(model={"weather": True}).sample_count == 2 * DAY_STEP_COUNT
    assert solve_continuation(output={"means": "year"}).sizes["depth"] == 6
    assert "sample_count" not in solve_continuation(output=False)


def test_runs_that_cannot_be_joined_are_refused(cluster, run_ids, make_job, tmp_path):
    job = make_continuation(run_ids[0], steps=300, output={"means": "month"})
    second_id = cluster.complete_run(make_job(**job))
    third_id = cluster.complete_run(make_job(**make_continuation(second_id, steps=300)))
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    run, path = client.get_run(third_id), tmp_path / "chain.nc"
    with pytest.raises(parareal.RefusedError, match=f"output.region .* --chain-from {second_id}"):
        run.fetch_netcdf(path, chain=True)
    with pytest.raises(parareal.RefusedError, match="is not in the chain"):
        run.fetch_netcdf(path, chain_from=run_ids[1])
    with run.open_dataset(path, chain_from=second_id) as dataset:
        assert dataset.sample_count.values.tolist() == [4]
    cluster.run("delete", second_id)
    with pytest.raises(parareal.RefusedError, match=f"deleted .* --chain-from {third_id}"):
        run.fetch_netcdf(path, chain=True)


@pytest.mark.parametrize("series", ["means", "states"])
def test_results_with_other_slice_counts_merge(cluster, run_ids, tmp_path, series):
    paths = [tmp_path / "first.nc", tmp_path / "last.nc"]
    for run_id, path in zip((run_ids[0], run_ids[-1]), paths, strict=True):
        cluster.run("fetch", run_id, "--series", series, "--output", path)
    command = ["cdo", "-s", "mergetime", *paths, tmp_path / "merged.nc"]
    assert subprocess.run(command, capture_output=True, text=True, check=True).stderr == ""
    datasets = [xarray.load_dataset(path) for path in paths]
    combined = xarray.combine_by_coords(datasets, combine_attrs="drop").temperature
    assert combined.dims == ("time", "depth", "y", "x")
    np.testing.assert_array_equal(xarray.load_dataset(tmp_path / "merged.nc").temperature, combined)


@pytest.mark.parametrize(
    ("first_keys", "later_keys", "expected_rows"),
    [
        ({"edges": ["west"]}, {}, ["#...", "#...", "#..."]),
        ({"edges": ["north", "east"]}, {}, ["...#", "...#", "####"]),
        ({}, {}, ["####", "#..#", "####"]),
        ({"edges": ["west"]}, {"edges": ["south"]}, ["####", "....", "...."]),
    ],
)
def test_new_boundary_input_keeps_the_open_edges(
    cluster, make_job, read_result, tmp_path, first_keys, later_keys, expected_rows
):
    for value in (10, 20, 21):
        dataset = make_dataset(value, lat=(40.0, 41.0, 42.0), lon=(10.0, 11.0, 12.0, 13.0))
        dataset.to_netcdf(tmp_path / f"{value}.nc")
    inputs = {
        "initial_temperature": make_input(path="10.nc"),
        "boundary_temperature": make_input(path="20.nc", **first_keys),
    }
    first_id = cluster.complete_run(make_job(steps=1, slices=1, model={"inputs": inputs}))
    inputs = {"boundary_temperature": make_input(path="21.nc", **later_keys)}
    job = make_continuation(first_id, steps=1, slices=1, model={"inputs": inputs})
    surface = read_result("serial", make_job(**job)).temperature.values[0, 0]
    assert [
        "".join("#" if value == 21 else "." for value in row) for row in surface
    ] == expected_rows
