"""benchmarks/night, on nights of a few seconds."""

import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from night_benchmark.accounting import divide_slot_time_s, extrapolate_counted_duration_s
from night_benchmark.client import TimedRuns
from night_benchmark.fleet import compute_cost_scales
from night_benchmark.monitoring import (
    Sample,
    compute_steady_duration_s,
    count_stalls,
    find_blamed_nodes,
)
from night_benchmark.options import parse_options
from night_benchmark.report import estimate_full_night, format_report
from night_benchmark.timing import CapacityChange, compute_floor_s
from night_benchmark.workload import choose_cases, make_night_jobs
from support.harness import REPOSITORY, TIMEOUT_S, is_process_running, wait_until

SMALL_NIGHT = ["--runs", 3, "--grid", "12x12x4", "--steps", 4000, "--slices", 24]


def run_night(*options, exit_code=0):
    process = subprocess.run(
        [REPOSITORY / "benchmarks" / "night", "--json", *map(str, options)],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert process.returncode == exit_code, process.stderr
    return json.loads(process.stdout or "null")


def test_defaults_are_standard_night():
    options = parse_options([])
    assert (options.runs, options.nodes, options.steps, options.slices) == (40, 512, 200_000, 512)
    assert Counter(choose_cases(40)) == {"DN": 12, "AN": 14, "DNW": 6, "ANW": 8}
    assert Counter(choose_cases(20)) == {"DN": 6, "AN": 7, "DNW": 3, "ANW": 4}
    assert parse_options(["--runs", "5"]).nodes == 64


def test_reference_night_has_the_real_size_and_cost():
    options = parse_options(["--reference", "--nodes", "64"])
    assert (options.night, options.runs, options.grid) == ("mixed", 5, [200, 200, 50])
    assert (options.steps, options.slices) == (50_000, 128)
    assert (options.step_cost_us, options.cost_mode) == (540_000, "spin")
    assert parse_options(["--steps", "9", "--reference", "--nodes", "64"]).steps == 9


def test_slot_time_is_divided_by_use():
    totals = {
        "solve_slots": 4,
        "task_work_steps": 50,
        "task_finished_seconds": 105,
        "task_abandoned_seconds": 7,
        "gang_task_work_steps": 80,
        "gang_tile_work_steps": 84,
        "gang_member_seconds": 200,
        "gang_busy_seconds": 170,
        "gang_communication_seconds": 11,
        "gang_abandoned_seconds": 3,
    }
    run = {"step_count": 100, "slice_count": 4, "accepted_count": 4, "work_ratio": 1.25}
    assert divide_slot_time_s(totals, [run], step_cost_s=2, slot_count=5, duration_s=100) == {
        "accepted_work": 200,
        "further_solver_work": 50,
        "redundant_cells": 8,
        "abandoned_work": 10 + 7 + 3,
        "task_overhead": 5 + 2,
        "gang_waits_in_exchanges": 11,
        "gang_waits_between_tasks": 16,
        "idle": 88,
        "lost_nodes": 100,
    }


def test_full_night_estimate_counts_the_start_once():
    run = {"run_id": "a", "step_count": 50_000, "slice_count": 100}
    # Nothing is saved for 100 s, and then one slice every 3 s.
    samples = [Sample(100 + 3 * n, {"a": run | {"accepted_count": n}}, []) for n in range(101)]
    steady_duration_s = compute_steady_duration_s(samples, TimedRuns([run], 0, 400))
    figures = {"settings": {"steps": 50_000}, "floor_s": 200, "floor_ratio": 2}
    expected_h = 2.34375 * (400 + 3 * 300) / (4 * 200)
    assert estimate_full_night(figures, steady_duration_s)["estimate_h"] == pytest.approx(
        expected_h
    )


def test_counted_work_is_extrapolated_at_its_steady_rate():
    totals = {"task_work_steps": 100, "gang_task_work_steps": 900}
    steady = {"task_work_steps": 50, "gang_task_work_steps": 200, "nodes": 3, "clock_seconds": 180}
    assert extrapolate_counted_duration_s(totals, steady) == 4 * 60
    assert extrapolate_counted_duration_s(totals, {}) is None


def test_stalls_and_faults_that_have_ended_are_reported():
    run, node = {"run_id": "a"}, {"name": "ocean1", "alive": True}
    healthy = Sample(0, {"a": run}, [node])
    faulty = Sample(0, {"a": run | {"stall_cause": "no progress"}}, [node | {"model_faults": [{}]}])
    samples = [faulty, faulty, healthy, faulty, healthy]
    assert count_stalls(samples, TimedRuns([run], 0, 0)) == 2
    assert find_blamed_nodes(samples, [node]) == ["ocean1"]


def test_blamed_node_fails_a_night_that_injected_no_fault(start_cluster):
    cluster = start_cluster(4, "--heartbeat-interval-ms", 250)
    options = [
        *SMALL_NIGHT,
        "--config",
        cluster.config_path,
        "--step-cost-us",
        1500,
        "--sequential",
    ]
    with ThreadPoolExecutor() as executor:
        night = executor.submit(run_night, *options, exit_code=1)
        wait_until(lambda: len(cluster.read_json("list")["runs"]) == 3)
        cluster.kill_node(3)
    report = night.result()
    assert (report["verified_count"], report["miss_count"]) == (3, 0)
    assert "node-3" in report["health"]["blamed_nodes"]
    assert "node-3" in format_report(report)
    times_s = report["slot_time_s"]
    assert times_s["lost_nodes"] == pytest.approx(sum(times_s.values()) / 4)


def test_nodes_count_all_work_of_a_night(cluster):
    size = ["--grid", "32x32x4", "--steps", 200, "--slices", 8]
    cost = ["--step-cost-us", 20000, "--cost-mode", "sleep"]
    report = run_night("--reference", "--config", cluster.config_path, *size, *cost)
    assert len(report["runs"]) == 1
    assert report["slot_time_s"]["accepted_work"] == pytest.approx(4, rel=0.01)
    assert report["slot_time_s"]["gang_waits_in_exchanges"] > 0
    assert report["health"]["gang_attempt_count"] > 0
    assert report["node_costs"]["peak_memory_bytes"] > 2**20


def test_speed_spread_keeps_total_capacity():
    speeds = [1 / scale for scale in compute_cost_scales(64, 2)]
    assert sum(speeds) == pytest.approx(64)
    assert max(speeds) / min(speeds) == pytest.approx(2)


def test_disturbed_night_is_checked_and_reported():
    faults = ["--kill-fraction", 0.1, "--pause-fraction", 0.1, "--disturb-at", 0.05]
    options = ["--nodes", 8, "--step-cost-us", 2000, "--speed-spread", 2, "--owners", 2]
    report = run_night(*SMALL_NIGHT, *options, *faults, "--urgent")
    assert (report["verified_count"], report["miss_count"]) == (5, 0)
    assert report["true_error"] <= report["error_bound"] <= 1e-3
    assert len(report["faults"]["killed_nodes"]) == len(report["faults"]["paused_nodes"]) == 1
    assert report["floor_s"] < report["faults"]["live_floor_s"] < report["makespan_s"]
    assert "makespan / live floor" in format_report(report)
    assert 0 < report["host_cpu_share"] <= 1
    assert "host CPU" in format_report(report)
    assert report["scaled_makespan_h"] == pytest.approx(30 * report["makespan_s"] / 8)
    urgent, idle = report["runs"][-2:]
    assert urgent["trajectory_sha256"] == idle["trajectory_sha256"]


def test_shards_check_each_run_of_existing_cluster_once(cluster):
    common = ["--config", cluster.config_path, "--label", "sharded"]
    night = run_night(*SMALL_NIGHT, *common, "--step-cost-us", 1, "--no-check")
    assert night["verified_count"] == 0
    shards = [run_night(*common, "--check-only", f"{index}/2") for index in range(2)]
    checked_ids = [run["run_id"] for shard in shards for run in shard["runs"] if run["verified"]]
    assert sorted(checked_ids) == sorted(run["run_id"] for run in night["runs"])


def test_report_is_checked_without_its_cluster(tmp_path):
    report = run_night(*SMALL_NIGHT, "--nodes", 4, "--step-cost-us", 1, "--seed", 7, "--no-check")
    report["runs"][0]["trajectory_sha256"] = report["runs"][1]["trajectory_sha256"]
    report_path = tmp_path / "night.json"
    report_path.write_text(json.dumps(report))
    checked = run_night("--check-report", report_path, "--nodes", 3, exit_code=1)
    assert [run["verified"] for run in checked["runs"]] == [False, True, True]
    assert checked["makespan_s"] == report["makespan_s"]
    assert checked["true_error"] <= checked["error_bound"]


def test_refused_run_fails_benchmark(cluster):
    run_night(*SMALL_NIGHT, "--config", cluster.config_path, "--model", "dt_s=1e5", exit_code=1)


def test_termination_during_the_start_stops_the_nodes(tmp_path):
    options = [*SMALL_NIGHT, "--nodes", 32, "--directory", tmp_path]
    process_ids = set()

    def collect_process_ids():
        process_ids.update(int(path.read_text()) for path in tmp_path.glob("**/node.pid"))
        return process_ids

    with subprocess.Popen([REPOSITORY / "benchmarks" / "night", *map(str, options)]) as night:
        wait_until(collect_process_ids)
        night.terminate()
        assert night.wait(TIMEOUT_S) != 0
    assert not any(map(is_process_running, collect_process_ids()))


def test_floor_counts_late_arrivals():
    assert compute_floor_s([0, 1], [30, 10], speed_sum=10) == 4
    assert compute_floor_s([0, 5], [30, 10], speed_sum=10) == 6


def test_live_floor_integrates_the_capacity_that_was_alive():
    assert compute_floor_s([0, 0], [30, 30], 10, [CapacityChange(2, 5)]) == 10
    assert compute_floor_s([0, 9], [30, 10], 10, [CapacityChange(2, 5)]) == 11
    assert compute_floor_s([0, 0], [30, 30], 10, [CapacityChange(7, 5)]) == 6
    assert compute_floor_s([0], [60], 10, [CapacityChange(2, 0), CapacityChange(5, 20)]) == 7


def test_night_with_joins_replacements_and_a_burst_is_checked_after_the_shrink() -> None:
    fleet = ["--nodes", 9, "--storage-nodes", 3, "--slots", "1,2", "--heartbeat-interval-ms", 500]
    churn = ["--join-fraction", 0.1, "--replace-fraction", 0.5, "--kill-fraction", 0.3]
    report = run_night(*SMALL_NIGHT, *fleet, *churn, "--notice-s", 2, "--shrink")
    assert (report["verified_count"], report["solve_slot_count"]) == (3, 12)
    assert (report["faults"]["replacement_count"], len(report["faults"]["killed_nodes"])) == (3, 2)
    assert report["floor_s"] < report["faults"]["live_floor_s"] < report["makespan_s"]


def test_nights_in_a_row_leave_only_the_storage_nodes() -> None:
    fleet = ["--nodes", 5, "--storage-nodes", 3, "--heartbeat-interval-ms", 100]
    report = run_night(*SMALL_NIGHT, *fleet, "--runs", 1, "--step-cost-us", 500, "--nights", 3)
    assert report["verified_count"] == 3
    assert [night["member_count"] for night in report["nights"]] == [3, 3, 3]
    assert "without node-0" in format_report(report)


def test_uneven_night_follows_its_seed(tmp_path):
    def draw_night(seed):
        arguments = ["--night", "uneven", "--runs", "4", "--grid", "12x12x4", "--seed", str(seed)]
        return make_night_jobs(parse_options(arguments), tmp_path)

    jobs = draw_night(1)
    assert jobs == draw_night(1) != draw_night(2)
    step_counts = [job.step_count for job in jobs]
    assert max(step_counts) / min(step_counts) == pytest.approx(10, rel=1e-3)
    assert sum(step_counts) == pytest.approx(4 * 200_000, abs=4)
    assert sum(job.tolerance == 0 for job in jobs) == 1
    assert sum(job.arrival_fraction > 0 for job in jobs) == 1
    assert sum("inputs" in job.model for job in jobs) == 1


@pytest.mark.parametrize("night", ["uneven", "native", "plug-in"])
def test_random_night_is_checked_and_compared_with_floor(night):
    size = ["--runs", 4, "--nodes", 3, "--grid", "12x12x4", "--steps", 800, "--slices", 8]
    report = run_night("--night", night, *size, "--step-cost-us", 100)
    assert (report["verified_count"], report["miss_count"]) == (4, 0)
    assert report["floor_ratio"] == pytest.approx(report["makespan_s"] / report["floor_s"])
    assert all(run["predicted_work_ratio"] >= 1 for run in report["runs"])
