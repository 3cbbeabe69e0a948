"""Runs the chosen cases, each on a cluster of its own, and prints one line for each."""

import argparse
import fnmatch
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from execution_benchmark.cases import CASES
from execution_benchmark.testbed import open_testbed


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/execution", epilog=", ".join(CASES))
    parser.add_argument("patterns", nargs="*", default=["*"], help="of case names; default: all")
    parser.add_argument("--jobs", type=int, default=8, help="concurrent cases; default: 8")
    parser.add_argument("--directory", type=Path, help="keep the clusters' files here")
    parser.add_argument(
        "--build-directory",
        type=Path,
        default=Path(__file__).resolve().parents[2] / "build",
        help="of a build with tests",
    )
    return parser.parse_args(arguments)


def run_case(name: str, build_directory: Path, directory: Path) -> None:
    case = CASES[name]
    paths = (build_directory / "bin/parareal", directory / name)
    with open_testbed(*paths, case.node_count, case.slot_count) as testbed:
        figures = case.measure(testbed)
    figures |= {"blamed": len(testbed.blamed_names), "stalls": len(testbed.stall_causes)}
    print(f"{name:26}", *(f"{key}={value:.4g}" for key, value in figures.items()), flush=True)


def run_benchmark(arguments: list[str]) -> int:
    options = parse_options(arguments)
    os.environ["PARAREAL_MODEL_DIRECTORY"] = str(
        options.build_directory.resolve() / "tiled_test_model"
    )
    os.environ["PARAREAL_NO_ISOLATION"] = "1"  # The cases inject faults through files.
    names = [name for pattern in options.patterns for name in fnmatch.filter(CASES, pattern)]
    with tempfile.TemporaryDirectory() as temporary, ProcessPoolExecutor(options.jobs) as executor:
        paths = (
            options.build_directory.resolve(),
            (options.directory or Path(temporary)).resolve(),
        )
        for future in [executor.submit(run_case, name, *paths) for name in names]:
            future.result()
    return 0
