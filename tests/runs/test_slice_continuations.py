"""Any saved slice can be continued, whatever became of its run."""

import uuid

import numpy as np
import parareal
import pytest
import xarray
from support.harness import (
    BINARY_DIRECTORY,
    SLOW_JOB,
    SMALL_JOB,
    compute_distance,
    read_state,
    write_job,
)
from support.model_builders import SLAB_JOB, write_slab_python_model

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")

CONTINUATION = {"steps": 100, "slices": 2, "tolerance": 0, "model": {}}


@pytest.fixture(scope="module")
def first_id(cluster, tmp_path_factory):
    return cluster.complete_run(write_job(tmp_path_factory.mktemp("first") / "job.toml"))


def make_http_job(run_id, selector):
    keys = {"predecessor_run_id": run_id, "predecessor_slice": selector}
    return SMALL_JOB | CONTINUATION | {"model": SMALL_JOB["model"]} | keys


def test_all_clients_inherit_the_state_and_bound_of_a_slice(cluster, first_id, make_job, tmp_path):
    python_client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    path = python_client.get_run(first_id).fetch_restart(tmp_path / "restart.nc", slice_index=5)
    job = SMALL_JOB | CONTINUATION
    run_ids = [
        cluster.submit(make_job(**job, continue_from={"run": first_id, "slice": 5})),
        python_client.submit_job(job | {"continue_from": {"run": first_id, "slice": 5}}).run_id,
        python_client.submit_job(job | {"continue_from": {"path": path}}).run_id,
        *(
            cluster.submit_by_http(make_http_job(first_id, 5), node_index=index)
            for index in range(len(cluster.nodes))
        ),
    ]
    statuses = cluster.read_json_lines("wait", *run_ids)
    ((_, bound),) = {(status["problem_sha256"], status["error_bound"]) for status in statuses}
    events = cluster.get_accepted_events(first_id)
    assert bound == pytest.approx(events[5]["error_bound"], rel=1e-3)
    assert bound < 0.9 * events[-1]["error_bound"]
    actual = cluster.read_json("fetch", run_ids[0], "--step", 1600, "--raw", tmp_path / "actual")
    expected = cluster.read_json("serial", make_job(), "--step", 1600, "--raw", tmp_path / "serial")
    assert 0 < compute_distance(tmp_path / actual["path"], tmp_path / expected["path"]) <= bound


@pytest.mark.parametrize("means", [7, 10, 45])
def test_chain_through_a_cancelled_run_equals_one_solve(cluster, make_job, tmp_path, means):
    """A slice has 10 steps, so the cancellation cuts a period unless `means` is 10."""
    output = {"means": means, "sampling": 1, "snapshots": 25}
    cancelled_id = cluster.submit(make_job(**SLOW_JOB, output=output))
    cluster.wait_for_slices(cancelled_id, 3)
    slice_count = cluster.read_json("cancel", cancelled_id)["accepted_count"]
    process = cluster.run("submit", make_job(continue_from=cancelled_id), exit_code=2)
    assert 'slice = "last"' in process.stderr
    source = {"run": cancelled_id, "slice": "last"}
    run_id = cluster.complete_run(make_job(**CONTINUATION, continue_from=source))
    run_id = cluster.complete_run(
        make_job(**CONTINUATION, continue_from={"run": run_id, "slice": 0})
    )

    options = ["--chain", "--output", tmp_path / "actual.nc", "--raw", tmp_path / "raw"]
    assert cluster.read_json("fetch", run_id, *options)["state_count"] == slice_count + 3
    job_path = make_job(steps=10 * slice_count + 150, output=output)
    cluster.run("serial", job_path, "--output", tmp_path / "expected.nc")
    for suffix, names in ((".nc", ["time_bounds", "sample_count"]), (".snapshots.nc", ["step"])):
        actual, expected = (
            xarray.load_dataset(tmp_path / (stem + suffix)) for stem in ("actual", "expected")
        )
        assert actual.result_status == "complete"
        assert actual[names].equals(expected[names])
        np.testing.assert_allclose(actual.temperature, expected.temperature, rtol=1e-13)


def test_chain_has_the_clock_of_each_run(cluster, first_id, make_job, tmp_path):
    keys = {"continue_from": {"run": first_id, "slice": 1}, "model": {"dt_s": 300}}
    run_id = cluster.complete_run(make_job(**CONTINUATION | keys))
    cluster.run("fetch", run_id, "--chain", "--output", tmp_path / "chain.nc")
    chain = xarray.load_dataset(tmp_path / "chain.nc", decode_times=False)
    assert chain.time.values.tolist() == [150000, 300000, 315000, 330000]
    assert (chain.step_count, chain.slice_count) == (600, 4)


def test_failed_run_is_continued_with_a_corrected_key(
    start_cluster, make_job, model_directory, model_environment, tmp_path
):
    write_slab_python_model(
        model_directory,
        step_body="assert step_index < self.limit; heat += step_index",
        init_body='self.limit = config.get_integer("limit", 5, 0, 100)',
    )
    cluster = start_cluster(2, environment=model_environment)
    failed_id = cluster.submit(make_job(**SLAB_JOB, cost={"mode": "sleep", "step_cost_us": 2e5}))
    assert cluster.wait_for_state(failed_id, "failed")["accepted_count"] > 0
    arguments = ["fetch", failed_id, "--restart", tmp_path / "restart.nc"]
    assert "--partial" in cluster.run(*arguments, exit_code=1).stderr
    step_count = 8 - cluster.read_json(*arguments, "--slice", "last")["step_index"]
    for source in ({"run": failed_id, "slice": "last"}, {"path": "restart.nc"}):
        keys = {"steps": step_count, "slices": 1, "model": {"limit": 100}}
        run_id = cluster.complete_run(make_job(**keys, continue_from=source))
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00000.f64")[0] == sum(range(8))


def test_active_run_is_continued_only_from_a_saved_index(cluster, make_job):
    active_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(active_id, 1)
    for selector, message in (("last", "ambiguous"), (499, "is not saved"), (-1, '"last"')):
        job_path = make_job(**CONTINUATION, continue_from={"run": active_id, "slice": selector})
        assert message in cluster.run("submit", job_path, exit_code=2).stderr
        response = cluster.post_job(make_http_job(active_id, selector))
        assert message in response.body["error"]["message"]
    job_path = make_job(**CONTINUATION, continue_from={"run": active_id, "slice": 0})
    events = cluster.get_accepted_events(cluster.submit(job_path))
    cluster.run("cancel", active_id)
    assert events[-1]["sha256"] == cluster.read_json("serial", make_job(), "--step", 110)["sha256"]


@pytest.mark.parametrize("keys", [{"first_step": 7}, {"awaits_predecessor": True}])
def test_http_keys_that_contradict_the_slice_are_refused(cluster, first_id, keys):
    job = make_http_job(first_id, 3)
    assert cluster.send_request(0, "POST", "/v1/plan", {"jobs": [job, job]}).status == 200
    response = cluster.post_job(job | keys)
    assert response.status == 400
    assert next(iter(keys)) in response.body["error"]["message"]


@pytest.mark.parametrize("new_chain", [False, True])
def test_submission_is_repeatable_without_its_predecessor(cluster, make_job, new_chain):
    deleted_id = cluster.complete_run(make_job())
    request_id = str(uuid.uuid4())

    def submit_jobs(selector):
        source = {"run": deleted_id, "slice": selector, "new_chain": new_chain}
        job_path = make_job(**CONTINUATION, name="next", continue_from=source)
        process = cluster.run("submit", job_path, "--request-id", request_id, exit_code=None)
        response = cluster.post_job(make_http_job(deleted_id, selector), f"http-{request_id}")
        return [process.stdout.strip(), response.body.get("run_id", "")]

    run_ids = submit_jobs(3)
    assert (cluster.read_json("wait", run_ids[0])["error_bound"] == 0) == new_chain
    assert submit_jobs(4) == ["", ""]
    cluster.run("delete", deleted_id)
    assert submit_jobs(3) == run_ids
    assert submit_jobs(4) == ["", ""]
