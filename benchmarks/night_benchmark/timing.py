"""Submits a night's jobs when they arrive, and times them."""

import argparse
import itertools
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from night_benchmark.client import Client, TimedRuns, map_in_parallel
from night_benchmark.jobs import Job


@dataclass(frozen=True)
class CapacityChange:
    time_s: float  # Since the first submission.
    live_speed_sum: float  # From then on.


def compute_artificial_duration_s(options: argparse.Namespace, job: Job) -> float:
    return float(job.step_count * options.step_cost_us / 1e6)


def compute_artificial_floor_s(
    options: argparse.Namespace, jobs: list[Job], speed_sum: float
) -> float:
    return sum(compute_artificial_duration_s(options, job) for job in jobs) / speed_sum


def compute_floor_s(
    arrival_times_s: list[float],
    serial_durations_s: list[float],
    speed_sum: float,
    changes: Sequence[CapacityChange] = (),
) -> float:
    """No schedule ends before the live slots have done the work that arrives from any time on."""
    runs = list(zip(arrival_times_s, serial_durations_s, strict=True))

    def compute_end_time_s(start_s: float) -> float:
        work_s = sum(duration_s for arrival_s, duration_s in runs if arrival_s >= start_s)
        time_s, live_speed_sum = start_s, speed_sum
        for change in changes:
            interval_s = max(change.time_s - time_s, 0)
            if interval_s * live_speed_sum >= work_s:
                break
            work_s -= interval_s * live_speed_sum
            time_s, live_speed_sum = time_s + interval_s, change.live_speed_sum
        return time_s + work_s / live_speed_sum

    return max(map(compute_end_time_s, arrival_times_s))


def find_serial_durations_s(
    options: argparse.Namespace, jobs: list[Job], directory: Path
) -> list[float]:
    """Without artificial cost, this solves each job serially on this host."""
    if options.step_cost_us:
        return [compute_artificial_duration_s(options, job) for job in jobs]
    if options.serial_duration_s:
        return [options.serial_duration_s] * len(jobs)

    def time_serial_solve(job: Job) -> float:
        output = ["--step", job.step_count, "--raw", directory / f"{job.name}.serial"]
        return Client(options.executable).measure_time_s("serial", job.get_path(directory), *output)

    return map_in_parallel(time_serial_solve, jobs)


def time_arrivals(client: Client, job_paths: list[Path], arrival_times_s: list[float]) -> TimedRuns:
    start_time_s = time.monotonic()
    run_ids: list[str] = []
    submission_duration_s = 0.0
    arrivals = sorted(zip(arrival_times_s, job_paths, strict=True))
    for arrival_time_s, batch in itertools.groupby(arrivals, key=lambda arrival: arrival[0]):
        time.sleep(max(0, start_time_s + arrival_time_s - time.monotonic()))
        submission_time_s = time.monotonic()
        submitted = client.call("submit", *(path for _, path in batch))
        submission_duration_s += time.monotonic() - submission_time_s
        run_ids += [status["run_id"] for status in submitted]
    statuses = client.call("wait", *run_ids, shows_progress=len(run_ids) > 1)
    return TimedRuns(statuses, submission_duration_s, time.monotonic() - start_time_s)


def time_job(client: Client, job_path: Path) -> TimedRuns:
    return time_arrivals(client, [job_path], [0])
