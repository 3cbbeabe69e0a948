"""The jobs of each night."""

import argparse
import random
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from night_benchmark.delivery import STORE_NAME
from night_benchmark.forcing import make_forcing_keys
from night_benchmark.jobs import Job
from night_benchmark.random_jobs import draw_jobs

NIGHTS = ("standard", "mixed", "uneven", "native", "plug-in")
RUNS_PER_ZERO_TOLERANCE = 40
UNEVEN_SIZE_SPREAD = 10
RUNS_PER_LATE_ARRIVAL = 4
MAX_ARRIVAL_FRACTION = 0.6
MAX_SLICE_COUNT = 4096


@dataclass(frozen=True)
class Case:
    """D is diffusive, A advective, N has nonlinear convection and W has weather."""

    standard_run_count: int
    horizontal_diffusivity_m2_s: float
    peak_current_m_s: float
    weather: bool


CASES = {
    "DN": Case(12, 1000, 0.1, weather=False),
    "AN": Case(14, 50, 0.5, weather=False),
    "DNW": Case(6, 1000, 0.1, weather=True),
    "ANW": Case(8, 50, 0.5, weather=True),
}


def apportion(weights: Mapping[str, float], count: int) -> list[str]:
    """Returns `count` keys such that every prefix follows `weights` (Sainte-Laguë method)."""
    keys: list[str] = []
    for _ in range(count):
        keys.append(max(weights, key=lambda key: weights[key] / (2 * keys.count(key) + 1)))
    return keys


def choose_cases(run_count: int) -> list[str]:
    return apportion({name: case.standard_run_count for name, case in CASES.items()}, run_count)


def make_standard_job(options: argparse.Namespace, name: str, case_name: str, index: int) -> Job:
    case = CASES[case_name]
    model: dict[str, object] = {
        "horizontal_diffusivity_m2_s": case.horizontal_diffusivity_m2_s,
        "weather": case.weather,
    }
    seed = options.first_seed + index
    if options.forcing:
        restoring_time_days = random.Random(seed).uniform(8, 16)
        model |= {"restoring_time_days": restoring_time_days} | make_forcing_keys(options)
    else:
        model |= {"grid": options.grid, "peak_current_m_s": case.peak_current_m_s, "seed": seed}
    return Job(f"{options.label}-{name}-{case_name}", options.steps, options.slices, model)


def make_standard_jobs(options: argparse.Namespace) -> list[Job]:
    case_names = [options.case] * options.runs if options.case else choose_cases(options.runs)
    return [
        make_standard_job(options, f"{index:03}", case_name, index)
        for index, case_name in enumerate(case_names)
    ]


def spread_sizes_and_arrivals(jobs: list[Job], generator: random.Random) -> None:
    """Keeps the total of the steps, and the steps per slice."""
    sizes = [UNEVEN_SIZE_SPREAD ** (index / max(len(jobs) - 1, 1)) for index in range(len(jobs))]
    generator.shuffle(sizes)
    for job, size in zip(jobs, sizes, strict=True):
        scale = size * len(sizes) / sum(sizes)
        job.step_count = max(1, round(job.step_count * scale))
        job.slice_count = min(max(1, round(job.slice_count * scale)), MAX_SLICE_COUNT)
    for job in generator.sample(jobs, len(jobs) // RUNS_PER_LATE_ARRIVAL):
        job.arrival_fraction = generator.uniform(0, MAX_ARRIVAL_FRACTION)


def make_night_jobs(options: argparse.Namespace, directory: Path) -> list[Job]:
    generator = random.Random(options.first_seed)
    is_standard = options.night == "standard"
    jobs = make_standard_jobs(options) if is_standard else draw_jobs(options, directory)
    owner_weights = {f"analyst-{rank}": 1 / rank for rank in range(1, options.owners + 1)}
    owners = apportion(owner_weights, options.runs)
    generator.shuffle(owners)
    for job, owner in zip(jobs, owners, strict=True):
        job.keys["owner"] = owner
        if options.deliver:
            job.keys["deliver_to"] = STORE_NAME
    if options.night == "uneven":
        spread_sizes_and_arrivals(jobs, generator)
    if options.night in ("mixed", "uneven", "native") and not options.no_zero_tolerance:
        for index in range(0, len(jobs), RUNS_PER_ZERO_TOLERANCE):
            generator.choice(jobs[index : index + RUNS_PER_ZERO_TOLERANCE]).tolerance = 0
    return jobs


def make_urgent_job(options: argparse.Namespace) -> Job:
    job = make_standard_job(options, "urgent", "AN", options.runs)
    job.keys = {"owner": "forecaster", "priority": "urgent", "schedule": options.urgent}
    return job
