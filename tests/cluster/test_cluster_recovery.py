"""`cluster recover`."""

import itertools
import shutil
from collections.abc import Callable
from pathlib import Path

import parareal
import pytest
from support import faults
from support.harness import Client, Cluster, parse_node_indexes, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
    complete_on_node,
    kill_nodes,
    submit_to_node,
    upload_job_input,
)
from support.system_call_faults import run_traced

StartCluster = Callable[..., Cluster]
EXIT_TIMEOUT_S = 30


def read_files(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "reserve")
    return {path: path.read_bytes() for path in paths}


def assert_verified(cluster: Cluster, *run_ids: str) -> None:
    for run_id in run_ids:
        cluster.run("wait", run_id)
        assert cluster.read_json("verify", run_id, "--serial")["verified"]


def get_refusal(cluster: Cluster, *arguments: object) -> str:
    return cluster.run("cluster", "recover", *arguments, exit_code=2).stderr


def test_minority_keeps_every_run_and_completes_the_unfinished_ones(
    start_cluster: StartCluster, make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    job, digest = upload_job_input(cluster, 3)
    complete_id = complete_on_node(cluster, 3, job)
    wait_until(lambda: 3 in faults.find_copies(cluster, digest))
    deleted_id = complete_on_node(cluster, 3, request_id="deleted")
    cancelled_id = submit_to_node(cluster, 3, SLEEPING_JOB, "cancelled")
    cluster.make_client(3).run("delete", deleted_id)
    cluster.make_client(3).run("cancel", cancelled_id, exit_code=None)
    running_id = cluster.submit(make_job(cost={"mode": "sleep", "step_cost_us": 2500}))
    queued_id = cluster.submit(make_job(continue_from=running_id))
    cluster.wait_for_slices(running_id, 3)
    kill_nodes(cluster, *range(5))

    report = cluster.recover("--without", "node-0,node-1", "--without", "node-2")
    assert report["absent_nodes"] == ["node-0", "node-1", "node-2"]
    assert (report["lost_runs"], report["deleted_run_count"]) == ([], 1)
    assert {run["run_id"]: run["state"] for run in report["runs"]} == {
        complete_id: "complete",
        cancelled_id: "cancelled",
        running_id: "running",
        queued_id: "queued",
    }
    assert [node["ready"] for node in cluster.start_nodes()["nodes"]] == 3 * [False] + 2 * [True]
    assert_verified(cluster, complete_id, running_id, queued_id)
    assert submit_to_node(cluster, 4, job) == complete_id
    assert cluster.post_job(TINY_JOB, "night", 4).status == 409
    assert cluster.post_job(TINY_JOB, "deleted", 4).status != 200
    assert deleted_id not in cluster.run("list").stdout
    cluster.start_nodes("--nodes", 6, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 5, request_id="later")


def test_majority_that_was_only_cut_off_stays_apart_and_can_be_merged(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    former_config_path = shutil.copy(cluster.config_path, cluster.directory / "former.toml")
    complete_on_node(cluster, 0, request_id="second")  # Its commit includes the first outcome.
    kill_nodes(cluster, 0, 1)
    cluster.recover("--without", "node-2,node-3,node-4")
    cluster.start_nodes()
    Client(former_config_path).run("delete", run_id)
    later_ids = [complete_on_node(cluster, index, request_id=f"side-{index}") for index in (0, 2)]
    assert_verified(cluster, run_id)

    kill_nodes(cluster, 2, 3, 4)
    process = Client(former_config_path).run("list", "--retry-timeout", 1, exit_code=3)
    assert "the new client.toml" in process.stderr
    with pytest.raises(parareal.ClusterUnavailableError):
        parareal.Client(former_config_path, retry_timeout_s=0).list_runs()
    cluster.stop_nodes()
    cluster.recover()
    cluster.start_nodes()
    cluster.wait_until_connected()
    assert_verified(cluster, run_id, *later_ids)


def test_directories_that_were_retired_at_different_times_are_merged(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = [complete_on_node(cluster, 0)]
    deleted_id = complete_on_node(cluster, 0, request_id="deleted")
    for index in range(3):
        cluster.kill_node(index)
        cluster.configure_node(index, data_directory="empty")
        (cluster.get_node_directory(index) / "node.toml.mount").unlink()
        cluster.start_nodes()
        run_ids.append(complete_on_node(cluster, index, request_id=f"later-{index}"))
    cluster.make_client(2).run("delete", deleted_id)
    run_ids.append(complete_on_node(cluster, 2, request_id="last"))
    cluster.stop_nodes()
    merged_directories = [cluster.get_data_directory(index) for index in range(3)]
    merged_files = list(map(read_files, merged_directories))
    for index in range(3):
        cluster.configure_node(index, data_directory="data")
    report = cluster.recover("--merge", *merged_directories)
    assert [run["missing_output_count"] for run in report["runs"]] == 5 * [0]
    assert list(map(read_files, merged_directories)) == merged_files
    for directory in merged_directories:
        shutil.rmtree(directory)
    cluster.start_nodes()
    assert_verified(cluster, *run_ids)
    assert deleted_id not in cluster.run("list").stdout


def test_lost_record_is_reported_and_returns_with_its_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, "aaabc")
    run_id = complete_on_node(cluster, 0)
    holder_names = cluster.get_status(run_id)["record_holders"]
    survivor_index, _ = set(range(5)) - set(parse_node_indexes(holder_names))
    complete_on_node(cluster, survivor_index, request_id="later")
    cluster.stop_nodes()
    assert run_id in cluster.recover("--without", ",".join(holder_names))["lost_runs"]
    cluster.start_nodes()
    status = cluster.wait_for_state(run_id, "failed", node_index=survivor_index)
    assert status["error"]["code"] == "record_lost"
    cluster.stop_nodes()
    assert cluster.recover()["lost_runs"] == []
    cluster.start_nodes()
    assert_verified(cluster, run_id)


def test_dry_run_and_refusals_change_nothing(start_cluster: StartCluster) -> None:
    cluster, other = (start_cluster(count, *HEARTBEAT_OPTIONS) for count in (2, 1))
    run_id = complete_on_node(cluster, 0)
    digest = cluster.list_slices(run_id)[-1]["sha256"]
    options = ["--directory", cluster.directory]
    assert "stop node node-0" in get_refusal(cluster, *options)
    cluster.stop_nodes()
    for index in range(2):
        faults.get_blob_path(cluster, index, digest).write_bytes(b"damaged")
    files = read_files(cluster.directory)

    assert "is in use" in get_refusal(cluster, *options, "--merge", other.get_data_directory(0))
    other.stop_nodes()
    assert "unrelated" in get_refusal(cluster, *options, "--merge", other.get_data_directory(0))
    assert "neither metadata" in get_refusal(cluster, *options, "--merge", other.directory)
    assert "node-7" in get_refusal(cluster, *options, "--without", "node-7")
    assert "no node" in get_refusal(cluster, *options, "--without", "node-0,node-1")
    report = cluster.recover("--dry-run")
    assert [node["directories"][0]["damaged_blob_count"] for node in report["nodes"]] == [1, 1]
    assert report["runs"][0]["missing_output_count"] == 1
    text = cluster.run("cluster", "recover", *options, "--dry-run").stdout
    assert "1 saved slices have no copy" in text
    assert read_files(cluster.directory) == files

    cluster.recover()
    assert files.keys() <= read_files(cluster.directory).keys()
    cluster.start_nodes()
    assert_verified(cluster, run_id)


def test_recovery_that_is_killed_at_any_commit_can_be_repeated(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, upload_job_input(cluster, 0)[0])
    cluster.stop_nodes()
    retired_directory = shutil.copytree(cluster.get_data_directory(0), tmp_path / "retired")
    arguments = ["cluster", "recover", "--directory", cluster.directory]
    arguments += ["--merge", retired_directory]
    for call_name in ("fdatasync", "rename"):
        for call_number in itertools.count(1):
            for index in range(2):
                faults.wipe_disk(cluster, index)
            expression = f"inject={call_name}:signal=KILL:when={call_number}"
            process, _ = run_traced(tmp_path, expression, *arguments)
            (run,) = cluster.read_json(*arguments)["runs"]
            assert (run["state"], run["saved_count"]) == ("complete", 4)
            assert (run["missing_output_count"], run["missing_input_count"]) == (0, 0)
            if process.returncode != -9:
                break
        assert process.returncode == 0
        assert call_number > 4
    shutil.rmtree(retired_directory)
    cluster.start_nodes()
    assert_verified(cluster, run_id)


def test_outdated_inventory_rolls_nothing_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    config_paths = sorted(cluster.directory.glob("*/node.toml"))
    inventory_paths = [tmp_path / f"{index}.inventory" for index in range(2)]
    options = ["--inventory", *inventory_paths]

    def export_inventories() -> None:
        cluster.stop_nodes()
        for config_path, inventory_path in zip(config_paths, inventory_paths, strict=True):
            cluster.run("cluster", "recover", config_path, "--export", inventory_path)

    export_inventories()
    cluster.start_nodes()
    run_ids = [complete_on_node(cluster, 0)]
    cluster.stop_nodes()
    assert "has run since" in get_refusal(cluster, config_paths[0], *options)

    snapshot_directory = faults.snapshot_disk(cluster, 0)
    export_inventories()
    for request_id in ("after-first", "after-second"):
        cluster.recover(*options)
        cluster.start_nodes()
        assert_verified(cluster, *run_ids)
        run_ids.append(complete_on_node(cluster, 0, request_id=request_id))
        cluster.stop_nodes()
    faults.restore_disk(cluster, 0, snapshot_directory)
    assert "not the latest export" in get_refusal(cluster, config_paths[0], *options)
    assert cluster.start_node(0).wait(EXIT_TIMEOUT_S) == 3
    inventory_paths[1].write_bytes(inventory_paths[1].read_bytes()[:-1])
    assert "is damaged" in get_refusal(cluster, config_paths[1], *options)
