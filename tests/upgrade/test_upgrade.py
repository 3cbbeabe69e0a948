"""What each release stored opens whole in this one. README.md describes the fixtures."""

import json
import tomllib
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import pytest
from stored_cluster import (
    RELEASE_DIRECTORY,
    RELEASES_WITH_CURRENT_SCHEME,
    attach_models,
    compute_means_digest,
    extract_archive,
    start_stored_cluster,
)
from support.harness import Cluster, compute_digests, format_toml, wait_until, write_job
from support.input_advice import apply_choices, parse_advice

FINAL_STATES = ("complete", "failed", "cancelled")


@dataclass
class Upgrade:
    cluster: Cluster
    job_directory: Path
    runs: list
    deleted_run_ids: list


def expect_version_failure(cluster, run):
    """If this build cannot resume the unfinished `run`, truncates it to its saved slices."""
    status = cluster.read_json("status", run["status"]["run_id"])
    if status["state"] == "complete":
        return
    assert status["error"]["code"] == "version_changed"
    assert status["accepted_count"] >= 1
    assert status["error_bound"] <= run["status"]["error_bound"]
    run["status"] |= {key: status[key] for key in ("state", "accepted_count", "error_bound")}
    del run["slice_sha256s"][status["accepted_count"] :]


def expect_inherited_error(cluster, run):
    """The status of a continuation in 0.2.0 has only the run's own bound."""
    status = cluster.read_json("status", run["status"]["run_id"])
    if "predecessor_run_id" not in status:
        return
    inherited_bound = cluster.read_json("status", status["predecessor_run_id"])["error_bound"]
    own_bound = run["status"]["error_bound"]
    total_bound = pytest.approx(inherited_bound + own_bound, rel=1e-3)
    run["status"] |= {"own_error_bound": own_bound, "error_bound": total_bound}
    assert cluster.list_slices(status["run_id"])[-1]["error_bound"] == total_bound


@pytest.fixture(
    scope="module", params=sorted(RELEASE_DIRECTORY.glob("*.json")), ids=lambda p: p.stem
)
def upgrade(request, tmp_path_factory):
    """The release's cluster on this build's executables, after its unfinished runs have ended."""
    directory = tmp_path_factory.mktemp("upgrade")
    extract_archive(request.param.with_suffix(".tar.xz"), directory)
    with start_stored_cluster(directory) as cluster:
        upgrade = Upgrade(cluster, directory / "jobs", **json.loads(request.param.read_text()))
        is_resumable = request.param.stem in RELEASES_WITH_CURRENT_SCHEME
        attach_models(cluster, request.param.stem)
        wait_until(
            lambda: all(r["state"] in FINAL_STATES for r in cluster.read_json("list")["runs"])
        )
        for run in upgrade.runs:
            if not is_resumable and run["status"]["name"].endswith("-unfinished"):
                expect_version_failure(cluster, run)
            if request.param.stem == "0.2.0":
                expect_inherited_error(cluster, run)
        yield upgrade


def test_runs_are_listed_with_their_outcomes(upgrade):
    listed_runs = {run["run_id"]: run for run in upgrade.cluster.read_json("list")["runs"]}
    for run in upgrade.runs:
        listed_run = listed_runs[run["status"]["run_id"]]
        assert {key: listed_run[key] for key in run["status"]} == run["status"]
        if "method" in run:
            status = upgrade.cluster.read_json("status", listed_run["run_id"])
            assert status["scheme"]["method"] == run["method"]


def test_deleted_runs_stay_deleted(upgrade):
    listed_run_ids = [run["run_id"] for run in upgrade.cluster.read_json("list")["runs"]]
    for run_id in upgrade.deleted_run_ids:
        assert run_id not in listed_run_ids
        assert "deleted" in upgrade.cluster.run("status", run_id, exit_code=2).stderr


def test_stored_and_resumed_runs_have_the_bytes_of_the_release(upgrade, tmp_path):
    for run in upgrade.runs:
        run_id, name = run["status"]["run_id"], run["status"]["name"]
        destinations = ["--raw", tmp_path / name, "--output", tmp_path / f"{name}.nc"]
        upgrade.cluster.run(
            "fetch", run_id, "--partial", "--unverified", "--series", "states", *destinations
        )
        assert compute_digests(tmp_path / name) == run["slice_sha256s"], name
        with netCDF4.Dataset(tmp_path / f"{name}.nc") as dataset:
            assert len(dataset["time"]) == len(run["slice_sha256s"]), name
            is_plugin = dataset.model_name != "ocean-heat"
            assert is_plugin or "unverified" not in dataset.ncattrs(), name
        state = upgrade.cluster.read_json("fetch", run_id, "--partial", "--step", run["step"])
        assert state["sha256"] == run["step_sha256"], name
        if run.get("means_sha256"):
            means_path = tmp_path / f"{name}-means.nc"
            assert compute_means_digest(upgrade.cluster, run_id, means_path) == run["means_sha256"]


def test_certificates_verify_against_the_serial_solve(upgrade):
    for run in upgrade.runs:
        options = ["--partial", "--serial", "--recompute"]
        assert upgrade.cluster.read_json("verify", run["status"]["run_id"], *options)["verified"]


def upgrade_raw_file_job(upgrade, job_path):
    """Applies the changelog's step for a job that continues a raw file."""
    job = tomllib.loads(job_path.read_text())
    if "step" not in job.get("continue_from", {}):
        return
    if job_path.stem == "continued-file-complete":
        (status,) = (r["status"] for r in upgrade.runs if r["status"]["name"] == "means-complete")
        upgrade.cluster.run("fetch", status["run_id"], "--restart", job_path.with_name("state.nc"))
        job |= {"continue_from": {"path": "state.nc"}, "output": False}
    else:
        job["continue_from"]["new_chain"] = True
    job_path.write_text(format_toml(job))


def test_repeated_submission_returns_the_stored_run(upgrade):
    for run in upgrade.runs:
        name = run["status"]["name"]
        job_path = upgrade.job_directory / f"{name}.toml"
        upgrade_raw_file_job(upgrade, job_path)
        job = tomllib.loads(job_path.read_text())
        if "inputs" in job.get("model", {}):
            advice = parse_advice(upgrade.cluster.run("inputs", job_path, exit_code=None).stderr)
            job["model"] = apply_choices(job["model"], [choices[0] for choices in advice])
            job_path.write_text(format_toml(job))
        status = upgrade.cluster.read_json("submit", job_path, "--request-id", name)
        assert {key: status[key] for key in run["status"]} == run["status"]


def test_stored_request_id_refuses_another_job(upgrade):
    job_path = upgrade.job_directory / "serial-complete.toml"
    other_path = upgrade.job_directory / "other.toml"
    other_path.write_text(f'name = "serial-complete"\n{job_path.read_text()}seed = 99\n')
    process = upgrade.cluster.run("submit", other_path, "--request-id", job_path.stem, exit_code=2)
    assert "another job" in process.stderr


def test_new_runs_continue_the_last_saved_slice_of_each_run(upgrade, tmp_path):
    for run in upgrade.runs:
        source = {"run": run["status"]["run_id"], "slice": "last", "unverified": True}
        model = {"failing_step": 10**9} if run["status"]["name"] == "python-data-failed" else {}
        keys = {"continue_from": source, "steps": 600, "slices": 4, "model": model}
        run_id = upgrade.cluster.complete_run(write_job(tmp_path / "job.toml", **keys))
        first_slice = upgrade.cluster.list_slices(run_id)[0]
        assert first_slice["predecessor_sha256"] == run["slice_sha256s"][-1]
        assert upgrade.cluster.read_json("verify", run_id, "--serial")["verified"]
