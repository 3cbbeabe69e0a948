"""`cluster demand` and `plan`, before, while and after a cluster has compute nodes."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import parareal
import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import SLOW_JOB, Cluster, wait_until

# Takes 1,000 s on one slot.
SPLIT_JOB = SLOW_JOB | {
    "splitting": True,
    "model": {"grid": [96, 96, 2]},
    "cost": {"step_cost_us": 200_000, "mode": "sleep"},
}


def test_demand_does_not_depend_on_the_fleet(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0, "--heartbeat-interval-ms", 300)
    client = parareal.Client(cluster.config_path)
    assert cluster.run("cluster", "demand").stdout == "0\n"
    unsplit_run_id = cluster.submit(make_job(**SLOW_JOB))
    assert cluster.run("cluster", "demand").stdout == "1\n"
    split_run_id = cluster.submit(make_job(**SPLIT_JOB, max_gang_size=12))
    assert client.get_demand() == parareal.Demand(13, 13, 0, 1, 2, None)

    nodes = start_compute_nodes(cluster, 2, slot_count=2)
    cluster.wait_for_slices(split_run_id, 3)
    assert client.get_demand() == parareal.Demand(13, 13, 4, 1, 2, None)
    metrics = cluster.send_request(0, "GET", "/metrics/cluster").body.decode().splitlines()
    assert "parareal_cluster_demand_slots 13" in metrics
    assert 'parareal_cluster_nodes{role="compute"} 2' in metrics

    for node in nodes:
        node.kill()
    wait_until(lambda: client.get_demand().solve_slots == 0)
    assert client.get_demand().demand_slots == 13
    demand = client.get_demand(deadline=datetime.now(UTC) + timedelta(seconds=450))
    assert demand.meets_deadline
    assert 3 <= demand.demand_slots <= 5
    assert not cluster.read_json("cluster", "demand", "--deadline", "1s")["meets_deadline"]
    for run_id in (unsplit_run_id, split_run_id):
        cluster.run("cancel", run_id)
    assert client.get_demand().demand_slots == 0


def test_plan_predicts_for_an_absent_fleet_and_counts_only_storage_disks(
    start_cluster: Callable[..., Cluster], make_job: Callable[..., Path]
) -> None:
    cluster = start_cluster(3, "--solve-slots", 0)
    job_path = make_job(**SPLIT_JOB, max_gang_size=12)
    plan = cluster.read_json("plan", job_path, "--deadline", "300s", exit_code=1)
    assert "expected_finish_at_ms" not in plan
    assert (plan["demand_slots"], plan["required_slots"]) == (12, 4)
    assert plan["storage_transfer_s"] == pytest.approx(2 * 500 * 96 * 96 * 2 * 8 / (3 * 125e6))
    assert "--slots" in cluster.run("plan", job_path).stdout
    duration_s = cluster.read_json("plan", job_path, "--slots", 4)["duration_s"]
    assert duration_s == pytest.approx(260, rel=0.1)

    start_compute_nodes(cluster, 2, slot_count=2)
    later_plan = cluster.read_json("plan", job_path)
    assert later_plan["duration_s"] == pytest.approx(duration_s, rel=0.1)
    assert later_plan["free_disk_bytes"] < 1.5 * plan["free_disk_bytes"]
