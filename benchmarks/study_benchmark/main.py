"""Runs the study on a new local cluster for each client and repeat, and prints the timings."""

import argparse
import contextlib
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from browser import Browser  # type: ignore[import]
from night_benchmark.client import Client, CommandError

from study_benchmark.clients import CommandClient, Job, PythonClient
from study_benchmark.inputs import compute_depths_m, write_inputs

REPOSITORY = Path(__file__).resolve().parents[2]
GRID_SIZES = {"small": (40, 10), "full": (200, 50)}  # Columns along each side, and levels.
COLUMN_NAMES = ("command", "python", "page")
STEP_COUNT = 59 * 144  # January and February.


class Timings:
    def __init__(self) -> None:
        self.durations_s: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))

    @contextlib.contextmanager
    def measure_step(self, step_name: str, column_name: str) -> Iterator[None]:
        start_time_s = time.perf_counter()
        yield
        duration_s = time.perf_counter() - start_time_s
        self.durations_s[step_name][column_name].append(duration_s)
        print(f"{column_name}: {step_name}: {duration_s:.2f} s", file=sys.stderr)

    def print_table(self, title: str) -> None:
        print(f"{title:48}" + "".join(f"{name:>18}" for name in COLUMN_NAMES))
        for step_name, columns in self.durations_s.items():
            cells = [
                f"{statistics.median(times):.2f} ({max(times):.2f})" if times else "-"
                for times in map(columns.get, COLUMN_NAMES)
            ]
            print(f"  {step_name:46}" + "".join(f"{cell:>18}" for cell in cells))


@contextlib.contextmanager
def open_cluster(options: argparse.Namespace) -> Iterator[tuple[Client, str]]:
    """Yields a client, and the URL of the status page with its token."""
    launcher = Client(options.build_directory / "bin/parareal")
    with tempfile.TemporaryDirectory() as directory:
        (cluster,) = launcher.call(
            "cluster", "up", "--directory", directory, "--nodes", options.nodes
        )
        try:
            token = Path(directory, "token").read_text().strip()
            page_url = f"{cluster['nodes'][0]['api_url']}/#token={token}"
            yield Client(launcher.executable, Path(cluster["client_config"])), page_url
        finally:
            launcher.call("cluster", "down", "--directory", directory)


def run_study(
    options: argparse.Namespace,
    client_name: str,
    jobs: dict[str, Job],
    browser: Browser,
    timings: Timings,
) -> None:
    def measure_step(step_name: str) -> contextlib.AbstractContextManager[None]:
        return timings.measure_step(step_name, client_name)

    def measure_page(step_name: str, run_id: str, selector: str, expected_text: str) -> None:
        with timings.measure_step(step_name, "page"):
            browser.open_page(f"{page_url}&run={run_id}")
            browser.wait_for_text(selector, expected_text)
        browser.get("about:blank")

    with open_cluster(options) as (command, page_url), tempfile.TemporaryDirectory() as directory:
        client: CommandClient | PythonClient = (
            CommandClient(command, Path(directory))
            if client_name == "command"
            else PythonClient(command, Path(directory))
        )
        with measure_step("submit with three years of monthly files"):
            (run_id,) = client.submit_runs(jobs["forced"])
        with measure_step("solve two months, with monthly means"):
            client.wait_until_complete(run_id)
        with measure_step("fetch the means; page: draw the map"):
            client.fetch_netcdf(run_id)
        measure_page("fetch the means; page: draw the map", run_id, "#map-label", "end of slice")
        with measure_step("fetch the heat content of three levels"):
            client.fetch_top_levels(run_id, "ocean_heat_content")

        continuation = {"steps": 288, "slices": 2, "continue_from": run_id}
        with measure_step("submit a continuation"):
            (second_id,) = client.submit_runs(continuation)
        client.wait_until_complete(second_id)
        with measure_step("fetch the chain"):
            client.fetch_chain(second_id)

        with measure_step("submit ten members; page: list them"):
            member_ids = client.submit_runs(jobs["forced"] | jobs["ensemble"])
        row_selector = f"tr[data-key='{member_ids[9]}']"
        measure_page("submit ten members; page: list them", member_ids[9], row_selector, "-009")
        with measure_step("queue a continuation"):
            (queued_id,) = client.submit_runs(continuation | {"continue_from": member_ids[9]})
        with measure_step("show the queued run"):
            if (state := client.get_state(queued_id)) != "queued":
                raise CommandError(f"run {queued_id} has state={state}; expected queued")
        measure_page("show the queued run", queued_id, "#detail-message", "Queued until")
        for active_id in [queued_id, *member_ids]:
            command.call("cancel", active_id)

        with measure_step("submit and solve a Python model"):
            (run_id,) = client.submit_runs(jobs["python"])
            client.wait_until_complete(run_id)
        with measure_step("fetch its two variables; page: show the run"):
            client.fetch_netcdf(run_id)
        measure_page("fetch its two variables; page: show the run", run_id, "#detail-name", "river")


def make_jobs(directory: Path, size_name: str, seed: int) -> dict[str, Job]:
    size, level_count = GRID_SIZES[size_name]
    diffusivities = {"vertical_diffusivity_m2_s": [1e-5, 2e-5, 5e-5, 1e-4, 2e-4]}
    return {
        "forced": {
            "steps": STEP_COUNT,
            "slices": 8,
            "model": {
                "start_date": "2021-01-01",
                "region": {"max_depth_m": float(compute_depths_m(level_count)[-1])},
                "inputs": write_inputs(directory, size, level_count, seed),
            },
            "output": {"means": "month", "precision": "float32", "region": {"depth": [0, 700]}},
        },
        "ensemble": {
            "cost": {"step_cost_us": 540000, "mode": "sleep"},  # Keeps the members active.
            "ensemble": {
                "values": {"model": diffusivities},
                "perturbation": {"count": 2, "amplitude": 0.5},
            },
        },
        "python": {
            "name": "river",
            "steps": 480,
            "slices": 8,
            "tolerance": 1e-2,
            "tolerances": {"salinity": 1e-5},
            "model": {"name": "estuary", "cells": size * size * level_count // 2},
            "output": {"means": "4 hours", "sampling": "hour"},
        },
    }


def run_benchmark(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(prog="benchmarks/study", description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=GRID_SIZES, default=list(GRID_SIZES))
    parser.add_argument("--clients", nargs="+", choices=COLUMN_NAMES[:2], default=COLUMN_NAMES[:2])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="draws the ocean")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    options = parser.parse_args(arguments)
    os.environ["PARAREAL_MODEL_DIRECTORY"] = str(REPOSITORY / "models/estuary")
    os.environ["PARAREAL_PYTHON"] = sys.executable
    for size_name in options.sizes:
        timings = Timings()
        with tempfile.TemporaryDirectory() as directory, Browser() as browser:
            jobs = make_jobs(Path(directory), size_name, options.seed)
            for client_name in options.repeats * list(options.clients):
                run_study(options, client_name, jobs, browser, timings)
        timings.print_table(f"{size_name}: median (maximum) in seconds")
