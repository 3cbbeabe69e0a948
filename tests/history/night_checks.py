"""Checks of compute nodes, data sets and delivery."""

import math
import signal
from collections.abc import Iterator

from .cluster_checks import Timelines
from .operations import JsonObject, Operation, Result
from .oracle import Reference
from .thinning_checks import get_release_time
from .timeline import ABSENT, RunTimeline, is_successful

_NOTICE_DURATION_S = 25


def check_compute_nodes(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A compute node holds no record, and exits only within 25 s after SIGTERM."""
    names = {each.request["node"] for each in operations if each.kind == "compute_start"}
    for note in (operation for operation in operations if operation.kind == "compute_exit"):
        delay_s = note.end_s - note.request.get("notice_s", -math.inf)
        # Before it has joined, a node has no work to hand over.
        if delay_s > _NOTICE_DURATION_S or note.request["exit_code"] not in (0, -signal.SIGTERM):
            yield f"{note.request} exited {delay_s:.1f} s after its notice"
    for run in runs.values():
        for each in run.observations:
            if holders := names.intersection(each.fields.get("record_holders", ())):
                yield f"{each.operation.describe()} has the record holders {sorted(holders)}"


def check_data_sets(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """An import stays intact until its deletion, which is final and spares what a run needs."""
    for imported in (operation for operation in operations if operation.kind == "import"):
        if not is_successful(imported):
            if imported.result != Result.INDETERMINATE:
                yield f"{imported.describe()} failed: {imported.response}"
            continue
        name, data_set_id = imported.request["name"], imported.response["data_set_id"]
        requests = [each for each in operations if each.request.get("name") == name]
        own_requests = [each for each in requests if each.request.get("data_set_id") == data_set_id]
        deletions = [each for each in own_requests if each.kind == "delete_data_set"]
        requested_s = min(
            (each.start_s for each in deletions if each.result != Result.CONFLICT), default=math.inf
        )
        deleted_s = min(
            (each.end_s for each in deletions if each.result in (Result.OK, Result.NOT_FOUND)),
            default=math.inf,
        )
        for read in (each for each in own_requests if each.kind == "data_set"):
            is_intact = read.response.get("state") in ("complete", "unavailable")
            if read.result != Result.INDETERMINATE and not is_intact and read.end_s < requested_s:
                yield f"data set {name} is not intact in {read.describe()}: {read.response}"
            if read.is_ok and read.start_s > deleted_s:
                yield f"{read.describe()} found data set {name}, deleted at {deleted_s:.3f}"
        replaced_s = min(
            (
                each.start_s
                for each in requests
                if each.kind == "import" and each.start_s > deleted_s
            ),
            default=math.inf,
        )
        for run in runs.values():
            is_user = run.job["model"].get("inputs") == {"data_set": name}
            if (
                is_user
                and run.acknowledged_s < replaced_s
                and deleted_s < run.get_earliest_deletion_time()
            ):
                yield f"data set {name} was deleted at {deleted_s:.3f}, but {run.run_id} needs it"


def check_delivered_content(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """A store shows a growing prefix of the fault-free result, labelled partial until whole."""
    is_exact = reference.digests == reference.serial_digests
    for name, serial_series in reference.serial_series.items():
        reads = [each for each in run.select_operations("store") if name in each.response]
        records = [each.response[name]["record_digests"] for each in reads]
        if "output" not in run.job:
            expected_digests = reference.digests
        elif is_exact:
            expected_digests = serial_series["record_digests"]
        else:
            expected_digests = max(records, key=len, default=[])
        for read, digests in zip(reads, records, strict=True):
            if None in digests or digests != expected_digests[: len(digests)]:
                yield f"the {name} records of {read.describe()} are missing or wrong"
            is_whole = len(digests) == len(serial_series["record_digests"])
            if _get_progress(read.response, name)[0] and not is_whole:
                yield f"{read.describe()} is labelled complete with {len(digests)} {name} records"
        first_times_s: dict[tuple[bool, int], float] = {}
        for read in sorted(run.select_operations("store"), key=lambda each: each.end_s):
            progress = _get_progress(read.response, name)
            first_times_s.setdefault(progress, read.end_s)
            if any(
                key > progress and time_s < read.start_s for key, time_s in first_times_s.items()
            ):
                yield f"{read.describe()} has less of the {name} records than an earlier read"


def _get_progress(series: JsonObject, name: str) -> tuple[bool, int]:
    if name not in series:
        return False, -1
    return series[name]["result_status"] == "complete", len(series[name]["record_digests"])


def check_delivery_order(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """The store has all of a complete run before that is shown as delivered, thinned or expired."""
    states = {each.state for each in run.observations}
    deletion_s = run.get_first_request_time("delete")
    times_s = [
        each.end_s
        for each in run.observations
        if each.fields.get("delivery", {}).get("state") == "delivered"
        or (each.state == ABSENT and each.end_s < deletion_s)
    ]
    confirmed_s = min([get_release_time(run, reference), *times_s])
    for read in run.select_operations("store"):
        labels = [_get_progress(read.response, name)[0] for name in reference.serial_series]
        if "complete" in states and read.start_s > confirmed_s and not all(labels):
            yield f"{read.describe()} is incomplete after the confirmation at {confirmed_s:.3f}"
        if "cancelled" in states and any(labels):
            yield f"{read.describe()} labels a cancelled run as complete"
