"""The command line. Its defaults are the standard night."""

import argparse
import json
import os
from pathlib import Path

from night_benchmark.client import Document
from night_benchmark.workload import CASES, NIGHTS

STANDARD_RUN_COUNT = 40
NODES_PER_RUN = 12.8
REPOSITORY = Path(__file__).resolve().parents[2]
FULL_STEP_COUNT = 200_000
NOTICE_INTERVAL_COUNT = 30
REFERENCE_NIGHT = {
    "night": "mixed",
    "grid": "200x200x50",
    "steps": 50_000,
    "slices": 128,
    "step_cost_us": 540_000,
    "cost_mode": "spin",
}


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected an integer of at least 1")
    return int(text)


def parse_positive_number(text: str) -> float:
    if not float(text) > 0:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected a positive number")
    return float(text)


def parse_fraction(text: str) -> float:
    if not 0 <= float(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected 0 <= fraction < 1")
    return float(text)


def parse_share(text: str) -> float:
    if not 0 <= float(text) <= 1:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected 0 <= fraction <= 1")
    return float(text)


def parse_counts(text: str) -> list[int]:
    return [parse_count(count) for count in text.split(",")]


def parse_grid(text: str) -> list[int]:
    sizes = [parse_count(size) for size in text.lower().replace(",", "x").split("x")]
    if len(sizes) != 3:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected NXxNYxNZ")
    return sizes


def parse_shard(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError(f"{text} is invalid; expected I/N with 0 <= I < N")
    return index, count


def read_report(path: str) -> Document:
    try:
        report = json.loads(Path(path).read_bytes())
    except (OSError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"cannot read {path}: {error}") from error
    if not (isinstance(report, dict) and {"settings", "runs"} <= report.keys()):
        raise argparse.ArgumentTypeError(f"{path} is invalid; expected a night's --json output")
    return report


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("workload").add_argument
    add("--night", choices=NIGHTS, default="standard", help="default: %(default)s")
    add(
        "--reference",
        action="store_true",
        help="default to the mixed night at its real size and cost, with a quarter of its steps",
    )
    add("--runs", type=parse_count, help="default: 40, or one per 12.8 nodes")
    add("--case", choices=CASES, help="only this case, instead of the standard mix")
    add("--grid", type=parse_grid, default="32x32x8", help="default: %(default)s")
    add("--steps", type=parse_count, default=FULL_STEP_COUNT, help="default: %(default)s")
    add("--slices", type=parse_count, default=512, help="default: %(default)s")
    add("--tolerance", type=float, help="of every run; default: the night's own")
    add(
        "--sequential",
        action="store_const",
        const=0.0,
        dest="tolerance",
        help="solve every run's slices in sequence, by a tolerance of 0",
    )
    add("--no-zero-tolerance", action="store_true", help="give that run an ordinary tolerance")
    add("--no-splitting", action="store_true", help="set splitting = false in every job")
    add("--max-gang-size", type=parse_count, help="set this key in every job")
    add("--no-tile-interface", action="store_true", help="the plug-in declares no tiling")
    add(
        "--data-directory",
        type=Path,
        default="/usr/share/ferret-vis/data",
        help="holds the real input; default: %(default)s",
    )
    add(
        "--forcing",
        choices=["steady", "daily"],
        help="generated files: daily currents with hourly surface forcing, or their first records",
    )
    add("--schedule", choices=["throughput", "latency"], default="throughput")
    add("--step-cost-us", type=parse_positive_number, default=5000, help="default: %(default)s")
    add("--cost-mode", choices=["sleep", "spin"], default="sleep")
    add("--first-seed", "--seed", type=int, default=1, help="draws the night; default: 1")
    add("--owners", type=parse_count, help="owner K has a share of runs of 1/K")
    for table in ("model", "scheme"):
        add(f"--{table}", action="append", default=[], metavar="KEY=VALUE", help="a line of TOML")


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("cluster").add_argument
    add("--nodes", type=parse_count, help="local node processes; default: 12.8 per run")
    add("--config", type=Path, help="use this cluster instead of a local one")
    add("--directory", type=Path, help="keep the jobs and the local cluster's files here")
    add("--heartbeat-interval-ms", type=parse_count, help="of the local nodes")
    add(
        "--speed-spread",
        type=parse_positive_number,
        help="the fastest local node's speed over the slowest one's, at equal total capacity",
    )
    add(
        "--speed-sum",
        type=parse_positive_number,
        help="the sum of 1 / cost_scale over all slots, for the floor; default: their number",
    )
    add(
        "--build-directory",
        type=Path,
        default=os.environ.get("PARAREAL_BUILD_DIRECTORY", REPOSITORY / "build"),
        help="holds bin/parareal",
    )


def add_fleet_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("compute nodes").add_argument
    add("--storage-nodes", type=parse_count, help="the other local nodes are compute nodes")
    add("--storage-slots", type=int, help="of each storage node; default: the first of --slots")
    add("--slots", type=parse_counts, default="1", help="the nodes take these counts in turn")
    add(
        "--join-fraction",
        type=parse_positive_number,
        default=0,
        help="they join after the submission, within this fraction of the floor",
    )
    add("--input-cache-mib", type=int, default=1024, help="default: %(default)s")
    add("--replace-fraction", type=parse_positive_number, default=0, help="within the floor")
    add("--notice-fraction", type=parse_share, default=0.5, help="of those; they get SIGTERM first")
    add("--notice-s", type=parse_positive_number, help="default: 30 heartbeat intervals")
    add("--replacement-delay-s", type=parse_positive_number, default=0)
    add("--return-delay-s", type=parse_positive_number, help="until killed nodes are replaced")
    add("--shrink", action="store_true", help="destroy all compute nodes before the checks")
    add(
        "--nights",
        type=parse_count,
        help="so many nights in a row, each on new compute nodes; each third lacks a storage node",
    )


def add_disturbance_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("disturbances").add_argument
    add("--kill-fraction", type=parse_share, default=0, help="of the local nodes, rounded up")
    add("--pause-fraction", type=parse_fraction, default=0, help="they stay paused to the end")
    add("--external-faults", action="store_true", help="another program injects faults")
    add(
        "--urgent",
        nargs="?",
        const="throughput",
        choices=["throughput", "latency"],
        help="submit an urgent AN run with this schedule, and later time it on the idle cluster",
    )
    add(
        "--disturb-at",
        type=parse_fraction,
        default=0.3,
        help="when this fraction of all slices is saved; default: %(default)s",
    )


def add_output_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("checking and output").add_argument
    add("--label", default="night", help="the prefix of the runs' names; default: %(default)s")
    add("--no-check", action="store_true", help="leave that to --check-only or --check-report")
    add(
        "--check-report",
        type=read_report,
        metavar="JSON",
        help="repeat that night's jobs without artificial cost, check them and compare the digests",
    )
    add(
        "--check-only",
        nargs="?",
        const="0/1",
        type=parse_shard,
        metavar="I/N",
        help="submit nothing, and check every Nth run with the label, from the Ith on",
    )
    add(
        "--deliver",
        action="store_true",
        help="deliver to a local S3 server while no client is connected, and compare with `fetch`",
    )
    add("--no-plan", action="store_true", help="do not ask `plan` for its prediction first")
    add(
        "--serial-duration-s",
        type=parse_positive_number,
        help="of each run of the native night; default: time each serial solve on this host",
    )
    add("--trace", type=Path, help="write the task trace here, and report the critical path")
    add("--json", action="store_true", help="print the report as JSON")


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="benchmarks/night",
        description="Runs a batch of jobs on a cluster and checks each against the serial solve.",
    )
    add_workload_options(parser)
    add_cluster_options(parser)
    add_fleet_options(parser)
    add_disturbance_options(parser)
    add_output_options(parser)
    options = parser.parse_args(arguments)
    if options.reference:
        parser.set_defaults(**REFERENCE_NIGHT)
    if options.check_report:
        parser.set_defaults(**options.check_report["settings"] | {"speed_spread": 1})
    options = parser.parse_args(arguments)

    if options.reference and not (options.config or options.nodes):
        parser.error("--reference needs a core per node; expected --config or --nodes")
    if options.check_only and not options.config:
        parser.error("--check-only requires --config")
    if options.config and (
        options.kill_fraction or options.pause_fraction or options.speed_spread not in (None, 1)
    ):
        parser.error("--kill-fraction, --pause-fraction and --speed-spread exclude --config")
    if (options.case or options.forcing) and options.night != "standard":
        parser.error("--case and --forcing require --night standard")
    if options.deliver:
        for key in (
            "config",
            "nights",
            "check_report",
            "urgent",
            "kill_fraction",
            "pause_fraction",
        ):
            if getattr(options, key):
                parser.error(f"--deliver excludes --{key.replace('_', '-')}")
        if options.night == "uneven":
            parser.error("--deliver excludes --night uneven, whose late arrivals need a client")
    apply_night_defaults(options)
    check_fleet_options(parser, options)
    return options


def check_fleet_options(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if options.storage_nodes:
        if options.config or options.storage_nodes >= options.nodes:
            parser.error("--storage-nodes excludes --config, and must be less than --nodes")
        return
    for key in ("join_fraction", "replace_fraction", "return_delay_s", "shrink", "nights"):
        if getattr(options, key):
            parser.error(f"--{key.replace('_', '-')} requires --storage-nodes")
    if len(options.slots) > 1 or options.kill_fraction == 1:
        parser.error("several --slots and --kill-fraction 1 require --storage-nodes")


def apply_night_defaults(options: argparse.Namespace) -> None:
    options.executable = options.build_directory / "bin" / "parareal"
    options.heartbeat_interval_s = (options.heartbeat_interval_ms or 1000) / 1000
    options.notice_s = options.notice_s or NOTICE_INTERVAL_COUNT * options.heartbeat_interval_s
    if options.storage_slots is None:
        options.storage_slots = options.slots[0]
    options.changes_capacity = bool(options.nights) or any(
        getattr(options, f"{event}_fraction") for event in ("kill", "pause", "join", "replace")
    )
    is_uneven = options.night == "uneven"
    options.owners = options.owners or (5 if is_uneven else 1)
    options.speed_spread = options.speed_spread or (2 if is_uneven and not options.config else 1)
    if options.night == "native" or options.check_report:
        options.step_cost_us = 0
        if not options.config:
            options.nodes = options.nodes or len(os.sched_getaffinity(0))
    if options.reference and options.config and not options.nodes:
        return  # The cluster's size gives the run count.
    if options.runs is None:
        options.runs = compute_run_count(options.nodes) if options.nodes else STANDARD_RUN_COUNT
    if options.nodes is None:
        options.nodes = round(options.runs * NODES_PER_RUN)


def compute_run_count(node_count: int) -> int:
    return max(1, round(node_count / NODES_PER_RUN))
