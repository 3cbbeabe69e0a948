"""The disk space of command runs, which no admission can know."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support import faults
from support.compute_nodes import start_compute_nodes
from support.harness import Cluster, poll_until, wait_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, TINY_JOB
from support.shell_models import write_job


def test_runs_whose_launches_fit_one_at_a_time_complete(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    script = (
        "head -c 14000000 /dev/zero > scratch; sleep 0.3; head -c 10000000 /dev/zero >> scratch"
    )
    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    job_path = write_job(tmp_path, f"{script}; echo $2 > restart.txt", {}, steps=1, slices=1)
    run_ids = [cluster.submit(job_path) for _ in range(3)]
    cluster.environment["TMPDIR"] = faults.mount_tmpfs(cluster, tmp_path / "temporary", "size=32m")
    start_compute_nodes(cluster, 1, slot_count=3)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")


@pytest.mark.parametrize("has_compute_node", [False, True])
def test_command_run_waits_for_the_space_that_another_run_has_reserved(
    start_cluster: Callable[..., Cluster], has_compute_node: bool, tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", int(not has_compute_node), *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    job = SLEEPING_JOB | {"slices": 16, "model": {"grid": [128, 128, 8]}}
    reserving_id = cluster.submit_by_http(job)
    cluster.run("hold", reserving_id)
    if has_compute_node:
        start_compute_nodes(cluster, 1)
    # Two copies of the states have 100 MB. The disks have 140 MB, and the other run half of that.
    script = "sleep 0.3; printf '%5000000d' $2 > restart.txt"
    run_id = cluster.submit(write_job(tmp_path, script, {}, steps=10, slices=10))
    wait_until(lambda: "reserved" in cluster.get_status(run_id).get("stall_cause", ""))
    status = cluster.send_request(0, "GET", "/v1/cluster").body
    nodes = [node for node in status["nodes"] if node.get("role") != "compute"]
    free_bytes = sum(node["free_disk_bytes"] for node in nodes)
    # Another node's sample may lack the last two slices.
    assert free_bytes > status["reserved_disk_bytes"] - 20 * faults.MIB

    cluster.run("cancel", reserving_id)
    cluster.wait_for_state(run_id, "complete")


def test_command_run_does_not_keep_the_run_queued_for_which_it_waits(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    restart_with_keys(cluster, max_started_runs=1)
    # The states are together larger than a disk.
    script = "sleep 0.3; printf '%5000000d' $2 > restart.txt"
    run_id = cluster.submit(write_job(tmp_path, script, {}, steps=30, slices=30))
    job = {"steps": 16, "slices": 16, "model": {"grid": [128, 128, 8]}}
    cluster.wait_for_state(cluster.submit_by_http(TINY_JOB | job), "complete")
    assert cluster.get_status(run_id)["state"] == "running"


def test_urgent_run_uses_an_idle_slot_after_tmpdir_was_briefly_full(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    def submit_script(name: str, script: str, priority: str) -> str:
        job_path = write_job(tmp_path / name, f"{script}; echo $2 > restart.txt", {}, 1, 1)
        job_path.write_text(f'priority = "{priority}"\n{job_path.read_text()}')
        return cluster.submit(job_path)

    cluster = start_cluster(2, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    for name in ("first", "second"):
        submit_script(name, f": > {name}.started; sleep 600", "low")
    mount_point = Path(faults.mount_tmpfs(cluster, tmp_path / "temporary", "size=32m"))
    cluster.environment["TMPDIR"] = mount_point
    start_compute_nodes(cluster, 1, slot_count=4)
    wait_until(lambda: len(list(mount_point.rglob("*.started"))) == 2)
    paths = list(mount_point.rglob("*.started"))
    with (mount_point / "filler").open("wb", buffering=0) as file:
        with contextlib.suppress(OSError):
            for _ in range(64):
                file.write(bytes(1 << 20))
        deadline = time.monotonic() + 5
        while all(path.exists() for path in paths) and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(0.01)
    (mount_point / "filler").unlink()
    time.sleep(1)
    cluster.wait_for_state(submit_script("urgent", ":", "urgent"), "complete")


def has_unreserved_space(cluster: Cluster) -> bool:
    status = cluster.send_request(0, "GET", "/v1/cluster").body
    free_bytes = sum(node["free_disk_bytes"] for node in status["nodes"])
    return bool(status["reserved_disk_bytes"] + faults.MIB < free_bytes)


SNAPSHOT_KEYS = {
    "steps": 28 * 28,
    "splitting": False,
    "model": {"grid": [32, 32, 8]},
    "output": {"snapshots": "1 step"},
    "cost": {"mode": "sleep", "step_cost_us": 8000},
}


@pytest.mark.parametrize(
    ("keys", "min_mib_per_slice"), [({}, 4), (SNAPSHOT_KEYS, 3)], ids=["states", "snapshots"]
)
def test_tiny_command_run_completes_beside_a_run_that_has_used_its_reservation(
    start_cluster: Callable[..., Cluster], keys: dict, min_mib_per_slice: int, tmp_path: Path
) -> None:
    cluster = start_cluster(2, "--solve-slots", 2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    script = "sleep 0.2; echo $2 > restart.txt"
    run_id = cluster.submit(write_job(tmp_path, script, {}, steps=4, slices=4))
    cluster.run("hold", run_id)
    job = {"steps": 28, "slices": 28, "tolerance": 0, "model": {"grid": [128, 128, 8]}}
    job |= {"cost": {"mode": "sleep", "step_cost_us": 200_000}}
    reserving_id = cluster.submit_by_http(job | keys)
    cluster.wait_for_slices(reserving_id, 22)
    cluster.run("hold", reserving_id)
    cluster.run("release", run_id)
    # The launches may take longer on a busy host.
    assert poll_until(lambda: has_unreserved_space(cluster), 8)
    cluster.wait_for_state(run_id, "complete")

    unsaved_count = 28 - cluster.get_status(reserving_id)["accepted_count"]
    status = cluster.send_request(0, "GET", "/v1/cluster").body
    assert status["reserved_disk_bytes"] >= min_mib_per_slice * unsaved_count * faults.MIB


def test_tiny_job_is_admitted_beside_a_run_that_has_used_its_reservation(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(2, "--solve-slots", 2, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1)
    job = {"steps": 28, "slices": 28, "tolerance": 0, "model": {"grid": [128, 128, 8]}}
    run_id = cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 200_000}})
    cluster.wait_for_slices(run_id, 22)
    cluster.run("hold", run_id)

    def has_lowered_reservation() -> bool:
        status = cluster.send_request(0, "GET", "/v1/cluster").body
        return bool(status["reserved_disk_bytes"] < 4 * (28 - 22 + 1) * faults.MIB)

    # The latest slices count as reserved until the samples of the free space reflect them.
    wait_until(has_lowered_reservation, 8)
    response = cluster.post_job(TINY_JOB, "tiny")
    assert response.status == 200, response.body
