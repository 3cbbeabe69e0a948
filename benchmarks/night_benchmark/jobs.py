"""A job of a night, and its file."""

import argparse
import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Job:
    name: str
    step_count: int
    slice_count: int
    model: dict[str, object]
    tolerance: float = 1e-3
    keys: dict[str, object] = field(default_factory=dict)  # Further top-level keys.
    arrival_fraction: float = 0  # Of the time in which the cluster could do all serial work.

    def get_path(self, directory: Path) -> Path:
        return directory / f"{self.name}.toml"


def format_value(value: object) -> str:
    if not isinstance(value, dict):
        return json.dumps(value, ensure_ascii=False)
    return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"


def format_table(defaults: Mapping[str, object], overrides: list[str]) -> str:
    """Each of `overrides` is a line KEY=VALUE of TOML."""
    values = {key: format_value(value) for key, value in defaults.items()}
    for line in overrides:
        key, _, value = line.partition("=")
        values[key.strip()] = value
    return "".join(f"{key} = {value}\n" for key, value in values.items())


def write_job(options: argparse.Namespace, directory: Path, job: Job) -> Path:
    keys = {
        "name": job.name,
        "steps": job.step_count,
        "slices": job.slice_count,
        "tolerance": job.tolerance if options.tolerance is None else options.tolerance,
        "schedule": options.schedule,
        **job.keys,
    }
    if options.no_splitting:
        keys["splitting"] = False
    if options.max_gang_size:
        keys["max_gang_size"] = options.max_gang_size
    cost = {"step_cost_us": options.step_cost_us, "mode": options.cost_mode}
    path = job.get_path(directory)
    path.write_text(
        f"{format_table(keys, [])}\n[model]\n{format_table(job.model, options.model)}\n"
        f"[scheme]\n{format_table({}, options.scheme)}\n[cost]\n{format_table(cost, [])}"
    )
    return path
