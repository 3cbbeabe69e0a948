"""Checks of drains, removals and recoveries."""

import math
from collections.abc import Iterator

from .cluster_checks import REQUIRED_COPY_COUNT, Timelines, count_copies
from .operations import MODES_BY_KIND, Operation
from .timeline import is_successful


def check_departures(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A drain or removal succeeds, and leaves two intact copies of its node's slices elsewhere."""
    for departure in (operation for operation in operations if operation.kind == "departure"):
        name, own_scan = departure.request["node"], departure.request["own_scan"]
        if departure.request["response"].get("exit_code") != 0:
            yield f"node {name} could not leave: {departure.request['response']}"
            continue
        copy_counts = count_copies(departure.request)
        for run in runs.values():
            if run.get_earliest_deletion_time() < departure.end_s:
                continue
            for index, certificate in run.get_reported_slices(own_scan["time_s"]).items():
                digest = certificate["sha256"]
                was_held = name in certificate["holders"] and digest in own_scan["digests"]
                was_held &= not run.may_have_released(index, departure.end_s)
                if was_held and copy_counts[digest] < REQUIRED_COPY_COUNT:
                    yield (
                        f"run_id={run.run_id}: slice_index={index} has copy_count="
                        f"{copy_counts[digest]} after node {name} left at {departure.end_s:.3f}"
                    )


def check_mode_order(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """An acknowledged mode is the node's latest until the next request for that node starts."""
    changes = [operation for operation in operations if operation.kind in MODES_BY_KIND]
    rosters = [each for each in operations if each.kind == "cluster" and each.is_ok]
    for change in filter(is_successful, changes):
        name = change.request["node"]
        start_times_s = (each.start_s for each in changes if each.request["node"] == name)
        next_s = min((each for each in start_times_s if each > change.start_s), default=math.inf)
        # A single roster may be outdated, so the operator reads those of all nodes.
        modes = [
            (member["mode_version"], member["mode"])
            for roster in rosters
            if change.end_s < roster.start_s and roster.end_s < next_s
            for member in roster.response["nodes"]
            if member["name"] == name
        ]
        if len(modes) > 1 and max(modes)[1] != MODES_BY_KIND[change.kind]:
            yield f"node {name} has mode={max(modes)[1]} after {change.describe()}"


def check_minority_changes(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """Between the loss of a majority and the recovery, no mode change is acknowledged."""
    has_majority = True
    for operation in sorted(operations, key=lambda operation: operation.start_s):
        if operation.kind == "recover" or operation.request.get("action") == "lose_majority":
            has_majority = operation.kind == "recover"
        elif not has_majority and operation.kind in MODES_BY_KIND and is_successful(operation):
            yield f"{operation.describe()} succeeded without a majority"


def check_recoveries(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A recovery keeps every acknowledged run, its reported slices and every intact blob.

    The other checks span the recovery. They cover its request IDs, outcomes and unfinished runs.
    """
    for recovery in (operation for operation in operations if operation.kind == "recover"):
        if lost_digests := count_copies(recovery.request) - count_copies(recovery.response):
            yield f"{recovery.describe()} deleted copies of {sorted(lost_digests)}"
        saved_counts = {
            entry["run_id"]: entry["saved_count"] for entry in recovery.response["runs"]
        }
        for run in runs.values():
            if not run.acknowledged_s < recovery.start_s < run.get_earliest_deletion_time():
                continue
            reported_count = max(run.get_reported_slices(recovery.start_s), default=-1) + 1
            if saved_counts.get(run.run_id, -1) < reported_count:
                yield (
                    f"run_id={run.run_id} has saved_count={saved_counts.get(run.run_id)} in"
                    f" {recovery.describe()}; expected at least {reported_count}"
                )
