"""Samples the cluster during a night, for its forecasts, its steady rate and its health."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from night_benchmark.client import Client, CommandError, Document, TimedRuns

SAMPLE_INTERVAL_FRACTION = 0.1  # Of the elapsed time.
MIN_SAMPLE_INTERVAL_S = 1
MAX_SAMPLE_INTERVAL_S = 5
STEADY_WORK_FRACTIONS = (0.25, 0.75)


@dataclass(frozen=True)
class Sample:
    time_s: float
    runs: dict[str, Document]  # As `list` prints them, by run ID.
    nodes: list[Document]  # As `cluster status` prints them.


@contextlib.contextmanager
def record_samples(client: Client) -> Iterator[list[Sample]]:
    samples: list[Sample] = []
    start_time_s = time.monotonic()
    has_ended = threading.Event()

    def take_samples() -> None:
        interval_s = 0.0
        while not has_ended.wait(max(interval_s, MIN_SAMPLE_INTERVAL_S)):
            time_s = time.monotonic() - start_time_s
            interval_s = min(SAMPLE_INTERVAL_FRACTION * time_s, MAX_SAMPLE_INTERVAL_S)
            with contextlib.suppress(CommandError):
                runs = {run["run_id"]: run for run in client.list_runs()}
                samples.append(Sample(time_s, runs, client.list_nodes()))

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield samples
    finally:
        has_ended.set()
        thread.join()


def select_runs(sample: Sample, night: TimedRuns) -> list[Document]:
    """Returns one status per run of the night, which is empty before its submission."""
    return [sample.runs.get(status["run_id"], {}) for status in night.statuses]


def evaluate_forecast(samples: list[Sample], night: TimedRuns) -> Document | None:
    """Checks the first forecast after both a quarter of the night and its last arrival."""
    start_ms = min(status["submitted_at_ms"] for status in night.statuses)
    for sample in samples:
        finish_times_ms = [
            (finish_ms, status["finished_at_ms"])
            for run, status in zip(select_runs(sample, night), night.statuses, strict=True)
            if (finish_ms := run.get("finished_at_ms", run.get("expected_finish_at_ms")))
        ]
        if sample.time_s < night.duration_s / 4 or len(finish_times_ms) < len(night.statuses):
            continue
        predicted_ms = max(predicted for predicted, _ in finish_times_ms) - start_ms
        actual_ms = max(actual for _, actual in finish_times_ms) - start_ms
        return {
            "time_s": sample.time_s,
            "run_count": len(finish_times_ms),
            "makespan_s": predicted_ms / 1000,
            "ratio": predicted_ms / max(actual_ms, 1),
        }
    return None


def count_saved_steps(runs: list[Document]) -> float:
    return sum(
        float(run["step_count"] * run["accepted_count"] / run["slice_count"])
        for run in runs
        if "accepted_count" in run
    )


def compute_steady_duration_s(samples: list[Sample], night: TimedRuns) -> float | None:
    """The time for all steps, at the rate at which the middle half of them was saved."""
    step_count = sum(status["step_count"] for status in night.statuses)
    points = [
        (sample.time_s, fraction)
        for sample in samples
        if STEADY_WORK_FRACTIONS[0]
        <= (fraction := count_saved_steps(select_runs(sample, night)) / step_count)
        <= STEADY_WORK_FRACTIONS[1]
    ]
    if not points or points[-1][1] <= points[0][1]:
        return None
    (first_time_s, first_fraction), *_, (last_time_s, last_fraction) = points
    return float((last_time_s - first_time_s) / (last_fraction - first_fraction))


def describe_progress(samples: list[Sample], night: TimedRuns) -> list[Document]:
    return [
        {
            "time_s": round(sample.time_s, 1),
            "accepted_counts": [run.get("accepted_count", 0) for run in select_runs(sample, night)],
            "gang_sizes": [run.get("gang_size", 0) for run in select_runs(sample, night)],
        }
        for sample in samples
    ]


def find_blamed_nodes(samples: list[Sample], initial_nodes: list[Document]) -> list[str]:
    """Returns the names of those `initial_nodes` that a sample shows as faulty or dead."""
    names = {
        node["name"]
        for sample in samples
        for node in sample.nodes
        if "model_faults" in node or not node["alive"]
    }
    return sorted(names & {node["name"] for node in initial_nodes})


def count_stalls(samples: list[Sample], night: TimedRuns) -> int:
    """Counts a run's consecutive samples with a stall_cause as one stall."""
    stalled_run_ids = [
        {run["run_id"] for run in select_runs(sample, night) if "stall_cause" in run}
        for sample in samples
    ]
    pairs = itertools.pairwise([set(), *stalled_run_ids])
    return sum(len(current - previous) for previous, current in pairs)
