"""Submits a night's jobs when they arrive, and records the cluster's predictions."""

import argparse
import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from night_benchmark.client import Client, CommandError, Document, TimedRuns, map_in_parallel
from night_benchmark.jobs import Job

MIN_FORECAST_INTERVAL_S = 1
FORECAST_INTERVAL_FRACTION = 0.1  # Of the elapsed time, so a night takes a few dozen samples.


@dataclass(frozen=True)
class Forecast:
    time_s: float
    finish_times_ms: dict[str, int]  # By run ID, on the cluster's clocks.


def compute_artificial_duration_s(options: argparse.Namespace, job: Job) -> float:
    return float(job.step_count * options.step_cost_us / 1e6)


def compute_arrival_times_s(
    options: argparse.Namespace, jobs: list[Job], speed_sum: float
) -> list[float]:
    work_s = sum(compute_artificial_duration_s(options, job) for job in jobs)
    return [job.arrival_fraction * work_s / speed_sum for job in jobs]


def compute_floor_s(
    arrival_times_s: list[float], serial_durations_s: list[float], speed_sum: float
) -> float:
    """No schedule ends before the work that arrives from any time on is done at full speed."""
    runs = list(zip(arrival_times_s, serial_durations_s, strict=True))
    return max(
        start_s + sum(work_s for arrival_s, work_s in runs if arrival_s >= start_s) / speed_sum
        for start_s in arrival_times_s
    )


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


@contextlib.contextmanager
def record_forecasts(client: Client) -> Iterator[list[Forecast]]:
    forecasts: list[Forecast] = []
    start_time_s = time.monotonic()
    has_ended = threading.Event()

    def sample_forecasts() -> None:
        time_s = 0.0
        while not has_ended.wait(max(MIN_FORECAST_INTERVAL_S, FORECAST_INTERVAL_FRACTION * time_s)):
            time_s = time.monotonic() - start_time_s
            with contextlib.suppress(CommandError):
                finish_times_ms = {
                    run["run_id"]: finish_ms
                    for run in client.list_runs()
                    if (finish_ms := run.get("finished_at_ms", run.get("expected_finish_at_ms")))
                }
                forecasts.append(Forecast(time_s, finish_times_ms))

    thread = threading.Thread(target=sample_forecasts)
    thread.start()
    try:
        yield forecasts
    finally:
        has_ended.set()
        thread.join()


def evaluate_forecast(forecasts: list[Forecast], night: TimedRuns) -> Document | None:
    """Compares the first forecast after a quarter of the night with the end of the runs in it."""
    start_ms = min(status["submitted_at_ms"] for status in night.statuses)
    for forecast in forecasts:
        runs = [run for run in night.statuses if run["run_id"] in forecast.finish_times_ms]
        if forecast.time_s < night.duration_s / 4 or not runs:
            continue
        predicted_ms = max(forecast.finish_times_ms[run["run_id"]] for run in runs) - start_ms
        actual_ms = max(run["finished_at_ms"] for run in runs) - start_ms
        return {
            "time_s": forecast.time_s,
            "run_count": len(runs),
            "makespan_s": predicted_ms / 1000,
            "ratio": predicted_ms / max(actual_ms, 1),
        }
    return None
