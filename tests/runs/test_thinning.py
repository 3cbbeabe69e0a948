"""The job key keep_every_slices."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import parareal
import pytest
import xarray
from support import faults
from support.harness import (
    BINARY_DIRECTORY,
    SLOW_JOB,
    SMALL_JOB,
    Cluster,
    compute_digests,
    open_cluster,
    parse_node_indexes,
    wait_until,
    write_job,
)
from support.scenarios import HEARTBEAT_OPTIONS, kill_nodes

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")

MakeJob = Callable[..., Path]
STEPS_PER_SLICE = 50
JOB = {"steps": 10 * STEPS_PER_SLICE, "slices": 10, "output": {"means": 75, "sampling": 5}}
KEPT_INDEXES = [3, 7, 9]
SCHEME_KEYS: dict[str, dict[str, Any]] = {
    "sequential": {"tolerance": 0},
    "segments": {"scheme": {"method": "multilevel", "segment_slices": 3}},
    "windowed": {"scheme": {"method": "windowed", "segment_slices": 1}},
}
CONTINUATION = {"steps": 20, "slices": 2, "tolerance": 0}


class ThinnedRun(NamedTuple):
    run_id: str
    expected_directory: Path  # Results of the same job without keep_every_slices.


def make_model(seed: int) -> dict[str, Any]:
    """Runs with different seeds share no state."""
    return dict(SMALL_JOB["model"], seed=seed)


def wait_until_released(cluster: Cluster, run_id: str) -> list[dict[str, Any]]:
    wait_until(lambda: cluster.read_json("status", run_id)["thinned"])
    events: list[dict[str, Any]] = cluster.get_accepted_events(run_id)
    digests = [event["sha256"] for event in events if event.get("released")]
    assert digests
    wait_until(lambda: not any(faults.find_copies(cluster, digest) for digest in digests))
    return events


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with open_cluster(tmp_path_factory.mktemp("cluster"), 3, *HEARTBEAT_OPTIONS) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def thinned_runs(
    cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> dict[str, ThinnedRun]:
    runs = {}
    for seed, (name, scheme_keys) in enumerate(SCHEME_KEYS.items()):
        directory = tmp_path_factory.mktemp(name)
        keys = JOB | scheme_keys | {"model": make_model(seed)}
        whole_id = cluster.complete_run(write_job(directory / "whole.toml", **keys))
        cluster.run("fetch", whole_id, "--raw", directory / "raw", "--output", directory / "a.nc")
        cluster.run("fetch", whole_id, "--raw", directory / "every", "--every", 25)
        run_id = cluster.complete_run(write_job(directory / "j.toml", **keys, keep_every_slices=4))
        assert (
            cluster.get_status(run_id)["problem_sha256"]
            == cluster.get_status(whole_id)["problem_sha256"]
        )
        cluster.run("delete", whole_id)
        runs[name] = ThinnedRun(run_id, directory)
    for run in runs.values():
        wait_until_released(cluster, run.run_id)
    return runs


@pytest.fixture(params=SCHEME_KEYS)
def run(thinned_runs: dict[str, ThinnedRun], request: pytest.FixtureRequest) -> ThinnedRun:
    return thinned_runs[request.param]


def test_kept_states_and_all_means_are_fetched(
    cluster: Cluster, run: ThinnedRun, tmp_path: Path
) -> None:
    expected_digests = compute_digests(run.expected_directory / "raw")
    events = cluster.get_accepted_events(run.run_id)
    assert [event["sha256"] for event in events] == expected_digests
    for index, event in enumerate(events):
        is_kept = index in KEPT_INDEXES
        assert (len(event["holders"]), event.get("released", False)) == (2 * is_kept, not is_kept)
    summary = cluster.read_json(
        "fetch", run.run_id, "--raw", tmp_path / "raw", "--output", tmp_path / "a.nc"
    )
    assert (summary["released_slice_count"], summary["partial"]) == (7, False)
    assert compute_digests(tmp_path / "raw") == [expected_digests[index] for index in KEPT_INDEXES]
    assert (tmp_path / "raw/slice_00007.f64").exists()
    with (
        xarray.open_dataset(tmp_path / "a.nc") as actual,
        xarray.open_dataset(run.expected_directory / "a.nc") as expected,
    ):
        xarray.testing.assert_equal(actual, expected)
    cluster.run("fetch", run.run_id, "--series", "states", "--output", tmp_path / "states.nc")
    with xarray.open_dataset(tmp_path / "states.nc") as states:
        assert list(states["step"].values) == [200, 400, 500]
    assert cluster.get_status(run.run_id)["degraded_slice_count"] == 0


def test_released_steps_are_regenerated_bitwise(
    cluster: Cluster, run: ThinnedRun, tmp_path: Path
) -> None:
    expected_digests = compute_digests(run.expected_directory / "every")
    cluster.run("fetch", run.run_id, "--raw", tmp_path / "every", "--every", 25)
    assert compute_digests(tmp_path / "every") == expected_digests
    for step in (25, 150, 175, 225, 350, 475):
        summary = cluster.read_json("fetch", run.run_id, "--step", step)
        assert summary["sha256"] == expected_digests[step // 25 - 1]
    summary = cluster.read_json("fetch", run.run_id, "--slice", 5, "--restart", tmp_path / "r.nc")
    assert (summary["step_index"], summary["sha256"]) == (300, expected_digests[11])


@pytest.mark.parametrize("options", [(), ("--serial", "--recompute")])
def test_thinned_run_verifies(cluster: Cluster, run: ThinnedRun, options: tuple[str, ...]) -> None:
    report = cluster.read_json("verify", run.run_id, *options)
    assert report["verified"]
    assert (report["slice_count"], report["released_slice_count"]) == (10, 7)


def test_plan_bounds_the_kept_bytes(cluster: Cluster, run: ThinnedRun) -> None:
    (job,) = cluster.read_json("plan", run.expected_directory / "j.toml")["jobs"]
    (whole_job,) = cluster.read_json("plan", run.expected_directory / "whole.toml")["jobs"]
    digests = {
        entry[key]
        for entry in cluster.list_slices(run.run_id)
        for key in ("sha256", "start_sha256", "diagnostics_sha256")
    }
    responses = [
        cluster.send_request(0, "GET", f"/v1/runs/{run.run_id}/blobs/{digest}")
        for digest in digests
    ]
    kept_bytes = 2 * sum(len(response.body) for response in responses if response.status == 200)
    assert kept_bytes <= job["kept_bytes"] <= 1.3 * kept_bytes
    assert job["kept_bytes"] < whole_job["kept_bytes"]
    assert job["storage_bytes"] == whole_job["storage_bytes"]


def test_python_yields_the_kept_states(
    cluster: Cluster, thinned_runs: dict[str, ThinnedRun]
) -> None:
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    run = client.get_run(thinned_runs["sequential"].run_id)
    assert run.get_status().thinned
    assert [accepted.slice_index for accepted, _ in run.iterate_states()] == KEPT_INDEXES
    accepted = list(run.iterate_slices())[5]
    assert accepted.released
    with pytest.raises(parareal.RefusedError, match="such as 3 or 7"):
        run.read_state(accepted)


def test_only_kept_slices_are_continued(
    cluster: Cluster, thinned_runs: dict[str, ThinnedRun], make_job: MakeJob
) -> None:
    run_id = thinned_runs["sequential"].run_id
    path = make_job(**CONTINUATION, model={}, continue_from={"run": run_id, "slice": 8})
    assert "such as 7 or 9" in cluster.run("submit", path, exit_code=2).stderr
    keys = {"predecessor_run_id": run_id, "predecessor_slice": 8}
    assert cluster.post_job(SMALL_JOB | CONTINUATION | keys).status == 409
    for source in (run_id, {"run": run_id, "slice": 3}):
        cluster.complete_run(make_job(**CONTINUATION, model={}, continue_from=source))


def test_continuations_keep_the_state_that_their_predecessor_releases(
    cluster: Cluster, make_job: MakeJob
) -> None:
    model = make_model(10)
    cost = {"step_cost_us": 10000, "mode": "sleep"}
    keys = JOB | SCHEME_KEYS["segments"] | {"splitting": False, "model": model, "cost": cost}
    run_id = cluster.submit(make_job(**keys, keep_every_slices=100))
    cluster.wait_for_slices(run_id, 1)
    path = make_job(**CONTINUATION, model={}, continue_from={"run": run_id, "slice": 0})
    http_keys = {"model": model, "predecessor_run_id": run_id, "predecessor_slice": 0}

    def submit_continuations() -> list[str]:
        return [
            cluster.read_json("submit", path, "--request-id", "by-file")["run_id"],
            cluster.submit_by_http(SMALL_JOB | CONTINUATION | http_keys, "by-http"),
        ]

    run_ids = submit_continuations()
    queued_id = cluster.submit(make_job(**CONTINUATION, model={}, continue_from=run_id))
    cluster.run("wait", run_id, queued_id, *run_ids)
    events = cluster.get_accepted_events(run_id)
    wait_until(lambda: not faults.find_copies(cluster, events[1]["sha256"]))
    assert len(faults.find_copies(cluster, events[0]["sha256"])) >= 2
    assert submit_continuations() == run_ids
    for continuation_id in (queued_id, *run_ids):
        assert cluster.read_json("verify", continuation_id, "--serial")["verified"]


def test_running_sequential_run_is_read_and_continued_after_its_cancellation(
    cluster: Cluster, make_job: MakeJob, tmp_path: Path
) -> None:
    run_id = cluster.submit(make_job(**SLOW_JOB, model=make_model(11), keep_every_slices=4))
    wait_until(lambda: cluster.get_status(run_id)["thinned_slice_count"] > 4)
    wait_until(lambda: not faults.find_copies(cluster, cluster.list_slices(run_id)[0]["sha256"]))
    assert cluster.read_json("verify", run_id, "--partial", "--recompute")["verified"]
    summary = cluster.read_json("fetch", run_id, "--partial", "--raw", tmp_path / "running")
    assert summary["step_index"] == 10 * summary["slice_count"]
    assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
    assert not cluster.get_status(run_id)["thinned"]
    slices = cluster.list_slices(run_id)
    assert [len(entry["holders"]) for entry in slices[-2:]] == [2, 2]
    summary = cluster.read_json("fetch", run_id, "--partial", "--raw", tmp_path / "cancelled")
    expected_digests = [entry["sha256"] for entry in slices if not entry.get("released")]
    assert compute_digests(tmp_path / "cancelled") == expected_digests
    source = {"run": run_id, "slice": "last"}
    cluster.complete_run(make_job(**CONTINUATION, model={}, continue_from=source))


def test_cancelled_iterated_run_keeps_every_state(cluster: Cluster, make_job: MakeJob) -> None:
    keys = SLOW_JOB | {
        "tolerance": 1e-3,
        "steps": 25000,
        "cost": {"step_cost_us": 4000, "mode": "sleep"},
    }
    path = make_job(**keys, **SCHEME_KEYS["windowed"], model=make_model(12), keep_every_slices=100)
    run_id = cluster.submit(path)
    cluster.wait_for_slices(run_id, 4)
    assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
    later_job = make_job(**JOB, model=make_model(13), keep_every_slices=4)
    wait_until_released(cluster, cluster.complete_run(later_job))
    assert cluster.get_status(run_id)["thinned_slice_count"] == 0
    report = cluster.read_json("verify", run_id, "--partial")
    assert report["verified"]
    assert "released_slice_count" not in report


def test_admission_reserves_only_what_a_sequential_run_keeps(
    cluster: Cluster, make_job: MakeJob
) -> None:
    keys = {"steps": 8192, "slices": 4096, "tolerance": 0, "model": {"grid": [100, 100, 20]}}
    (whole_job,) = cluster.read_json("plan", make_job(**keys))["jobs"]
    (job,) = cluster.read_json("plan", make_job(**keys, keep_every_slices=64))["jobs"]
    assert 2 * job["kept_bytes"] < job["storage_bytes"] < whole_job["storage_bytes"] / 2


@pytest.mark.parametrize("value", [0, -1, 1.5, "16", True])
def test_invalid_interval_is_refused(cluster: Cluster, value: object) -> None:
    response = cluster.post_job(SMALL_JOB | {"keep_every_slices": value})
    assert response.status == 400
    assert "keep_every_slices" in json.dumps(response.body)


def test_thinned_run_survives_a_drain_the_loss_of_both_copies_and_a_recovery(
    start_cluster: Callable[..., Cluster], make_job: MakeJob
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = cluster.complete_run(make_job(**JOB, **SCHEME_KEYS["segments"], keep_every_slices=4))
    wait_until_released(cluster, run_id)
    cluster.run("cluster", "drain", "node-1")
    cluster.run("cluster", "resume", "node-1")
    event = cluster.get_accepted_events(run_id)[7]
    holder_indexes = parse_node_indexes(event["holders"])
    kill_nodes(cluster, *holder_indexes)
    for node_index in faults.find_copies(cluster, event["sha256"]):
        faults.get_blob_path(cluster, node_index, event["sha256"]).unlink()
    for node_index in holder_indexes:
        cluster.start_node(node_index)
    wait_until(lambda: len(faults.find_copies(cluster, event["sha256"])) >= 2)
    wait_until_released(cluster, run_id)
    cluster.stop_nodes()
    report = cluster.recover()
    assert not any(entry.get("missing_output_count") for entry in report["runs"])
    cluster.start_nodes()
    wait_until_released(cluster, run_id)
    assert cluster.read_json("verify", run_id, "--recompute")["verified"]
