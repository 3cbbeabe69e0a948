"""Small runs of uneven sizes and owners, and a few large ones."""

import argparse
import random

from night_benchmark.client import Document

OWNER_WEIGHTS = [16, 8, 4, 2, 1, 1]
LARGE_RUN_COUNT = 3
LARGE_WORK_SHARE = 0.2


def make_job(name: str, owner: str, slice_count: int, serial_s: float, seed: int) -> Document:
    """A sequential run, whose work is exactly `serial_s` on one slot."""
    step_count = 4 * slice_count
    return {
        "name": name,
        "owner": owner,
        "steps": step_count,
        "slices": slice_count,
        "tolerance": 0,
        "model": {"grid": [6, 4, 1], "seed": seed},
        "cost": {"mode": "sleep", "step_cost_us": 1e6 * serial_s / step_count},
    }


def make_large_job(index: int, serial_s: float) -> Document:
    """It can be split, and needs that to end with the small runs."""
    job = make_job(f"large-{index}", "analyst-0", 64, serial_s, index)
    step_count = 6400
    cost = job["cost"] | {"step_cost_us": 1e6 * serial_s / step_count}
    return job | {"steps": step_count, "cost": cost, "model": {"grid": [32, 32, 4], "seed": index}}


def get_serial_s(job: Document) -> float:
    return float(1e-6 * job["steps"] * job["cost"]["step_cost_us"])


def make_night(options: argparse.Namespace) -> list[Document]:
    """Times are log-normal and slice counts log-uniform. Large runs come at random positions."""
    generator = random.Random(options.seed)
    owners = [f"analyst-{index}" for index in range(len(OWNER_WEIGHTS))]
    weights = [generator.lognormvariate(0, 0.7) for _ in range(options.runs)]
    scale_s = options.mean_run_s * options.runs / sum(weights)
    jobs = [
        make_job(
            f"small-{index}",
            generator.choices(owners, OWNER_WEIGHTS)[0],
            round(8 * (options.max_slices / 8) ** generator.random()),
            scale_s * weight,
            index,
        )
        for index, weight in enumerate(weights)
    ]
    large_work_s = options.mean_run_s * options.runs * LARGE_WORK_SHARE / (1 - LARGE_WORK_SHARE)
    for index in range(LARGE_RUN_COUNT):
        job = make_large_job(index, large_work_s / LARGE_RUN_COUNT)
        jobs.insert(generator.randrange(len(jobs)), job)
    return jobs
