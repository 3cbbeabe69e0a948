"""An ensemble as one object to list, await, cancel and fetch."""

import json
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy
import parareal
import pytest
import xarray
from support.artificial_cost import reduce_artificial_cost
from support.command_models import COUNTER_SCRIPT, read_files, write_counter_job
from support.harness import BINARY_DIRECTORY, SLOW_JOB, SMALL_JOB, Cluster
from support.isolation import UNISOLATED_ENVIRONMENT

JobFactory = Callable[..., Path]
SHORT_JOB: dict[str, Any] = {"steps": 576, "slices": 4}
OUTPUT = {"means": "day", "sampling": "6 hours", "snapshots": "2 days"}


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


def connect_client(cluster: Cluster) -> parareal.Client:
    return parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")


def find_ensemble(cluster: Cluster, name: str) -> Any:
    ensembles = cluster.read_json("list", "--ensembles")["ensembles"]
    (ensemble,) = (entry for entry in ensembles if entry["name"] == name)
    return ensemble


@pytest.mark.parametrize("command", ["plan", "submit"])
def test_warning_of_several_members_is_printed_once(
    cluster: Cluster, make_job: JobFactory, name: str, command: str
) -> None:
    table = {"values": {"tolerance": [0.5, 0, 0, 0]}}
    job_path = make_job(**SHORT_JOB, name=name, ensemble=table)
    messages = cluster.run(command, job_path, job_path).stderr
    assert messages.count("tolerance=0 allows no error") == 2
    assert messages.count("--member 1 and 2 more: tolerance=0 allows no error") == 2


def test_file_has_each_members_result_and_settings(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path, name: str
) -> None:
    values = {"model": {"seed": [1, 2]}, "priority": ["low", "normal"], "tolerance": [0.01, 0.5]}
    table = {"values": values, "perturbation": {"count": 2, "amplitude": 0.25}}
    job_path = make_job(**SHORT_JOB, name=name, output=OUTPUT, ensemble=table)
    run_ids = [run["run_id"] for run in cluster.read_json_lines("submit", job_path)]
    assert [run["run_id"] for run in cluster.read_json_lines("wait", "--ensemble", name)] == run_ids
    assert find_ensemble(cluster, name)["state_counts"] == {"complete": 4}

    directory = tmp_path / "results"
    directory.mkdir()
    cluster.run("fetch", "--ensemble", name, "--output", directory / "all.nc")
    assert {path.name for path in directory.iterdir()} == {"all.nc", "all.snapshots.nc"}
    means = xarray.load_dataset(directory / "all.nc")
    assert means.temperature.dims[:2] == ("member", "time")
    assert (means.title, means.result_status) == (name, "complete")
    assert means.run_id.values.tolist() == run_ids
    assert means.model_seed.values.tolist() == [1, 2, 1, 2]
    assert means.tolerance.values.tolist() == [0.01, 0.5] * 2
    assert means.priority.values.tolist() == ["low", "normal"] * 2
    assert means.temperature.perturbation_realization.values.tolist() == [0, 0, 1, 1]
    for index, run_id in enumerate(run_ids):
        cluster.run("fetch", run_id, "--output", tmp_path / "member.nc")
        for suffix in (".nc", ".snapshots.nc"):
            member = xarray.load_dataset(directory / f"all{suffix}").sel(member=index)
            for key, expected in xarray.load_dataset(
                tmp_path / f"member{suffix}"
            ).variables.items():
                assert member[key].variable.equals(expected), key


def test_cancelled_member_stops_no_other_and_is_replaced_by_its_retry(
    start_cluster: Callable[..., Cluster], tmp_path: Path, name: str
) -> None:
    cluster = start_cluster(3)
    client = connect_client(cluster)
    costs = {"step_cost_us": [0, 500000, 0]}
    job = SMALL_JOB | SHORT_JOB | {"name": name, "cost": {"mode": "sleep"}, "slices": 8}
    ensemble = client.submit_ensemble(job | {"ensemble": {"values": {"cost": costs}}})
    cancelled_run = ensemble[1]
    saved_count = cancelled_run.cancel().accepted_count
    with pytest.raises(parareal.RunFailedError, match="'cancelled': 1"):
        ensemble.wait_until_complete()
    with pytest.raises(parareal.RunFailedError, match="1 cancelled, 2 complete"):
        ensemble.open_dataset(tmp_path / "refused.nc")
    with ensemble.open_dataset(tmp_path / "partial.nc", partial=True) as dataset:
        assert dataset.member_state.values.tolist() == ["complete", "cancelled", "complete"]
        assert dataset.result_status == "partial"
        assert dataset.step.count("time").values.tolist() == [8, saved_count, 8]
        assert dataset.temperature[1, saved_count:].isnull().all()

    reduce_artificial_cost(cluster)
    (retry,) = ensemble.retry()
    assert ensemble[1].run_id == retry.run_id != cancelled_run.run_id
    assert len(cluster.read_json_lines("wait", "--ensemble", ensemble.ensemble_id)) == 3
    member = ensemble.wait_until_complete().members[1].ensemble
    assert member is not None and member.settings == {"cost.step_cost_us": 500000}
    with client.open_ensemble(name, tmp_path / "whole.nc") as dataset:
        numpy.testing.assert_array_equal(dataset.temperature[1], dataset.temperature[0])

    ensemble[2].delete()
    assert client.get_ensemble(name).get_status().state == "incomplete"
    ensemble.delete()
    assert name not in [entry.name for entry in client.list_ensembles()]


@pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")
def test_name_of_two_ensembles_changes_neither(cluster: Cluster, name: str) -> None:
    job = SMALL_JOB | SLOW_JOB | {"name": name, "ensemble": {"values": {"model": {"seed": [1, 2]}}}}
    client = connect_client(cluster)
    first, second = client.submit_ensemble(job), client.submit_ensemble(job)
    assert "2 ensembles" in cluster.run("cancel", "--ensemble", name, exit_code=2).stderr
    assert cluster.send_request(0, "POST", f"/v1/ensembles/{name}/cancel").status == 409
    second.hold()
    assert first.cancel().state_counts == {"cancelled": 2}
    assert [member.is_held for member in second.get_status().members] == [True, True]
    assert len(cluster.read_json_lines("cancel", "--ensemble", second.ensemble_id)) == 2


def test_time_axes_are_joined_and_different_grids_are_refused(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path, name: str
) -> None:
    def fetch_variants(label: str, values: dict[str, Any], exit_code: int) -> str:
        keys = SHORT_JOB | {"name": name + label, "ensemble": {"values": values}}
        cluster.run("submit", make_job(**keys))
        cluster.run("wait", "--ensemble", name + label)
        arguments = ["--ensemble", name + label, "--output", tmp_path / f"{label}.nc"]
        return str(cluster.run("fetch", *arguments, exit_code=exit_code).stderr)

    fetch_variants("slices", {"slices": [2, 3]}, exit_code=0)
    steps = xarray.load_dataset(tmp_path / "slices.nc").step.fillna(0)
    assert steps.values.tolist() == [[0, 288, 0, 576], [192, 0, 384, 576]]
    message = fetch_variants("grids", {"model": {"dx_m": [5000, 6000]}}, exit_code=2)
    assert "members 0 and 1 differ in the coordinate" in message
    assert not list(tmp_path.glob("grids*"))


def test_repeated_submission_adds_members_to_the_same_ensemble(
    cluster: Cluster, make_job: JobFactory, name: str
) -> None:
    for count in (1, 3):
        table = {"perturbation": {"count": count, "amplitude": 0.25}}
        cluster.run(
            "submit", make_job(**SHORT_JOB, name=name, ensemble=table), "--request-id", name
        )
    cluster.run("wait", "--ensemble", name)
    assert find_ensemble(cluster, name)["state_counts"] == {"complete": 3}


def test_failed_member_of_a_command_model_is_retried(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, environment=UNISOLATED_ENVIRONMENT)
    licence_path = tmp_path / "licence"
    script = COUNTER_SCRIPT + "[ {{start_step}}-{{increment}} != 4-2 ] || [ -e {{licence}} ]"
    model = {"variables": {"increment": 0, "licence": str(licence_path)}}
    table = {"values": {"model": {"variables": {"increment": [1, 2]}}}}
    cluster.run("submit", write_counter_job(tmp_path / "sum.toml", model, script, ensemble=table))
    members = cluster.read_json_lines("wait", "--ensemble", "sum", exit_code=1)
    assert [member["state"] for member in members] == ["complete", "failed"]

    licence_path.touch()
    retry = cluster.read_json("retry", "--ensemble", "sum", "--state", "failed")
    assert retry["reused_slice_count"] == 2
    cluster.run("wait", "--ensemble", "sum")
    cluster.run("fetch", "--ensemble", "sum", "--output", tmp_path / "result")
    sums = read_files(tmp_path / "result", "member_*/*/state/restart.txt").values()
    assert sorted(map(int, sums)) == sorted([2, 4, 6, 8, 4, 8, 12, 16])
    description = json.loads((tmp_path / "result/ensemble.json").read_text())
    assert description["members"][1]["ensemble"]["settings"] == {"model.variables.increment": 2}
