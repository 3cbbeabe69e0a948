"""The samples of plan, and the measurements in status."""

import pytest
from support.harness import SLOW_JOB, wait_until

JOB = {
    "splitting": True,
    "steps": 4000,
    "slices": 1000,
    "tolerance": 0,
    "model": {"grid": [48, 40, 6]},
}
COST = {"step_cost_us": 100000, "mode": "sleep"}


def test_plan_samples_jobs_with_and_without_artificial_cost(cluster, make_job):
    charged, native = cluster.read_json("plan", make_job(**JOB, cost=COST), make_job(**JOB))["jobs"]
    assert charged["serial_duration_s"] == pytest.approx(400, rel=0.1)
    assert 0 < native["serial_duration_s"] < charged["serial_duration_s"]
    assert 400 / len(cluster.nodes) <= charged["idle_duration_s"] < 400


def test_plan_takes_more_jobs_than_may_start(start_cluster, make_job):
    cluster = start_cluster(2)
    job = JOB | {"splitting": False, "slices": 4, "model": {"grid": [6, 4, 1]}, "cost": COST}
    ensemble = {"values": {"model": {"seed": list(range(300))}}}
    plan = cluster.read_json("plan", make_job(**job, ensemble=ensemble))
    assert len(plan["jobs"]) == 300
    assert plan["duration_s"] == pytest.approx(300 * 400 / plan["solve_slots"], rel=0.02)


def test_status_shows_the_gang_and_its_wasted_slot_time(cluster, make_job):
    run_id = cluster.submit(make_job(**JOB, cost=COST))

    def has_measured_gang():
        status = cluster.read_json("status", run_id)
        return status.get("gang_size", 0) > 1 and status["gang_waste_ratio"] > 0

    try:
        wait_until(has_measured_gang)
        # Another node may answer, which the gossip reaches later.
        wait_until(lambda: "gangs have wasted" in cluster.run("status", run_id).stdout)
    finally:
        cluster.run("cancel", run_id)


def test_queued_run_has_an_expected_finish(start_cluster, make_job):
    cluster = start_cluster(2)
    predecessor_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(predecessor_id, 1)
    cluster.submit(make_job(**SLOW_JOB, continue_from=predecessor_id))
    wait_until(
        lambda: any(
            run["state"] == "queued" and "expected_finish_at_ms" in run
            for run in cluster.read_json("list")["runs"]
        )
    )
