"""`cluster recover --merge` of two clusters that have given the same IDs different contents."""

import contextlib
import hashlib
import shutil
import sqlite3
from collections.abc import Callable
from pathlib import Path

import parareal
import pytest
from support import faults
from support.data_sets import (
    StartCluster,
    import_forcing,
    list_data_sets,
    write_forced_job,
    write_forcing,
)
from support.harness import Client, Cluster
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node

NODE_COUNT = 2


def make_backup(cluster: Cluster) -> list[Path]:
    cluster.stop_nodes()
    directories = [faults.snapshot_disk(cluster, index) for index in range(NODE_COUNT)]
    cluster.start_nodes()
    return directories


def replace_directories(cluster: Cluster, backup_directories: list[Path]) -> list[Path]:
    """Returns the replaced data directories."""
    cluster.stop_nodes()
    replaced_directories = []
    for index, backup_directory in enumerate(backup_directories):
        data_directory = cluster.get_data_directory(index)
        replaced_directories.append(data_directory.rename(data_directory.with_name("replaced")))
        cluster.exit_stack.callback(shutil.rmtree, replaced_directories[-1])
        shutil.copytree(backup_directory, data_directory)
        (data_directory / "needs_recovery").touch()
    return replaced_directories


def restore_backup(cluster: Cluster, backup_directories: list[Path]) -> list[Path]:
    replaced_directories = replace_directories(cluster, backup_directories)
    cluster.recover()
    cluster.start_nodes()
    return replaced_directories


def erase_record(cluster: Cluster, record_id: str) -> None:
    key = f"record/{record_id}".encode()
    for index in range(NODE_COUNT):
        path = cluster.get_data_directory(index) / "metadata.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM metadata WHERE key = ?", [key])


def complete_forced_run(cluster: Cluster, directory: Path, seed: int) -> str:
    write_forcing(directory, seed, day_count=24)
    import_forcing(cluster, directory)
    job_path = write_forced_job(directory, {"data_set": "forcing"})
    run_id: str = cluster.complete_run(job_path)
    return run_id


def test_data_sets_of_one_name_are_both_kept(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    backup_directories = make_backup(cluster)
    earlier_id = complete_forced_run(cluster, tmp_path, seed=1)
    replaced_directories = restore_backup(cluster, backup_directories)
    later_id = complete_forced_run(cluster, tmp_path, seed=2)
    cluster.stop_nodes()
    report = cluster.recover("--merge", *replaced_directories)
    (renamed,) = (entry for entry in report["data_sets"] if entry["former_name"] == "forcing")
    cluster.start_nodes()
    run_ids_by_name = {name: entry["run_ids"] for name, entry in list_data_sets(cluster).items()}
    assert run_ids_by_name == {"forcing": [later_id], renamed["name"]: [earlier_id]}
    for run_id in (earlier_id, later_id):
        assert cluster.read_json("verify", run_id, "--serial")["verified"]


def test_restore_and_merge_in_one_step_undo_a_deletion(start_cluster: StartCluster) -> None:
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    deleted_id = complete_on_node(cluster, 0)
    backup_directories = make_backup(cluster)
    cluster.run("delete", deleted_id)
    later_id = complete_on_node(cluster, 0, request_id="later")
    report = cluster.recover("--merge", *replace_directories(cluster, backup_directories))
    assert {run["run_id"] for run in report["runs"]} == {deleted_id, later_id}
    cluster.start_nodes()
    cluster.run("verify", deleted_id, "--serial")


def test_revocation_is_kept_and_no_chain_joins_another_job(
    start_cluster: StartCluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    def complete_spin_up(diffusivity_m2_s: int) -> str:
        model = {"grid": [8, 8, 4], "horizontal_diffusivity_m2_s": diffusivity_m2_s}
        job_path = make_job(steps=40, slices=2, tolerance=0, model=model)
        run_id: str = cluster.read_json("submit", job_path, "--request-id", "spin-up")["run_id"]
        cluster.run("wait", run_id)
        return run_id

    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    cluster.run("token", "issue", "alice", "--output", tmp_path / "revoked")
    backup_directories = make_backup(cluster)
    cluster.run("token", "revoke", "alice")
    token_id = cluster.read_json("token", "issue", "alice")["token_id"]
    job_path = make_job(continue_from=complete_spin_up(100), steps=40, slices=2, model={})
    continuation_id = cluster.complete_run(job_path)
    replaced_directories = restore_backup(cluster, backup_directories)
    complete_spin_up(1000)
    cluster.stop_nodes()
    report = cluster.recover("--merge", *replaced_directories)
    assert [run["run_id"] for run in report["runs"] if run["has_lost_predecessor"]] == [
        continuation_id
    ]
    assert [record["name"] for record in report["dropped_records"]] == ["alice"]
    cluster.start_nodes()
    options = ["--chain", "--output", tmp_path / "chain.nc"]
    assert "--chain-from" in cluster.run("fetch", continuation_id, *options, exit_code=2).stderr
    assert [token["token_id"] for token in cluster.read_json("token", "list")["tokens"]] == [
        token_id
    ]
    (tmp_path / "revoked/client.toml").write_text(cluster.config_path.read_text())
    process = Client(tmp_path / "revoked/client.toml").run("token", "show", exit_code=2)
    assert "revoked" in process.stderr


def test_chain_joins_a_perturbed_state_and_no_other_one(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    first_id = cluster.complete_run(make_job(steps=40, slices=2, tolerance=0))
    options = ["--chain", "--output", tmp_path / "chain.nc"]
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.01}}
    for source, member_options in (
        (first_id, ["--member", 0]),
        ({"run": first_id, "slice": 0}, []),
        ({"run": first_id, "slice": 0}, ["--member", 0]),
    ):
        job_path = make_job(continue_from=source, steps=40, slices=2, ensemble=ensemble)
        run_id = cluster.run("submit", job_path, *member_options).stdout.split()[0]
        cluster.run("wait", run_id)
        cluster.run("fetch", run_id, *options)
    # As after a merge by release 0.5.0, a later job has the ID of the predecessor.
    job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    later_id = hashlib.sha256(b"later").hexdigest()[:16]
    other_id = cluster.submit_by_http(
        job | {"predecessor_run_id": later_id, "inherited_error_bound": 0}
    )
    cluster.run("wait", other_id)
    cluster.run("submit", make_job(steps=40, slices=2, tolerance=0), "--request-id", "later")
    cluster.run("wait", later_id)
    assert "not the continued one" in cluster.run("fetch", other_id, *options, exit_code=2).stderr


def test_data_set_of_a_run_with_a_lost_record_is_not_deleted(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    run_id = complete_forced_run(cluster, tmp_path, seed=1)
    cluster.stop_nodes()
    erase_record(cluster, run_id)
    assert cluster.recover()["lost_runs"] == [run_id]
    cluster.start_nodes()
    cluster.wait_for_state(run_id, "failed")
    assert run_id in cluster.run("input", "delete", "forcing", exit_code=2).stderr
    cluster.run("delete", run_id)
    cluster.run("input", "delete", "forcing")


def test_repeated_import_of_a_lost_data_set_serves_its_runs(
    start_cluster: StartCluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster = start_cluster(NODE_COUNT, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path, day_count=24)
    import_forcing(cluster, tmp_path)
    job_path = write_forced_job(tmp_path, {"data_set": "forcing"}, steps=2, slices=1)
    run_id = cluster.complete_run(job_path)
    lost_id = list_data_sets(cluster)["forcing"]["data_set_id"]
    cluster.stop_nodes()
    erase_record(cluster, lost_id)
    assert [entry["state"] for entry in cluster.recover()["data_sets"]] == ["lost"]
    cluster.start_nodes()
    import_forcing(cluster, tmp_path)
    job_path = make_job(continue_from=run_id, steps=2, slices=1, model={})
    cluster.run("delete", cluster.complete_run(job_path))
    assert run_id in cluster.run("input", "delete", "forcing", exit_code=2).stderr
    cluster.run("delete", run_id)
    cluster.run("input", "delete", "forcing")
    cluster.run("input", "delete", lost_id)


def test_configuration_in_a_backup_does_not_address_the_original(
    cluster: Cluster, tmp_path: Path
) -> None:
    for name in ("client.toml", "token", "cluster.crt"):
        shutil.copy(cluster.directory / name, tmp_path)
    marker_paths = [tmp_path / f"node-{index}/data/needs_recovery" for index in range(2)]
    for path in marker_paths:
        path.parent.mkdir(parents=True)
        path.touch()
    client = Client(tmp_path / "client.toml")
    assert "cluster recover" in client.run("list", exit_code=2).stderr
    with pytest.raises(parareal.ConfigurationError, match="cluster recover"):
        parareal.Client(tmp_path / "client.toml")
    marker_paths[0].unlink()  # As by a recovery without the other node.
    client.run("list")
    parareal.Client(tmp_path / "client.toml").list_runs()
