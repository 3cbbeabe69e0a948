"""Nodes with too little memory or disk space for some of the work."""

import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support import faults
from support.command_models import write_counter_job
from support.compute_nodes import list_members, start_compute_nodes
from support.harness import Cluster, is_process_running, poll_until, wait_until
from support.large_states import read_metric
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.run_records import restart_with_keys
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
    compile_waiting_plugin,
    has_exited,
)

SMALL_CACHE_JOB = {"steps": 2, "slices": 1, "tolerance": 0, "model": {"grid": [128, 128, 16]}}


def test_iterating_run_that_fits_no_cache_does_not_stop_another(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """Each cache has space for 7 states of 4 MiB."""
    cluster = start_cluster(3, "--solve-slots", 0, "--heartbeat-interval-ms", 100)
    for index in range(2):
        cache_directory = faults.mount_tmpfs(cluster, tmp_path / f"cache-{index}", "size=158m")
        cluster.start_compute_node(
            f"compute-{index}", solve_slots=2, data_directory=str(cache_directory), disk_share=1
        )
    cost = {"mode": "sleep", "step_cost_us": 30_000}
    job = TINY_JOB | {"cost": cost, "model": {"grid": [128, 128, 32]}}
    iterating_id = cluster.submit_by_http(job | {"steps": 240, "slices": 6, "tolerance": 1e-2})
    time.sleep(5)
    cluster.wait_for_state(cluster.submit_by_http(job | {"steps": 80, "slices": 8}), "complete")
    wait_until(lambda: "more disk space" in cluster.get_status(iterating_id).get("stall_cause", ""))


def start_node_with_small_cache(cluster: Cluster, directory: Path, size_mib: int = 20) -> None:
    """By default the cache has space for 10 states of SMALL_CACHE_JOB,
    besides 64 MiB for its metadata."""
    mount_point = faults.mount_tmpfs(cluster, directory, "size=400m")
    with (mount_point / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, (400 - 64 - size_mib) * faults.MIB)
    cluster.start_compute_node(
        "compute", data_directory=str(mount_point / "data"), disk_share=1, solve_slots=2
    )


def test_urgent_run_does_not_wait_for_the_claims_of_lower_priorities(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    start_node_with_small_cache(cluster, tmp_path / "cache")
    job = SMALL_CACHE_JOB | {"splitting": False}
    cost = {"mode": "sleep", "step_cost_us": 300e6}
    for index in range(6):
        model = job["model"] | {"seed": index}
        low_job = job | {"priority": "low", "cost": cost, "model": model}
        cluster.submit_by_http(low_job, f"low-{index}")
    time.sleep(2)
    cluster.wait_for_state(
        cluster.submit_by_http(job | {"priority": "urgent"}, "urgent"), "complete"
    )


def test_claim_of_a_tiny_run_does_not_stop_a_run_that_fits(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """The cache has space for 4.75 states of the large run."""
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    start_node_with_small_cache(cluster, tmp_path / "cache", size_mib=38)
    cluster.submit_by_http(SLEEPING_JOB | {"slices": 1}, "tiny")
    time.sleep(2)
    job = TINY_JOB | {"steps": 2, "slices": 2, "model": {"grid": [128, 128, 64]}}
    cluster.wait_for_state(cluster.submit_by_http(job, "large"), "complete")


def test_chain_of_more_runs_than_a_cache_has_states_completes(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, "--heartbeat-interval-ms", 100)
    run_id = cluster.submit(make_job(**SMALL_CACHE_JOB))
    for _ in range(11):
        run_id = cluster.submit(make_job(**SMALL_CACHE_JOB, continue_from=run_id))
    start_node_with_small_cache(cluster, tmp_path / "cache")
    cluster.wait_for_state(run_id, "complete")


@pytest.mark.parametrize(
    "ensemble",
    [
        {"perturbation": {"count": 16, "amplitude": 0.01}},
        {"values": {"model": {"seed": list(range(16))}}},
    ],
    ids=["with_inputs", "without_inputs"],
)
def test_more_started_runs_than_a_cache_has_states_complete(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    tmp_path: Path,
    ensemble: dict[str, object],
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, "--heartbeat-interval-ms", 100)
    cost = {"step_cost_us": 50_000, "mode": "sleep"}
    cluster.run("submit", make_job(**SMALL_CACHE_JOB, cost=cost, ensemble=ensemble))
    start_node_with_small_cache(cluster, tmp_path / "cache")
    path = "/v1/runs?brief=1&limit=1"
    wait_until(
        lambda: cluster.send_request(0, "GET", path).body["state_counts"] == {"complete": 16}
    )


def test_unpacked_bundles_of_deleted_runs_leave_a_small_disk(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    mount_point = faults.mount_tmpfs(cluster, tmp_path / "disk", "size=160m")
    cluster.start_compute_node("small", bundle_cache_directory=str(mount_point / "bundles"))
    job_path = write_counter_job(tmp_path / "job.toml", steps=2, slices=1)
    (tmp_path / "counter/bathymetry.bin").write_bytes(b"1" * (20 * faults.MIB))
    run_id = cluster.complete_run(job_path)
    assert shutil.disk_usage(mount_point).used > 20 * faults.MIB
    cluster.run("delete", run_id)
    wait_until(lambda: shutil.disk_usage(mount_point).used < 20 * faults.MIB, 60)


def test_runs_that_fit_one_failure_domain_block_no_other_run(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    faults.mount_small_disks(cluster, 0, 1)
    large_job = TINY_JOB | {"steps": 2, "slices": 2, "model": {"grid": [128, 128, 64]}}
    large_id = cluster.submit_by_http(large_job | {"cost": SLEEPING_JOB["cost"]}, "large")
    for index in (0, 1):
        faults.limit_blob_space(cluster, index, 1)
    cluster.wait_for_state(cluster.submit_by_http(TINY_JOB, "tiny", node_index=2), "complete")
    assert cluster.get_status(large_id)["state"] == "running"
    response = cluster.post_job(large_job, "refused")
    assert response.status == 429
    assert "two failure domains" in str(response.body)


def test_machine_that_cannot_unpack_its_only_bundle_leaves(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    job_path = write_counter_job(tmp_path / "job.toml", steps=2, slices=1)
    (tmp_path / "counter/bathymetry.bin").write_bytes(b"1" * (8 * faults.MIB))
    run_id = cluster.submit(job_path)
    cache_directory = faults.mount_tmpfs(cluster, tmp_path / "disk", "size=4m") / "bundles"
    process = cluster.start_compute_node(
        "small", bundle_cache_directory=str(cache_directory), idle_timeout_s=3
    )
    assert has_exited(process, 60)
    assert process.returncode == 0
    start_compute_nodes(cluster, 1)
    cluster.wait_for_state(run_id, "complete")


def test_gangs_fit_into_the_memory_of_their_node(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    model_environment: dict[str, object],
    tmp_path: Path,
) -> None:
    """Each solve marks its share of the state in a file while it runs, and allocates nothing."""
    members = """
    def advance_tile(self, state, first_step_index, step_count, tile):
        return self.advance_fine(state, first_step_index, step_count)
"""
    marker = f'pathlib.Path(f"{tmp_path}/tile-{{os.getpid()}}-{{heat.size}}")'
    step_body = f"path = {marker}; path.touch(); time.sleep(0.2); path.unlink()"
    write_slab_python_model(tmp_path / "model", step_body, members=members)
    options = ("--solve-slots", 0, *HEARTBEAT_OPTIONS)
    cluster = start_cluster(3, *options, environment=model_environment)
    keys = SLAB_JOB | {
        "steps": 6,
        "slices": 2,
        "model": {"source": str(tmp_path / "model/slab.model.py")},
    }
    run_ids = [cluster.submit(make_job(**keys, memory_gib=0.4, splitting=True)) for _ in range(2)]
    start_compute_nodes(cluster, 1, "--memory-gib", 0.6, slot_count=3)
    samples_gib = []

    def sample_until_complete() -> bool:
        tiles = [path.name.split("-")[1:] for path in tmp_path.glob("tile-*")]
        shares = [int(size) / 2 for pid, size in tiles if is_process_running(pid)]
        samples_gib.append(0.4 * sum(shares))
        return all(cluster.get_status(run_id)["state"] == "complete" for run_id in run_ids)

    wait_until(sample_until_complete, 120)
    assert 0 < max(samples_gib) <= 0.6


def test_node_prepares_few_of_the_waiting_models_at_once(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, object],
    tmp_path: Path,
) -> None:
    """Once the file `slow` exists, each creation of the model leaves a file and blocks."""
    create_body = f"""if (access("{tmp_path}/slow", F_OK) == 0) {{
    char path[] = "{tmp_path}/creation-XXXXXX";
    close(mkstemp(path));
    pause();
  }}"""
    compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(2, "--solve-slots", 0, environment=model_environment)
    for index in range(12):
        cluster.submit_by_http(SLAB_JOB | {"steps": 8 + index}, f"run-{index}")
    (tmp_path / "slow").touch()
    start_compute_nodes(cluster, 1)
    wait_until(lambda: list(tmp_path.glob("creation-*")))
    time.sleep(3)
    # Two preparations, a solve and an initial state.
    assert len(list(tmp_path.glob("creation-*"))) <= 4


def test_timing_launch_needs_memory_beside_the_running_solves(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, object],
    tmp_path: Path,
) -> None:
    compile_waiting_plugin(model_directory, tmp_path / "resume")
    cluster = start_cluster(2, environment=model_environment)
    restart_with_keys(cluster, memory_gib=1)
    client = cluster.make_client(0)

    def submit_timed_run(level_count: int) -> str:
        model = {"grid": [16, 12, level_count]}
        job_path = make_job(**TINY_JOB | {"model": model}, memory_gib=0.6, deadline="8h")
        return client.run("submit", job_path).stderr

    assert "not checked" not in submit_timed_run(4)
    for _ in range(8):
        cluster.submit(make_job(**SLAB_JOB, memory_gib=0.6))
    wait_until(lambda: all(node["load"] for node in list_members(cluster).values()))
    assert "not checked" in submit_timed_run(5)


def test_lost_state_is_not_recomputed_on_a_node_without_its_memory(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    model_directory: Path,
    model_environment: dict[str, object],
) -> None:
    compile_slab_plugin(model_directory)
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    restart_with_keys(cluster, memory_gib=0.25)
    (large_node,) = start_compute_nodes(cluster, 1)
    run_id = cluster.complete_run(make_job(**SLAB_JOB, memory_gib=2))
    digest = cluster.list_slices(run_id)[-1]["sha256"]
    large_node.kill()
    wait_until(lambda: not list_members(cluster).get(large_node.name, {}).get("alive"))
    for index in range(3):
        faults.get_blob_path(cluster, index, digest).unlink(missing_ok=True)

    def is_state_restored() -> bool:
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}/blobs/{digest}").status == 200

    assert not poll_until(is_state_restored, 3)
    start_compute_nodes(cluster, 1)
    wait_until(is_state_restored)
    assert sum(read_metric(cluster, index, "task_work_steps_total") for index in range(3)) == 0
