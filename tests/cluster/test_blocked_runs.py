"""Runs that cannot advance hold no position in the queue, and ask for no slots."""

from collections.abc import Callable
from pathlib import Path

import parareal
from support.compute_nodes import start_compute_nodes
from support.harness import SLOW_JOB, Cluster, wait_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS


def test_run_without_enough_memory_lets_the_next_one_pass(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    start_compute_nodes(cluster, 1, "--memory-gib", 2)
    cluster.submit(make_job(memory_gib=8))
    cluster.wait_for_state(cluster.submit(make_job()), "complete")


def test_continuations_count_only_once_they_can_start(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    client = parareal.Client(cluster.config_path)
    restart_with_keys(cluster, max_started_runs=2)
    run_id = cluster.submit(make_job(**SLOW_JOB))
    ensemble = {"perturbation": {"count": 70, "amplitude": 0.01}}
    cluster.run("submit", make_job(tolerance=0, continue_from=run_id, ensemble=ensemble))
    wait_until(lambda: client.get_demand().demand_slots == 1)
    cluster.run("hold", run_id)
    wait_until(lambda: client.get_demand().demand_slots == 0)
