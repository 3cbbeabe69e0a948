"""Retries and revocations after a restore, or after `cluster recover --merge`."""

import contextlib
import shutil
import sqlite3

import pytest
import xarray
from support import faults
from support.data_sets import import_forcing, list_data_sets, write_forced_job, write_forcing
from support.harness import Client, format_toml
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, submit_to_node

NODE_COUNT = 2


def make_backup(cluster, directory):
    cluster.stop_nodes()
    for index in range(NODE_COUNT):
        shutil.copytree(cluster.get_data_directory(index), directory / str(index))
        (directory / str(index) / "needs_recovery").touch()
    cluster.start_nodes()
    return directory


def restore_backup(cluster, directory):
    """Returns the replaced data directories."""
    cluster.stop_nodes()
    replaced_directories = [directory / f"replaced-{index}" for index in range(NODE_COUNT)]
    for index, replaced_directory in enumerate(replaced_directories):
        shutil.copytree(cluster.get_data_directory(index), replaced_directory)
        faults.restore_disk(cluster, index, directory / str(index))
    cluster.recover()
    cluster.start_nodes()
    return replaced_directories


def merge_directories(cluster, directories):
    cluster.stop_nodes()
    cluster.recover("--merge", *directories)
    cluster.start_nodes()


def submit_and_cancel(cluster, job_path):
    run_id = cluster.read_json("submit", job_path, "--request-id", "cancelled")["run_id"]
    cluster.run("cancel", run_id)
    return run_id


def cancel_forced_run(cluster, directory):
    write_forcing(directory, day_count=4)
    import_forcing(cluster, directory)
    keys = {"steps": 2, "slices": 1, "cost": {"mode": "sleep", "step_cost_us": 60e6}}
    return submit_and_cancel(cluster, write_forced_job(directory, {"data_set": "forcing"}, **keys))


def test_retry_is_repeatable_after_its_data_set_is_renamed(start_cluster, tmp_path):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    backup_directory = make_backup(cluster, tmp_path / "backup")
    run_id = cancel_forced_run(cluster, tmp_path)
    retry_ids = cluster.run("retry", run_id).stdout.split()
    replaced_directories = restore_backup(cluster, backup_directory)
    write_forcing(tmp_path, seed=2, day_count=4)
    import_forcing(cluster, tmp_path)
    merge_directories(cluster, replaced_directories)
    process = cluster.run("retry", run_id, exit_code=None)
    assert process.stdout.split() == retry_ids, process.stderr


def test_revocation_of_a_replaced_secret_survives_a_second_restore(start_cluster, tmp_path):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    first_backup_directory = make_backup(cluster, tmp_path / "first")
    cluster.run("token", "issue", "alice", "--output", tmp_path / "revoked")
    second_backup_directory = make_backup(cluster, tmp_path / "second")
    cluster.run("token", "revoke", "alice")
    replaced_directories = restore_backup(cluster, first_backup_directory)
    cluster.run("token", "issue", "alice")
    merge_directories(cluster, replaced_directories)
    merge_directories(cluster, restore_backup(cluster, second_backup_directory))
    (tmp_path / "revoked/client.toml").write_text(cluster.config_path.read_text())
    process = Client(tmp_path / "revoked/client.toml").run("token", "show", exit_code=None)
    assert "revoked" in process.stderr, process.stdout


def test_ensemble_omits_the_retry_of_another_job(start_cluster, make_job, tmp_path):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)

    def submit_ensemble(diffusivity_m2_s):
        job_path = make_job(
            name="study",
            steps=40,
            slices=2,
            model={"grid": [8, 8, 4], "horizontal_diffusivity_m2_s": diffusivity_m2_s},
            ensemble={"perturbation": {"count": 1, "amplitude": 0.01}},
            cost={"mode": "sleep", "step_cost_us": 1e5},
        )
        return cluster.run("submit", job_path, "--request-id", "study").stdout.split()[0]

    backup_directory = make_backup(cluster, tmp_path / "backup")
    run_id = submit_ensemble(100)
    cluster.run("cancel", run_id)
    cluster.run("wait", *cluster.run("retry", run_id).stdout.split())
    replaced_directories = restore_backup(cluster, backup_directory)
    cluster.run("wait", submit_ensemble(1000))
    ensemble_id = cluster.read_json("status", run_id)["ensemble"]["ensemble_id"]

    def fetch_temperature(path):
        cluster.run("fetch", "--ensemble", ensemble_id, "--output", path)
        return xarray.load_dataset(path).temperature.fillna(0).to_numpy()

    expected_temperature = fetch_temperature(tmp_path / "before.nc")
    merge_directories(cluster, replaced_directories)
    difference = abs(fetch_temperature(tmp_path / "after.nc") - expected_temperature).max()
    assert difference == 0, f"the member's temperature differs by {difference} K"


@pytest.mark.parametrize("is_same_ensemble", [False, True])
def test_merge_separates_ensembles_without_a_common_submission(
    start_cluster, tmp_path, is_same_ensemble
):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    keys = {"continue_from": submit_to_node(cluster, 0, SLEEPING_JOB), "name": "study", "slices": 2}

    def submit_ensemble(step_count, member_count):
        ensemble = {"perturbation": {"count": member_count, "amplitude": 0.01}}
        job_path = tmp_path / "study.toml"
        job_path.write_text(format_toml(keys | {"steps": step_count, "ensemble": ensemble}))
        return cluster.run("submit", job_path, "--request-id", "study").stdout.split()

    if is_same_ensemble:
        submit_ensemble(80, 2)
    backup_directory = make_backup(cluster, tmp_path / "backup")
    run_ids = submit_ensemble(80, 3)
    cluster.run("cancel", *run_ids[:2])
    retry_id = cluster.run("retry", run_ids[1]).stdout.split()[0]
    cluster.run("delete", *run_ids[:2])
    replaced_directories = restore_backup(cluster, backup_directory)
    if not is_same_ensemble:
        submit_ensemble(160, 2)
    merge_directories(cluster, replaced_directories)
    ensemble_id = cluster.read_json("status", run_ids[0])["ensemble"]["ensemble_id"]
    members = cluster.send_request(0, "GET", f"/v1/ensembles/{ensemble_id}").body["members"]
    expected_ids = [run_ids[0], retry_id, run_ids[2]] if is_same_ensemble else run_ids[:2]
    assert [member["run_id"] for member in members] == expected_ids


def test_retry_of_a_queued_continuation_has_its_job(start_cluster, make_job, tmp_path):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    first_id = submit_to_node(cluster, 0, SLEEPING_JOB)

    def cancel_continuation(step_count):
        job_path = make_job(continue_from=first_id, steps=step_count, slices=2, model={})
        return submit_and_cancel(cluster, job_path)

    backup_directory = make_backup(cluster, tmp_path / "backup")
    run_id = cancel_continuation(80)
    cluster.run("retry", run_id)
    replaced_directories = restore_backup(cluster, backup_directory)
    assert cancel_continuation(160) == run_id
    merge_directories(cluster, replaced_directories)
    assert "which is no retry of" in cluster.run("retry", run_id, exit_code=2).stderr
    retry_id = cluster.run("retry", run_id, "--request-id", "second").stdout.split()[0]
    assert cluster.read_json("status", retry_id)["step_count"] == 160


def test_retry_uses_the_repeated_import_of_a_lost_data_set(start_cluster, tmp_path):
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    run_id = cancel_forced_run(cluster, tmp_path)
    key = f"record/{list_data_sets(cluster)['forcing']['data_set_id']}".encode()
    cluster.stop_nodes()
    for index in range(NODE_COUNT):
        path = cluster.get_data_directory(index) / "metadata.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM metadata WHERE key = ?", [key])
    cluster.recover()
    cluster.start_nodes()
    import_forcing(cluster, tmp_path)
    process = cluster.run("retry", run_id, exit_code=None)
    assert process.returncode == 0, process.stderr
