"""Checks of keep_every_slices."""

import math
from collections.abc import Iterator

from .cluster_checks import REQUIRED_COPY_COUNT, Timelines, count_copies
from .operations import Operation, Result
from .oracle import Reference
from .timeline import RunTimeline, get_run_id, is_successful


def _list_releases(run: RunTimeline, reference: Reference) -> Iterator[tuple[Operation, int]]:
    """Yields each response that shows an end state as released, and its slice index or -1."""
    for operation, certificate in run.iterate_certificates():
        if certificate.get("released"):
            yield operation, certificate["slice_index"]
    indexes = {digest: index for index, digest in enumerate(reference.digests)}
    for operation in run.select_operations("blob"):
        if operation.result == Result.CONFLICT:
            yield operation, indexes.get(operation.request["sha256"], -1)


def get_release_time(run: RunTimeline, reference: Reference) -> float:
    """Returns when a client first saw a release that needs the final delivery, or infinity."""
    times_s = [each.end_s for each in run.observations if each.fields.get("thinned")]
    if not (run.is_sequential() and "output" in run.job):
        times_s += [operation.end_s for operation, _ in _list_releases(run, reference)]
    return min(times_s, default=math.inf)


def check_released_states(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """Only the states that the job omits are released, not too early, and for good."""
    releases = sorted(_list_releases(run, reference), key=lambda release: -release[0].end_s)
    first_releases = {index: operation for operation, index in releases}
    for index, operation in first_releases.items():
        if not run.may_have_released(index, operation.end_s):
            yield f"slice_index={index} must be kept, but is released in {operation.describe()}"
    # A fetch also omits the states that may be released while it runs.
    for operation in run.select_operations("fetch"):
        for index in operation.response["files"]["omitted_indexes"]:
            is_partial = operation.response["files"]["has_partial_label"]
            if not run.may_release(index) or (is_partial and not run.is_sequential()):
                yield f"slice_index={index} must be kept, but {operation.describe()} omits it"
    # A retry whose source is deleted solves and thins the missing slices itself.
    reused_count = run.get_reused_count()
    statuses = [
        each
        for each in run.observations
        if "thinned_slice_count" in each.fields and each.min_saved_count >= reused_count
    ]
    first_times_s: dict[int, float] = {}
    for each in sorted(statuses, key=lambda each: each.end_s):
        count = each.fields["thinned_slice_count"]
        first_times_s.setdefault(count, each.end_s)
        if any(key > count and time_s < each.start_s for key, time_s in first_times_s.items()):
            yield f"{each.operation.describe()} has gone back to thinned_slice_count={count}"


def check_thinned_disks(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """Two disks keep the means, the start states with a jump and the continued states."""
    for inventory in (operation for operation in operations if operation.kind == "inventory"):
        copy_counts = count_copies(inventory.request)
        continuations = [each for each in operations if each.kind == "continue" and each.is_ok]
        continued_slices = {
            (each.request["job"]["predecessor_run_id"], each.request["job"]["predecessor_slice"])
            for each in continuations
        }
        for run in runs.values():
            if "keep_every_slices" not in run.job:
                continue
            is_stored = run.get_earliest_deletion_time() > inventory.end_s
            digests = set()
            for _, each in run.iterate_certificates():
                if (run.run_id, each["slice_index"]) in continued_slices:
                    digests.add(each["sha256"])
                if is_stored:
                    has_jump = each.get("start_sha256") != each.get("predecessor_sha256")
                    digests.add(each.get("diagnostics_sha256"))
                    if has_jump or each["slice_index"] == 0:
                        digests.add(each.get("start_sha256"))
            for digest in digests - {None}:
                if copy_counts[digest] < REQUIRED_COPY_COUNT:
                    yield f"run_id={run.run_id}: {digest} has copy_count={copy_counts[digest]}"


def check_continuations(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A continuation completes from its slice's state, or is refused for a released one."""
    for submission in (operation for operation in operations if operation.kind == "continue"):
        job = submission.request["job"]
        run, index = runs.get(job["predecessor_run_id"]), job["predecessor_slice"]
        if run is None or submission.result == Result.INDETERMINATE:
            continue
        if not submission.is_ok:
            is_released = submission.result == Result.CONFLICT and run.may_release(index)
            if not is_released and submission.end_s < run.get_earliest_deletion_time():
                yield f"{submission.describe()} is refused: {submission.response}"
            continue
        run_id = submission.response["run_id"]
        reads = [each for each in operations if is_successful(each) and get_run_id(each) == run_id]
        start_digests = {
            certificate["predecessor_sha256"]
            for each in reads
            if each.kind == "slices"
            for certificate in each.response["slices"]
            if certificate["slice_index"] == 0
        }
        if start_digests != {run.get_reported_slices(math.inf)[index]["sha256"]}:
            yield f"run_id={run_id} does not start from slice_index={index} of {run.run_id}"
        if not any(each.kind == "verify" for each in reads):
            yield f"run_id={run_id}, a continuation, does not verify in the final audit"
