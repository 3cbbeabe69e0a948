"""`update`, `hold`, `release` and `retry`, and the selection of runs, on real processes."""

import uuid
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any

import netCDF4
import numpy
import parareal
import pytest
from support.artificial_cost import reduce_artificial_cost
from support.harness import BINARY_DIRECTORY, SLOW_JOB, SMALL_JOB, Cluster, wait_until

JobFactory = Callable[..., Path]
# Has 115 s of work.
MEANS_JOB: dict[str, Any] = {
    "steps": 11520,
    "slices": 80,
    "output": {"means": "5 days", "sampling": "day"},
    "cost": {"step_cost_us": 10000, "mode": "sleep"},
}


def connect_client(cluster: Cluster) -> parareal.Client:
    return parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")


def list_digests(cluster: Cluster, run_id: str) -> list[str]:
    return [event["sha256"] for event in cluster.get_accepted_events(run_id)]


def read_means(cluster: Cluster, run_id: str, directory: Path) -> bytes:
    path = directory / f"{run_id}.nc"
    cluster.run("fetch", run_id, "--output", path)
    with netCDF4.Dataset(path) as dataset:
        return numpy.ma.getdata(dataset["temperature"][:]).tobytes()


def list_solved_slices(cluster: Cluster, run_id: str) -> set[int]:
    traces = [
        cluster.send_request(index, "GET", "/v1/trace") for index in range(len(cluster.nodes))
    ]
    tasks = [event.get("args", {}) for trace in traces for event in trace.body["traceEvents"]]
    return {task["slice_index"] for task in tasks if task.get("run_id") == run_id}


@pytest.mark.parametrize("method", ["sequential", "windowed"])
def test_retry_has_the_bits_of_an_uninterrupted_run(
    start_cluster: Callable[..., Cluster], make_job: JobFactory, tmp_path: Path, method: str
) -> None:
    cluster = start_cluster(3)
    keys = MEANS_JOB | {"scheme": {"method": method}}
    run_id = cluster.submit(make_job(**keys))
    cluster.wait_for_slices(run_id, 2)
    saved_count = cluster.read_json("cancel", run_id)["accepted_count"]
    reduce_artificial_cost(cluster)

    retry = cluster.read_json("retry", run_id[:8])
    assert retry["retried_run_id"] == run_id
    assert retry["reused_slice_count"] >= saved_count
    cluster.wait_for_slices(retry["run_id"], retry["reused_slice_count"])
    assert cluster.read_json("status", run_id)["state"] == "cancelled"
    cluster.run("delete", run_id)
    assert cluster.read_json("retry", run_id)["run_id"] == retry["run_id"]

    expected_id = cluster.complete_run(make_job(**keys | {"cost": {}}))
    assert list_digests(cluster, retry["run_id"]) == list_digests(cluster, expected_id)
    means = read_means(cluster, retry["run_id"], tmp_path)
    assert means == read_means(cluster, expected_id, tmp_path)
    solved_indexes = list_solved_slices(cluster, retry["run_id"]) - {0}  # A node's self-test.
    assert min(solved_indexes) >= saved_count


def test_retry_requeues_continuations(
    start_cluster: Callable[..., Cluster], make_job: JobFactory
) -> None:
    cluster, name = start_cluster(3), "chain"
    run_ids = [cluster.submit(make_job(**SLOW_JOB | {"name": name, "slices": 10}))]
    for _ in range(2):
        run_ids.append(cluster.submit(make_job(name=name, continue_from=run_ids[-1], cost={})))
    cluster.run("cancel", run_ids[0])
    assert cluster.wait_for_state(run_ids[1], "failed")["error"]["code"] == "predecessor_cancelled"
    assert "retry that run first" in cluster.run("retry", run_ids[1], exit_code=2).stderr
    reduce_artificial_cost(cluster)

    retry = cluster.read_json("retry", run_ids[0])
    first, second = retry["continuations"]
    assert [first["retried_run_id"], second["retried_run_id"]] == run_ids[1:]
    assert first["predecessor_run_id"] == retry["run_id"]
    assert second["predecessor_run_id"] == first["run_id"]
    repeated = cluster.read_json_lines("retry", "--name", name, "--state", "failed,cancelled")
    retry_ids = [run["run_id"] for run in (retry, first, second)]
    assert [run["run_id"] for run in repeated] == retry_ids
    assert [run["run_id"] for run in cluster.read_json_lines("wait", "--name", name)] == retry_ids
    cluster.run("verify", second["run_id"])


def test_controls_survive_a_restart_of_all_nodes(
    start_cluster: Callable[..., Cluster], make_job: JobFactory
) -> None:
    cluster = start_cluster(3)
    job_path = make_job(**SLOW_JOB, retention_days=1e-5)
    run_id = cluster.read_json("submit", job_path, "--request-id", "held")["run_id"]
    cluster.wait_for_slices(run_id, 2)
    cluster.run("update", run_id, "--priority", "urgent", "--deadline", "8h")
    cluster.run("update", run_id, "--retention-days", 30)
    held = cluster.read_json("hold", run_id)
    assert (held["state"], held["held"], held["priority"]) == ("queued", True, "urgent")
    for index in range(3):
        cluster.kill_node(index)
    cluster.start_nodes()

    status = cluster.read_json("submit", job_path, "--request-id", "held")
    keys = ("run_id", "held", "priority", "deadline", "retention_days")
    assert [status[key] for key in keys] == [held[key] for key in keys]
    cluster.complete_run(make_job(priority="low"))
    assert not list_solved_slices(cluster, run_id)
    assert cluster.read_json("release", "--state", "held")["run_id"] == run_id
    cluster.wait_for_slices(run_id, status["accepted_count"] + 2)
    cluster.run("cancel", run_id)
    cluster.run("update", run_id, "--retention-days", 1e-6)
    wait_until(lambda: cluster.send_request(0, "GET", f"/v1/runs/{run_id}").status == 404)


def test_commands_select_runs(cluster: Cluster, make_job: JobFactory) -> None:
    stem = uuid.uuid4().hex
    keys = [(f"{stem}-a", "ana"), (f"{stem}-b", "ben"), (stem, "ana")]
    run_ids = [cluster.submit(make_job(**SLOW_JOB, name=name, owner=owner)) for name, owner in keys]

    def list_ids(*options: str) -> list[str]:
        return [run["run_id"] for run in cluster.read_json("list", *options)["runs"]]

    assert list_ids("--name", f"{stem}-*") == run_ids[:2]
    assert list_ids("--name", stem) == run_ids[2:]
    assert list_ids("--name", f"{stem}*", "--owner", "ana") == run_ids[::2]
    assert list_ids(run_ids[1][:8].upper(), run_ids[2], "--owner", "ben") == run_ids[1:2]
    cancelled = cluster.read_json_lines("cancel", "--name", f"{stem}*", "--owner", "ana")
    assert [run["run_id"] for run in cancelled] == run_ids[::2]
    assert list_ids("--name", f"{stem}*", "--state", "running,queued") == run_ids[1:2]

    # An unknown run does not stop the others.
    result = cluster.run("delete", "0" * 16, run_ids[0], exit_code=2)
    assert (result.stdout, "is unknown" in result.stderr) == (f"{run_ids[0]} deleted\n", True)
    assert len(cluster.read_json_lines("delete", "--name", f"{stem}*")) == 2
    assert not list_ids("--name", f"{stem}*")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["delete"], "no run is selected"),
        (["delete", "abc"], "at least its first 4"),
        (["hold", "000000000000"], "no run's ID begins with"),
        (["cancel", "--name", "no such name"], "no run matches"),
        (["update", "0" * 16], "nothing is changed"),
        (["update", "0" * 16, "--priority", "high"], "urgent"),
        (["update", "0" * 16, "--retention-days", "0"], "retention_days=0"),
        (["update", "0" * 16, "--deadline", "soon"], "--deadline=soon"),
    ],
)
def test_invalid_command_is_refused(cluster: Cluster, arguments: list[str], message: str) -> None:
    assert message in cluster.run(*arguments, exit_code=2).stderr


@pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")
def test_python_controls_a_run(cluster: Cluster) -> None:
    run = connect_client(cluster).submit_job(SMALL_JOB | SLOW_JOB | {"retention_days": 3})
    first_slice = next(run.iterate_slices())
    status = run.update(priority="low", deadline=timedelta(hours=8), retention_days="none")
    assert (status.priority, status.retention_days) == ("low", None)
    assert "deadline" in cluster.get_status(run.run_id)
    assert run.hold().is_held
    assert next(run.iterate_slices()).sha256 == first_slice.sha256
    assert not run.release().is_held
    with pytest.raises(parareal.RefusedError, match="has not ended"):
        run.retry()
    run.cancel()

    retry = run.retry()
    assert next(retry.iterate_slices()).sha256 == first_slice.sha256
    status = retry.cancel()
    assert (status.retried_run_id, status.priority) == (run.run_id, "low")
    retry.delete()
    with pytest.raises(parareal.RefusedError, match="expected a new request ID"):
        run.retry()
    run.retry(request_id=uuid.uuid4().hex).delete()
