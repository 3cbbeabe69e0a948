"""benchmarks/night, on nights of a few seconds."""

import json
import subprocess
from collections import Counter

import pytest
from harness import REPOSITORY, TIMEOUT_S, is_process_running, wait_until
from night_benchmark.cluster import compute_cost_scales
from night_benchmark.options import parse_options
from night_benchmark.timing import compute_floor_s
from night_benchmark.workload import choose_cases, make_night_jobs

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
