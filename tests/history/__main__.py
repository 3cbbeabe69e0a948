"""Records the history of concurrent clients under faults, and checks it against the guarantees."""

import argparse
import collections
import contextlib
import functools
import json
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checker import compute_references, find_violations, summarize_history
from .client_config import read_client_config
from .inventory import merge_disk_scans, scan_disk
from .local_cluster import ClusterOptions
from .local_operator import Operator
from .local_run import record_local_history
from .operations import HistoryWriter, Operation, read_history
from .recorder import RecorderOptions, record_history
from .small_disk import enter_mount_namespace
from .workload import DEFAULT_LARGEST_GRID, Workload

_PRINTED_VIOLATIONS_PER_CHECK = 3


def parse_arguments() -> argparse.Namespace:
    checking = argparse.ArgumentParser(add_help=False)
    checking.add_argument("history", type=Path, help="the history file")
    checking.add_argument("--executable", type=Path, default=Path("build/bin/parareal"))
    recording = argparse.ArgumentParser(add_help=False, parents=[checking])
    recording.add_argument("--duration-s", type=float, default=60, help="of the load phase")
    recording.add_argument("--recovery-timeout-s", type=float, default=180)
    recording.add_argument("--analysts", type=int, default=10, help="concurrent runs")
    recording.add_argument("--readers", type=int, default=6, help="clients that only read")
    recording.add_argument("--slices", type=int, default=24, help="of the largest job")
    recording.add_argument("--solve-s", type=float, default=0.1, help="cost of one fine solve")
    recording.add_argument("--cost-mode", choices=("sleep", "spin"), default="sleep")
    recording.add_argument(
        "--largest-grid", type=int, nargs=3, default=DEFAULT_LARGEST_GRID, metavar=("X", "Y", "Z")
    )
    recording.add_argument("--retention", action="store_true", help="let some runs expire")
    recording.add_argument(
        "--edited-model", action="store_true", help="submit versions of a Python model too"
    )
    recording.add_argument("--method", help="replace the method of the jobs that choose one")
    recording.add_argument("--seed", type=int, default=1)

    parser = argparse.ArgumentParser(prog="python3 -m tests.history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser(
        "record", parents=[recording], help="record on any cluster; SIGTERM ends the load phase"
    )
    record.add_argument("--config", type=Path, required=True, help="the client configuration")
    local = commands.add_parser(
        "local", parents=[recording], help="record on a local cluster with faults, and check"
    )
    local.add_argument("--nodes", type=int, default=7, choices=range(5, 129), metavar="5..128")
    local.add_argument("--solve-slots", type=int, default=3, help="of each node")
    local.add_argument("--heartbeat-interval-ms", type=int, default=200)
    local.add_argument(
        "--corruptions", type=int, help="inject only this many corruptions of data directories"
    )
    local.add_argument(
        "--procedures", action="store_true", help="step clocks, drain, remove and recover instead"
    )
    local.add_argument(
        "--night",
        action="store_true",
        help="add compute nodes, a store and their faults; see the docs",
    )
    local.add_argument("--bucket", action="store_true", help="deliver a night to an S3 server")
    local.add_argument("--full-disks", action="store_true", help="also fill disks; needs root")
    local.add_argument("--clock-steps", action="store_true", help="also step the wall clocks")
    local.add_argument("--compute-nodes", type=int, default=6, help="of a night's fleet")
    local.add_argument("--max-started-runs", type=int, help="the other runs are queued")
    local.add_argument("--survivors", type=int, help="nodes to recover from; by default half")
    check = commands.add_parser("check", parents=[checking], help="check a recorded history")
    check.add_argument(
        "--inventory",
        type=Path,
        nargs="+",
        action="append",
        default=[],
        help="the outputs of `inventory` for all disks at one time; may be repeated",
    )
    inventory = commands.add_parser("inventory", help="print the intact blobs of one disk")
    inventory.add_argument("data_directory", type=Path)
    return parser.parse_args()


def make_recorder_options(arguments: argparse.Namespace) -> RecorderOptions:
    return RecorderOptions(
        arguments.executable.resolve(),
        Workload(
            arguments.slices,
            arguments.solve_s,
            arguments.cost_mode,
            tuple(arguments.largest_grid),
            arguments.retention,
            arguments.edited_model,
            arguments.command == "local" and arguments.night,
            arguments.method,
        ),
        arguments.analysts,
        arguments.readers,
        arguments.seed,
        arguments.recovery_timeout_s,
    )


def record_configured_cluster(arguments: argparse.Namespace) -> None:
    terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: terminated.set())
    with contextlib.closing(HistoryWriter(arguments.history)) as history:
        record_history(
            read_client_config(arguments.config),
            make_recorder_options(arguments),
            history,
            lambda _: terminated.wait(arguments.duration_s),
        )


def run_local_load_phase(arguments: argparse.Namespace, operator: Operator) -> None:
    injectors = [operator.inject_full_disks] * arguments.full_disks
    injectors += [operator.inject_clock_steps] * arguments.clock_steps
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(inject, arguments.duration_s) for inject in injectors]
        inject_main_faults(arguments, operator)
    for future in futures:
        future.result()


def inject_main_faults(arguments: argparse.Namespace, operator: Operator) -> None:
    if arguments.procedures:
        survivor_count = arguments.survivors or (arguments.nodes - 1) // 2
        operator.run_procedures(arguments.duration_s, survivor_count)
    elif arguments.corruptions:
        operator.create_fault_injector().inject_corruptions(arguments.corruptions)
    elif arguments.night:
        operator.inject_night_faults(arguments.duration_s)
    else:
        operator.create_fault_injector().inject_faults(arguments.duration_s)


def check_history(executable: Path, operations: list[Operation]) -> int:
    """Prints the coverage and the first violations of each check, and returns the exit code."""
    violations = find_violations(operations, compute_references(executable, operations))
    counts: collections.Counter[str] = collections.Counter()
    for violation in violations:
        counts[violation.check_name] += 1
        if counts[violation.check_name] <= _PRINTED_VIOLATIONS_PER_CHECK:
            print(f"{violation.promise}: {violation.evidence}", file=sys.stderr)
    print(json.dumps(summarize_history(operations) | {"violations": counts}))
    return 1 if violations else 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "inventory":
        print(json.dumps(scan_disk(arguments.data_directory)))
        return 0
    if arguments.command == "record":
        record_configured_cluster(arguments)
        return 0
    inventories = []
    if arguments.command == "local":
        if arguments.full_disks:
            enter_mount_namespace()
        record_local_history(
            make_recorder_options(arguments),
            arguments.history,
            ClusterOptions(
                arguments.nodes,
                arguments.solve_slots,
                arguments.heartbeat_interval_ms,
                arguments.compute_nodes,
                arguments.max_started_runs,
                arguments.bucket,
                arguments.full_disks,
            ),
            functools.partial(run_local_load_phase, arguments),
        )
    else:
        inventories = [
            merge_disk_scans([json.loads(path.read_text()) for path in paths])
            for paths in arguments.inventory
        ]
    return check_history(arguments.executable, read_history(arguments.history) + inventories)


if __name__ == "__main__":
    sys.exit(main())
