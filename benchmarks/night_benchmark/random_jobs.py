"""Jobs with random physics, time steps and tolerances."""

import argparse
import math
import random
import re
from dataclasses import dataclass, replace
from pathlib import Path

from night_benchmark.client import Client, CommandError, map_in_parallel
from night_benchmark.jobs import Job, write_job

TOLERANCES = (1e-1, 1e-2, 1e-3, 1e-4, 1e-5)
DEPTH_RANGES_M = ((50, 200), (200, 1500), (1500, 5000))
RUNS_PER_REAL_INPUT = 11
FIRST_REAL_INPUT_INDEX = 2
INPUT_VARIABLES = {
    "initial_temperature": ("levitus_climatology.cdf", "TEMP"),
    "bathymetry": ("etopo20.cdf", "ROSE"),
    "surface_temperature": ("coads_climatology.cdf", "SST"),
}


@dataclass(frozen=True)
class Region:
    center_longitude: float
    center_latitude: float
    size_degrees: float
    depth_m: float


REGIONS = {
    "north-atlantic": Region(-41, 37, 54, 3000),
    "north-pacific": Region(160, 46, 32, 3000),
    "gulf-stream": Region(-72, 37, 8, 3000),
    "north-sea": Region(3, 56, 8, 170),
    "labrador-sea": Region(-54, 59, 8, 3000),
    "arabian-sea": Region(64, 16, 8, 3000),
}


@dataclass(frozen=True)
class Physics:
    name: str
    model: dict[str, object]  # Without dt_s.
    time_step_fraction: float  # Of the model's stability limit.


def draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return float(f"{math.exp(generator.uniform(math.log(minimum), math.log(maximum))):.3g}")


def describe_real_input(options: argparse.Namespace, region: Region) -> dict[str, object]:
    """Returns the [model] keys that resample `region` to the night's grid."""
    nx, ny, nz = options.grid
    resolution = region.size_degrees / max(nx, ny)
    # The top level's thickness is a fifth of the mean, and the levels thicken with depth.
    fractions = [(index + 0.5) / nz for index in range(nz)]
    inputs: dict[str, dict[str, object]] = {
        key: {"path": str(options.data_directory.resolve() / file_name), "variable": variable}
        for key, (file_name, variable) in INPUT_VARIABLES.items()
    }
    inputs["initial_temperature"]["allow_missing"] = True  # Its coast differs from the relief's.
    return {
        "region": {
            "longitude": [region.center_longitude + side * nx * resolution for side in (-0.5, 0.5)],
            "latitude": [region.center_latitude + side * ny * resolution for side in (-0.5, 0.5)],
            "resolution_degrees": resolution,
            "levels_m": [round(region.depth_m * (0.2 + 0.8 * z) * z, 3) for z in fractions],
        },
        "inputs": inputs,
    }


def draw_ocean(options: argparse.Namespace, generator: random.Random, index: int) -> Physics:
    model: dict[str, object] = {
        "peak_current_m_s": draw_log_uniform(generator, 0.1, 2),
        "horizontal_diffusivity_m2_s": draw_log_uniform(generator, 10, 2000),
        "vertical_diffusivity_m2_s": draw_log_uniform(generator, 1e-5, 2e-3),
        "restoring_time_days": draw_log_uniform(generator, 10, 90),
        "convection": generator.random() < 0.7,
        "weather": generator.random() < 0.5,
        "seed": generator.randint(1, 9999),
    }
    if index % RUNS_PER_REAL_INPUT == FIRST_REAL_INPUT_INDEX:
        name = generator.choice(list(REGIONS))
        model |= describe_real_input(options, REGIONS[name])
    else:
        name = "basin"
        model["grid"] = options.grid
        model["dx_m"] = draw_log_uniform(generator, 2000, 25000)
        model["depth_m"] = draw_log_uniform(generator, *DEPTH_RANGES_M[index % len(DEPTH_RANGES_M)])
    return Physics(name, model, generator.uniform(0.25, 0.95))


def draw_plume(options: argparse.Namespace, generator: random.Random) -> Physics:
    model = {
        "name": "plume",
        "grid": options.grid,
        "tiles": not options.no_tile_interface,
        "dx_m": draw_log_uniform(generator, 100, 2000),
        "peak_current_m_s": draw_log_uniform(generator, 0.05, 1),
        "diffusivity_m2_s": draw_log_uniform(generator, 1, 100),
        "mixing_days": draw_log_uniform(generator, 0.2, 10),
        "decay_days": draw_log_uniform(generator, 5, 500),
        "outfall_x": round(generator.random(), 3),
        "outfall_y": round(generator.random(), 3),
        "outfall_period_days": draw_log_uniform(generator, 1, 30),
    }
    return Physics("plume", model, draw_log_uniform(generator, 0.03, 0.5))


def find_max_time_step_s(options: argparse.Namespace, directory: Path, job: Job) -> float:
    """Reads the stability limit from the model's refusal of a longer step."""
    path = write_job(options, directory, replace(job, model=job.model | {"dt_s": 1e9}))
    try:
        Client(options.executable).call("serial", path, "--step", 0, "--raw", directory / "probe")
    except CommandError as error:
        if match := re.search(r"expected dt_s <= ([0-9.]+(e[+-][0-9]+)?)", str(error)):
            return float(match.group(1))
        raise
    raise CommandError(f"--night={options.night} draws dt_s; expected no --model dt_s=VALUE")


def draw_jobs(options: argparse.Namespace, directory: Path) -> list[Job]:
    """Job I depends only on the seed and on I, so a smaller night is a prefix of a larger one."""

    def draw_job(index: int) -> Job:
        generator = random.Random(f"{options.first_seed}/{index}")
        if options.night == "plug-in":
            physics = draw_plume(options, generator)
        else:
            physics = draw_ocean(options, generator, index)
        name = f"{options.label}-{index:03}-{physics.name}"
        tolerance = TOLERANCES[index % len(TOLERANCES)]
        job = Job(name, options.steps, options.slices, physics.model, tolerance)
        time_step_s = physics.time_step_fraction * find_max_time_step_s(options, directory, job)
        job.model["dt_s"] = float(f"{time_step_s:.3g}")
        return job

    return map_in_parallel(draw_job, range(options.runs))
