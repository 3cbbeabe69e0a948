"""compute.sbatch, with a mock of srun that starts three tasks."""

import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from support.compute_nodes import list_members
from support.harness import SLOW_JOB, Cluster, wait_until
from support.slurm import start_script

# As srun does, it outlasts a SIGTERM to the job, and fails if a task does.
MOCKS = {
    "srun": """
        [[ " $* " == *" --export=ALL "* ]] || exit 1
        while [[ $1 != bash ]]; do shift; done
        for n in 1 2 3; do "$@" & pids+=($!); done
        trap '' TERM
        for pid in "${pids[@]}"; do wait "$pid" || exit; done"""
}


def list_compute_slots(cluster: Cluster) -> list[int]:
    nodes = list_members(cluster).values()
    return [node["solve_slots"] for node in nodes if node["role"] == "compute" and node["alive"]]


def test_allocation_solves_the_queue_and_then_ends(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path], tmp_path: Path
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0)
    run_id = cluster.submit(make_job())
    arguments = [cluster.nodes[0]["address"], cluster.directory, "--idle-timeout", "6"]
    with start_script("compute.sbatch", tmp_path, MOCKS, arguments) as process:
        assert process.wait(timeout=90) == 0
    cluster.run("verify", run_id, "--serial")
    assert not list(tmp_path.glob("parareal-compute.*"))


@pytest.mark.parametrize("signal_number", [signal.SIGURG, signal.SIGTERM], ids=["limit", "scancel"])
def test_allocation_lasts_until_its_nodes_have_left(
    signal_number: int,
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    tmp_path: Path,
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0)
    run_id = cluster.submit(make_job(**SLOW_JOB))
    arguments = [cluster.nodes[0]["address"], cluster.directory]
    with start_script(
        "compute.sbatch", tmp_path, MOCKS, arguments, SLURM_CPUS_PER_TASK="2"
    ) as process:
        wait_until(lambda: list_compute_slots(cluster) == [2, 2, 2])
        cluster.wait_for_slices(run_id, 1)
        os.killpg(process.pid, signal_number)
        assert process.wait(timeout=30) == 0
        assert not list(tmp_path.glob("parareal-compute.*"))
    wait_until(lambda: not list_compute_slots(cluster))


def test_allocation_fails_without_credentials(cluster: Cluster, tmp_path: Path) -> None:
    arguments = [cluster.nodes[0]["address"], tmp_path]
    with start_script("compute.sbatch", tmp_path, MOCKS, arguments) as process:
        assert process.wait(timeout=30) == 2
