"""The [ensemble] table of a job file, through the command line and Python."""

import hashlib
import json
import os
import resource
import sys

import netCDF4
import numpy
import parareal
import pytest
from support.harness import (
    BINARY_DIRECTORY,
    REPOSITORY,
    SMALL_JOB,
    Client,
    compute_digests,
    compute_distance,
)

SHORT_JOB = {"name": "basin", "steps": 40, "slices": 2}
PERTURBATION = {"count": 2, "amplitude": 0.25, "seed": 7}


def read_model_table(status):
    with netCDF4.Dataset(status["output"]) as dataset:
        return json.loads(dataset.job)["model"]


def list_run_ids(cluster):
    return {run["run_id"] for run in cluster.read_json("list")["runs"]}


@pytest.fixture
def read_initial_state(cluster, tmp_path_factory):
    def read_state(job_path, *options, step=0):
        directory = tmp_path_factory.mktemp("state") / "raw"
        cluster.run("serial", job_path, "--step", step, "--raw", directory, *options)
        (path,) = directory.glob("*.f64")
        return numpy.fromfile(path)

    return read_state


@pytest.mark.parametrize(
    ("combine", "expected_values"),
    [("zip", [(300, 1), (400, 2)]), ("Product", [(300, 1), (300, 2), (400, 1), (400, 2)])],
)
def test_members_equal_separate_job_files(cluster, make_job, tmp_path, combine, expected_values):
    values = {"model.seed": [1, 2], '"model.dt_s"': [300, 400]}
    job_path = make_job(**SHORT_JOB, ensemble={"combine": combine, "values": values})
    expected_names = [f"basin-{index:03}" for index in range(len(expected_values))]
    assert [job["name"] for job in cluster.read_json("plan", job_path)["jobs"]] == expected_names

    statuses = cluster.read_json_lines("run", job_path, "--output", tmp_path)
    for status, name, (dt_s, seed) in zip(statuses, expected_names, expected_values, strict=True):
        assert status["output"] == str(tmp_path / f"{name}.nc")
        model = SMALL_JOB["model"] | {"dt_s": dt_s, "seed": seed}
        assert read_model_table(status).items() >= model.items()
        separate_status = cluster.read_json("run", make_job(**SHORT_JOB, model=model))
        assert status["problem_sha256"] == separate_status["problem_sha256"]


def test_noise_is_bounded_independent_and_reproducible(make_job, read_initial_state):
    unperturbed = read_initial_state(make_job())
    job_path = make_job(ensemble={"perturbation": PERTURBATION, "values": {"slices": [2, 4]}})
    states = [read_initial_state(job_path, "--member", index) for index in range(3)]
    assert (states[0] == states[1]).all()
    # A request ID that an earlier release stored must still match its member.
    assert hashlib.sha256(states[0]).hexdigest()[:16] == "28be0248dcd01f39"

    job_path = make_job(ensemble={"perturbation": PERTURBATION | {"seed": 8}})
    noise = numpy.array([*states[1:], read_initial_state(job_path, "--member", 0)]) - unperturbed
    is_land = unperturbed == 0
    assert is_land.any()
    assert not noise[:, is_land].any()
    noise = noise[:, ~is_land]
    assert noise.all()
    assert abs(noise).max() <= 0.25
    assert noise.mean(axis=1) == pytest.approx(0, abs=0.02)
    assert noise.std(axis=1) == pytest.approx(0.25 / 3**0.5, rel=0.1)
    assert numpy.corrcoef(noise) == pytest.approx(numpy.eye(3), abs=0.15)


@pytest.mark.parametrize("model", [SMALL_JOB["model"], {"name": "cooling"}])
def test_perturbed_members_match_their_serial_solves(cluster, make_job, tmp_path, model):
    job_path = make_job(name="basin", model=model, ensemble={"perturbation": PERTURBATION})
    _, status = cluster.read_json_lines("run", job_path, "--raw", tmp_path)
    cluster.run("verify", status["run_id"], "--serial")
    cluster.run("serial", job_path, "--member", 1, "--raw", tmp_path / "serial")
    other_distance, own_distance = (
        compute_distance(tmp_path / name / "slice_00015.f64", tmp_path / "serial/slice_00015.f64")
        for name in ("basin-000", "basin-001")
    )
    assert own_distance <= status["error_bound"] < other_distance
    cluster.run("run", job_path, "--in-process", "--member", 1, "--raw", tmp_path / "local")
    assert compute_digests(tmp_path / "local/basin-001") == compute_digests(tmp_path / "basin-001")


def test_members_continue_and_perturb_earlier_runs(cluster, make_job, read_initial_state):
    first_path = make_job(**SHORT_JOB, tolerance=0, ensemble={"values": {"model.seed": [1, 2]}})
    run_ids = [status["run_id"] for status in cluster.read_json_lines("run", first_path)]
    ensemble = {"values": {"continue_from": run_ids}, "perturbation": PERTURBATION}
    second_path = make_job(**SHORT_JOB, ensemble=ensemble)
    final_state = read_initial_state(first_path, "--member", 1, step=40)
    initial_state = read_initial_state(second_path, "--member", 3, step=40)
    assert 0.2 < abs(initial_state - final_state).max() <= 0.25


def test_resubmission_adds_only_the_missing_members(cluster, make_job):
    def submit_ensemble(*options, request_id="ensemble", exit_code=0, **keys):
        ensemble = {"values": {"model.seed": [1, 2]}, "perturbation": PERTURBATION | keys}
        job_path = make_job(**SHORT_JOB, ensemble=ensemble)
        statuses = cluster.read_json_lines(
            "submit", job_path, "--request-id", request_id, *options, exit_code=exit_code
        )
        return [status["run_id"] for status in statuses]

    earlier_ids = list_run_ids(cluster)
    (selected_id,) = submit_ensemble("--member", 3, request_id="ensemble/3")
    run_ids = submit_ensemble()
    assert run_ids[3] == selected_id
    assert submit_ensemble() == run_ids
    extended_ids = submit_ensemble(count=3)
    assert extended_ids[:4] == run_ids
    assert submit_ensemble(seed=8, exit_code=2) == []
    assert sorted(list_run_ids(cluster) - earlier_ids) == sorted(extended_ids)
    assert len(cluster.read_json_lines("wait", *extended_ids)) == 6


@pytest.mark.parametrize(
    ("ensemble", "expected_message"),
    [
        (3, "ensemble=3 is invalid; expected a table"),
        ({}, "ensemble defines no members"),
        ({"members": 3}, "unknown key ensemble.members"),
        ({"values": [1]}, "ensemble.values=[1] is invalid; expected a table"),
        ({"values": {"steps": 5}}, "ensemble.values.steps=5 is invalid"),
        ({"values": {"steps": []}}, "expected a non-empty array"),
        ({"values": {"steps.count": [1]}}, "ensemble.values.steps.count names a key inside"),
        ({"values": {"steps": [50, 60], "slices": [1]}}, "expected equal lengths"),
        ({"values": {"model.rate": [1], '"model.rate"': [0]}}, "overlaps"),
        ({"values": {"model.rate": [0.5, 2]}}, "--member 1: model.rate=2"),
        ({"values": {"model.rat": [0.5]}}, "model.rat"),
        ({"values": {"name": ["short", "x" * 197]}}, "--member 1: name="),
        ({"values": {"steps": [50] * 20001}}, "20001 members; expected at most 20000"),
        ({"values": {"steps": [50] * 10001}, "perturbation": PERTURBATION}, "20002 members"),
        ({"perturbation": {"count": 2}}, "ensemble.perturbation.amplitude is missing"),
        ({"perturbation": PERTURBATION | {"amplitude": 0}}, "amplitude=0 is invalid"),
        ({"perturbation": PERTURBATION | {"count": 0}}, "count=0 is invalid"),
        ({"perturbation": PERTURBATION | {"sead": 1}}, "unknown key ensemble.perturbation.sead"),
        ({"perturbation": PERTURBATION | {"amplitude": 1e6}}, "model's range from -1 to 101"),
    ],
)
def test_invalid_ensemble_submits_nothing(cluster, make_job, ensemble, expected_message):
    earlier_ids = list_run_ids(cluster)
    job_path = make_job(model={"name": "cooling"}, ensemble=ensemble)
    assert expected_message in cluster.run("submit", job_path, exit_code=2).stderr
    assert list_run_ids(cluster) <= earlier_ids


def test_invalid_member_selection_is_refused(client, make_job):
    job_path = make_job(ensemble={"perturbation": PERTURBATION})
    remote_path = make_job(model={"name": "absent"}, ensemble={"perturbation": PERTURBATION})
    for arguments, expected_message in [
        (["serial", job_path], "--member 0 to 1"),
        (["serial", job_path, "--member", 2], "--member 2 is invalid; expected 0 to 1"),
        (["serial", make_job(), "--member", 0], "the job has no [ensemble]"),
        (["submit", remote_path], "is not installed"),
    ]:
        assert expected_message in client.run(*arguments, exit_code=2).stderr


@pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")
def test_python_submits_ensembles_from_mappings_and_files(cluster, make_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    numpy.array([20.0]).tofile("low.f64")
    numpy.array([80.0]).tofile("high.f64")
    job = SMALL_JOB | SHORT_JOB | {"model": {"name": "cooling"}, "continue_from": {"step": 0}}
    job["ensemble"] = {"values": {"continue_from.path": ["low.f64", "high.f64"]}}
    job["owner"] = "analyst"

    earlier_ids = list_run_ids(cluster)
    for source in (job, make_job(**job)):
        with pytest.raises(parareal.RefusedError, match="submit_ensemble"):
            client.submit_job(source)
    assert list_run_ids(cluster) <= earlier_ids

    runs = client.submit_ensemble(job, request_id="python-ensemble")
    final_values = [list(run.iterate_states())[-1][1][0] for run in runs]
    assert final_values == pytest.approx([20, 80], abs=0.1)
    repeated_runs = client.submit_ensemble(make_job(**job), request_id="python-ensemble")
    assert [run.run_id for run in repeated_runs] == [run.run_id for run in runs]


def test_each_variable_has_its_own_amplitude(make_job, tmp_path):
    environment = {"PARAREAL_MODEL_DIRECTORY": REPOSITORY / "models/estuary"}
    client = Client(environment=environment | {"PARAREAL_PYTHON": sys.executable})

    def run_member(amplitude, exit_code=0):
        ensemble = {"perturbation": PERTURBATION | {"amplitude": amplitude}}
        job_path = make_job(**SHORT_JOB, model={"name": "estuary"}, ensemble=ensemble)
        options = ["--member", 0, "--step", 0, "--output", tmp_path / "state.nc"]
        return client.run("serial", job_path, *options, exit_code=exit_code).stderr

    def read_variables(amplitude):
        run_member(amplitude)
        with netCDF4.Dataset(tmp_path / "state.nc") as dataset:
            return numpy.array([dataset[name][0] for name in ("temperature", "salinity")])

    assert "amplitude = { temperature = 0.1 }" in run_member(0.1, exit_code=2)
    assert "ensemble.perturbation.amplitude.salt" in run_member({"salt": 0.1}, exit_code=2)
    control = read_variables({"temperature": 1e-100})
    both = read_variables({"temperature": 0.1, "salinity": 0.001})
    assert all(0.9 < ratio <= 1 for ratio in abs(both - control).max(axis=1) / [0.1, 0.001])
    assert (read_variables({"salinity": 0.001}) == [control[0], both[1]]).all()


def test_client_needs_no_memory_per_member(client, make_job, tmp_path):
    if b"san_init" in (BINARY_DIRECTORY / "parareal").read_bytes():
        pytest.skip("a sanitizer's shadow memory exceeds RLIMIT_DATA")

    def limit_resources():
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
        resource.setrlimit(resource.RLIMIT_DATA, (100_000_000, 100_000_000))

    def submit_members(grid):
        ensemble = {"perturbation": PERTURBATION | {"count": 256}}
        job_path = make_job(steps=1, slices=1, model={"grid": grid}, ensemble=ensemble)
        options = ["--config", tmp_path / "absent.toml"]
        return client.run("submit", job_path, *options, exit_code=2, preexec_fn=limit_resources)

    # The states have 134 MB. The configuration is read once every member is loaded and validated.
    assert "absent.toml" in submit_members([64, 64, 16]).stderr
    assert "memory" in submit_members([400, 400, 100]).stderr
