"""Checks of holds, updates, retries and the queue."""

import collections
import itertools
import math
from collections.abc import Iterator

from .cluster_checks import Timelines
from .operations import Operation, Result
from .timeline import ACTIVE_STATES, CONTROL_KINDS, Observation, RunTimeline, is_successful

# Each run's record decides its own start, which a failed holder delays.
_START_DURATION_S = 10


def _shows_change(observation: Observation, change: Operation) -> bool:
    if change.kind == "update":
        return bool(observation.fields["priority"] == change.request["priority"])
    is_held = observation.fields.get("held", False)
    return observation.state not in ACTIVE_STATES or is_held == (change.kind == "hold")


def check_control_changes(run: RunTimeline) -> Iterator[str]:
    """Every status shows an acknowledged change, until another one of its field is requested."""
    changes = run.select_operations(*CONTROL_KINDS)
    statuses = [each for each in run.observations if "control_version" in each.fields]
    for change in filter(is_successful, changes):
        next_s = min(
            (
                each.start_s
                for each in changes
                if each.start_s > change.start_s
                and (each.kind == "update") == (change.kind == "update")
            ),
            default=math.inf,
        )
        for status in statuses:
            is_covered = change.end_s < status.start_s and status.end_s < next_s
            if is_covered and not _shows_change(status, change):
                yield f"{status.operation.describe()} does not show {change.describe()}"


def check_retries(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A cancelled run has one retry, which reuses its slices. The other checks cover that run."""
    retry_ids = collections.defaultdict(set)
    for retry in (operation for operation in operations if operation.kind == "retry"):
        source = runs[retry.request["source_id"]]
        if (
            retry.result == Result.INDETERMINATE
            or retry.end_s > source.get_earliest_deletion_time()
        ):
            continue
        if not is_successful(retry):
            yield f"{retry.describe()} failed: {retry.response}"
            continue
        retry_ids[source.run_id].add(retry.response["run_id"])
        saved_count = len(source.get_reported_slices(retry.start_s))
        if retry.response.get("reused_slice_count", 0) < saved_count:
            yield f"{retry.describe()} reuses fewer than the {saved_count} saved slices"
    for source_id, run_ids in retry_ids.items():
        if len(run_ids - {source_id}) != 1 or source_id in run_ids:
            yield f"run_id={source_id} has the retries {sorted(run_ids)}; expected one new run"


def check_queue_order(_operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """An owner's runs of one model and priority start in the order of their submission."""
    groups = collections.defaultdict(list)
    for run in runs.values():
        if run.select_operations("submit") and not run.select_operations(*CONTROL_KINDS):
            key = (run.job.get("owner"), run.job.get("priority"), run.job["model"]["name"])
            groups[key].append(run)
    for group in groups.values():
        for earlier, later in itertools.permutations(group, 2):
            if earlier.acknowledged_s > later.submitted_s:
                continue
            started_s = min(
                (each.end_s for each in later.observations if each.min_saved_count > 0),
                default=math.inf,
            )
            for each in earlier.observations:
                if each.state == "queued" and each.start_s > started_s + _START_DURATION_S:
                    yield (
                        f"run_id={earlier.run_id} is queued in {each.operation.describe()},"
                        f" but the later run_id={later.run_id} had started by {started_s:.3f}"
                    )
                    break
