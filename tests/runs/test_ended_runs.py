"""Ensembles, chains and directories that include a cancelled, retried or thinned run."""

import pytest
import xarray
from support.harness import format_toml, poll_until, write_job
from support.scenarios import SLEEPING_JOB, TINY_JOB

# Saves a slice about every 0.2 s.
PACED_KEYS = {
    "steps": 300,
    "slices": 30,
    "tolerance": 0,
    "cost": {"step_cost_us": 20000, "mode": "sleep"},
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--solve-slots", 2)


def test_ensemble_with_a_retried_member_can_be_extended(cluster, tmp_path):
    def submit_ensemble(count, exit_code):
        ensemble = {"perturbation": {"count": count, "amplitude": 0.01}}
        job_path = write_job(tmp_path / "study.toml", **PACED_KEYS, ensemble=ensemble)
        return cluster.run("submit", job_path, "--request-id", "study", exit_code=exit_code)

    run_id = submit_ensemble(2, exit_code=0).stdout.split()[0]
    cluster.run("cancel", run_id)
    cluster.run("wait", cluster.read_json("retry", run_id)["run_id"])
    cluster.run("delete", run_id)
    process = submit_ensemble(4, exit_code=None)
    members = cluster.send_request(0, "GET", "/v1/ensembles/study").body["members"]
    assert len(members) == 4, process.stderr
    assert process.stdout.split() == [member["run_id"] for member in members]
    job_path = write_job(
        tmp_path / "study.toml", **PACED_KEYS, ensemble={"values": {"steps": [60]}}
    )
    process = cluster.run("submit", job_path, "--request-id", "study", exit_code=2)
    assert "another job" in process.stderr


def test_fetch_completes_its_directory_after_thinning(cluster, tmp_path):
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **PACED_KEYS, keep_every_slices=10))
    cluster.wait_for_slices(run_id, 3)
    cluster.run("hold", run_id)
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "states")
    cluster.run("release", run_id)
    cluster.run("wait", run_id)
    poll_until(lambda: cluster.get_status(run_id)["thinned"], 60)
    process = cluster.run("fetch", run_id, "--raw", tmp_path / "states", exit_code=None)
    assert process.returncode == 0, process.stderr
    assert not (tmp_path / "states/PARTIAL").exists()
    (tmp_path / "states/slice_00001.f64").write_bytes(b"another state")
    cluster.run("fetch", run_id, "--raw", tmp_path / "states", exit_code=2)


def test_step_of_a_complete_chain_is_not_partial(cluster, tmp_path):
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **PACED_KEYS))
    cluster.wait_for_slices(first_id, 4)
    assert cluster.read_json("cancel", first_id)["state"] == "cancelled"
    keys = {"steps": 40, "slices": 4, "continue_from": {"run": first_id, "slice": 3}}
    run_id = cluster.complete_run(write_job(tmp_path / "second.toml", **keys))
    result = cluster.read_json("fetch", run_id, "--chain", "--raw", tmp_path / "raw", "--step", 15)
    assert not result["partial"], result


def test_partial_ensemble_has_a_step_that_one_member_lacks(cluster, tmp_path):
    ensemble = {"values": {"cost": {"step_cost_us": [100000, 0]}}}
    job_path = write_job(tmp_path / "study.toml", **PACED_KEYS, ensemble=ensemble)
    slow_id, fast_id = cluster.run("submit", job_path).stdout.split()
    cluster.wait_for_slices(slow_id, 1)
    cluster.run("cancel", slow_id)
    cluster.run("wait", fast_id)
    options = ["--partial", "--step", 300, "--output", tmp_path / "study.nc"]
    process = cluster.run("fetch", "--ensemble", "study", *options, exit_code=None)
    assert process.returncode == 0, process.stderr
    counts = xarray.load_dataset(tmp_path / "study.nc").temperature.count(["time", "depth"])
    assert [bool(count.any()) for count in counts] == [False, True]


def test_retry_keeps_a_continuation_held(cluster, tmp_path):
    first_id = cluster.submit(write_job(tmp_path / "first.toml", **PACED_KEYS))
    job_path = write_job(tmp_path / "second.toml", steps=40, slices=4, continue_from=first_id)
    cluster.run("hold", cluster.submit(job_path))
    cluster.run("cancel", first_id)
    cluster.run("wait", cluster.read_json("retry", first_id)["run_id"])
    (run,) = cluster.read_json("list", "--state", "held")["runs"]
    assert run["retry_count"] == 1
    cluster.run("release", run["run_id"])
    cluster.run("wait", run["run_id"])


def test_repeated_ensemble_has_every_setting_of_its_earlier_members(cluster, make_job, tmp_path):
    def complete_ensemble(values):
        keys = {"name": "extended", "slices": 4, "model": TINY_JOB["model"] | {"dt_s": 600}}
        job_path = make_job(**keys, ensemble={"values": values})
        job_path.write_text(job_path.read_text().replace("steps = 4000", 'duration = "1 day"'))
        cluster.run("wait", *cluster.run("submit", job_path, "--request-id", "more").stdout.split())

    complete_ensemble({"model": {"seed": [1]}})
    complete_ensemble({"duration": ["1 day", "2 days"], "model": {"seed": [1, 2]}})
    cluster.run("fetch", "--ensemble", "extended", "--output", tmp_path / "result.nc")
    durations = xarray.load_dataset(tmp_path / "result.nc")["duration"].values.tolist()
    assert durations[0] == "1 day", durations


def test_ensemble_includes_a_member_that_was_submitted_alone(cluster, make_job, tmp_path):
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.01}}
    job_path = make_job(**TINY_JOB, name="trial", ensemble=ensemble)
    arguments = ["submit", job_path, "--request-id", "trial"]
    cluster.run(*arguments, "--member", 0)
    cluster.run("wait", *cluster.run(*arguments).stdout.split())
    options = ["--ensemble", "trial", "--output", tmp_path / "trial.nc"]
    process = cluster.run("fetch", *options, exit_code=None)
    assert process.returncode == 0, process.stderr


@pytest.mark.parametrize(("member_index", "options"), [(0, []), (1, ["--request-id", "again"])])
def test_retry_represents_a_deleted_member_of_a_queued_ensemble(
    cluster, tmp_path, member_index, options
):
    def submit_ensemble(amplitude, exit_code=0):
        ensemble = {"perturbation": {"count": 2, "amplitude": amplitude}}
        job = {"steps": 40, "slices": 4, "continue_from": first_id, "ensemble": ensemble}
        (tmp_path / "study.toml").write_text(format_toml(job))
        arguments = ["submit", tmp_path / "study.toml", "--request-id", "study"]
        return cluster.run(*arguments, exit_code=exit_code).stdout.split()

    first_id = cluster.submit(write_job(tmp_path / "first.toml", **SLEEPING_JOB))
    run_ids = submit_ensemble(0.01)
    cluster.run("cancel", first_id)
    retries = cluster.read_json("retry", first_id, *options)["continuations"]
    cluster.run("delete", run_ids[member_index])
    retry_ids = {run["retried_run_id"]: run["run_id"] for run in retries}
    run_ids[member_index] = retry_ids[run_ids[member_index]]
    assert submit_ensemble(0.01) == run_ids
    assert submit_ensemble(0.02, exit_code=2) == []
