"""Jobs: the standard night's cases on several grids, with every method, and external models."""

import dataclasses
import itertools
import json
import random
from collections.abc import Iterator
from pathlib import Path

from .forcing import use_data_set
from .operations import JsonObject
from .store import STORE_NAME

_DIFFUSIVE = {"horizontal_diffusivity_m2_s": 1000, "peak_current_m_s": 0.1}
_ADVECTIVE = {"horizontal_diffusivity_m2_s": 50, "peak_current_m_s": 0.5}
_NIGHT_CASES = {
    "DN": _DIFFUSIVE,
    "AN": _ADVECTIVE,
    "DNW": _DIFFUSIVE | {"weather": True},
    "ANW": _ADVECTIVE | {"weather": True},
}
_NIGHT_CASE_WEIGHTS = (12, 14, 6, 8)
_EXTERNAL_MODELS = ("aquifer", "cooling")
_STEPS_PER_SLICE = 390
_SMALL_GRID = [16, 16, 6]
# States above 256 KiB are compressed in transit, and those of 1 MiB or more are written to prepared
# files (docs/internals/formats.md). An odd cell count leaves the last chunk uncompressed.
_LARGE_GRID = [48, 48, 16]
_ODD_MEGABYTE_GRID = [97, 95, 15]
# Prime sides give unequal tiles.
_PLUME_GRID = [23, 17, 3]
DEFAULT_LARGEST_GRID = (96, 96, 16)
# Runs at zero tolerance or on a large grid take longer per slice, so they get fewer slices.
_SHORT_RUN_SLICE_FRACTION = 0.2
# The counts of variants, schemes, segment settings and the clients' interruptions are coprime, so
# every combination occurs.
_VARIANTS = (
    "night",
    "latency",
    "night",
    "exact",
    "night",
    "external",
    "split_plugin",
    "large",
    "largest",
    "large_latency",
    "night",
)
# These jobs are so short that their default method is the sequential one.
_SCHEMES: tuple[JsonObject, ...] = (
    {},
    {"scheme": {"method": "multilevel"}},
    {"scheme": {"method": "single-sweep", "max_work_ratio": 3, "window": 8}},
    {"max_gang_size": 2},
    {"scheme": {"method": "single-sweep", "max_work_ratio": 3}},
)
# `segment_slices` and `splitting` of a job with a [scheme] table. None keeps the defaults.
_SEGMENT_SETTINGS = (None, None, (3, True), (2, False), (4, False), None, (2, True))
# The periods end inside slices.
_OUTPUT = {"means": 1000, "sampling": 70, "snapshots": 900}
SECONDS_PER_DAY = 86400
# One elapses during a history. The other is far shorter than a clock step.
_RETENTIONS_S = (4, 3600)
_EDITED_MODEL_PERIOD = 4
_EDITED_MODEL_SOURCE = """
import pathlib

import numpy


class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("mass", {"cell": 8})

    def get_initial_state(self):
        return {"mass": numpy.arange(8.0)}

    def advance_fine(self, state, first_step_index, step_count):
        inflow = float((pathlib.Path(__file__).parent / "edited.d/inflow").read_text())
        for _ in range(step_count):
            state["mass"] = state["mass"] * 0.9999%03d + inflow
        return state
"""


@dataclasses.dataclass(frozen=True)
class Workload:
    slice_count: int
    solve_duration_s: float
    cost_mode: str
    largest_grid: tuple[int, ...] = DEFAULT_LARGEST_GRID
    has_retention: bool = False
    has_edited_model: bool = False
    has_night_keys: bool = False  # Data sets, delivery, thinning and run control.
    method: str | None = None  # Of every job that has a [scheme] table.

    def generate_jobs(self, name_prefix: str, seed: int, first_index: int) -> Iterator[JsonObject]:
        """Yields jobs with distinct names, cycling through the variants from `first_index`."""
        generator = random.Random(seed)
        for index in itertools.count(first_index):
            variant = _VARIANTS[index % len(_VARIANTS)]
            job = self._make_job(f"{name_prefix}-{index}", variant, generator)
            if index % 2 == 0:
                job["output"] = _OUTPUT
            job |= _SCHEMES[index % len(_SCHEMES)]
            if "scheme" in job and self.method:
                job["scheme"] = {"method": self.method}
            if "scheme" in job and (settings := _SEGMENT_SETTINGS[index % len(_SEGMENT_SETTINGS)]):
                segment_slice_count, job["splitting"] = settings
                job["scheme"] = job["scheme"] | {"segment_slices": segment_slice_count}
            if self.has_retention and generator.random() < 0.6:
                job["retention_days"] = generator.choice(_RETENTIONS_S) / SECONDS_PER_DAY
            if self.has_edited_model and index % _EDITED_MODEL_PERIOD == 0:
                job = _use_edited_model(job, generator)
            if self.has_night_keys:
                job = _add_night_keys(job, index, generator)
            yield job

    def _make_job(self, name: str, variant: str, generator: random.Random) -> JsonObject:
        large_grids = {
            "large": _LARGE_GRID,
            "largest": list(self.largest_grid),
            "large_latency": _ODD_MEGABYTE_GRID,
        }
        is_short = variant == "exact" or variant in large_grids
        fraction = _SHORT_RUN_SLICE_FRACTION if is_short else generator.uniform(0.5, 1)
        slice_count = max(3, round(self.slice_count * fraction))
        if variant == "external":
            label = generator.choice(_EXTERNAL_MODELS)
            model: JsonObject = {"name": label}
        elif variant == "split_plugin":
            label = "plume"
            model = {"name": label, "grid": _PLUME_GRID, "outfall_x": round(generator.random(), 3)}
        else:
            [label] = generator.choices(list(_NIGHT_CASES), _NIGHT_CASE_WEIGHTS)
            grid = large_grids.get(variant, _SMALL_GRID)
            model = {"name": "ocean-heat", "grid": grid, **_NIGHT_CASES[label]}
            model["seed"] = generator.randrange(1, 2**31)
        return {
            "name": f"{name}-{variant}-{label}",
            "steps": slice_count * _STEPS_PER_SLICE + generator.randrange(slice_count),
            "slices": slice_count,
            "tolerance": 0.0 if variant == "exact" else generator.choice((1e-3, 1e-3, 1e-3, 1e-5)),
            "schedule": "latency" if variant.endswith("latency") else "throughput",
            "priority": generator.choice(("low", "normal", "normal", "normal", "urgent")),
            "owner": generator.choice(("analyst-0", "analyst-0", "analyst-0", "analyst-1")),
            "model": model,
            "cost": {
                "step_cost_us": round(self.solve_duration_s * 1e6 / _STEPS_PER_SLICE),
                "mode": self.cost_mode,
            },
        }


def _add_night_keys(job: JsonObject, index: int, generator: random.Random) -> JsonObject:
    if index % 4 == 3:
        job = use_data_set(job, generator)
    if job["model"]["name"] == "ocean-heat" and index % 3 != 2:
        job["deliver_to"] = STORE_NAME
    if index % 13 != 4:
        job["keep_every_slices"] = generator.choice((2, 3, 5, 16))
    return job


def _use_edited_model(job: JsonObject, generator: random.Random) -> JsonObject:
    """Returns `job` with an edited model, whose version string and file sizes never change."""
    return {key: value for key, value in job.items() if key != "scheme"} | {
        "model": {"name": "edited", "source": "edited.model.py"},
        "model_files": {
            "edited.model.py": _EDITED_MODEL_SOURCE % generator.randrange(3),
            "edited.d/inflow": f"{generator.random():.12f}",
        },
    }


def make_conflicting_job(job: JsonObject) -> JsonObject:
    """Returns a job with a different result, to be submitted under the request ID of `job`."""
    if files := job.get("model_files"):
        return job | {
            "model_files": files | {"edited.d/inflow": "1" + files["edited.d/inflow"][1:]}
        }
    return job | {"name": job["name"] + "-conflicting", "steps": job["steps"] + 1}


def write_job_file(job: JsonObject, directory: Path) -> Path:
    """Writes `job` as TOML, and the texts of its `model_files` beside it.

    Its scalars and arrays have the same syntax in JSON and TOML.
    """
    lines = []
    for key, value in job.items():
        if key == "model_files":
            for name, text in value.items():
                (directory / name).parent.mkdir(exist_ok=True)
                (directory / name).write_text(text)
        elif key != "forcing_seed":
            lines += _format_assignments(key, value)
    path = directory / "job.toml"
    path.write_text("\n".join(lines) + "\n")
    return path


def _format_assignments(key: str, value: object) -> Iterator[str]:
    if isinstance(value, dict):
        for name, item in value.items():
            yield from _format_assignments(f"{key}.{name}", item)
    else:
        yield f"{key} = {_format_value(value)}"


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{key} = {_format_value(item)}" for key, item in value.items()) + "}"
        )
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return json.dumps(value)
