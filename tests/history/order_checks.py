"""Checks of one run's responses against each other and against the real-time order."""

import bisect
import itertools
import math
from collections.abc import Iterator

from .timeline import (
    ABSENT,
    ACTIVE_STATES,
    OUTCOMES,
    UNLISTED,
    Observation,
    RunTimeline,
    get_certificates,
    is_successful,
)


def check_completion(run: RunTimeline) -> Iterator[str]:
    """A complete run has all its slices saved."""
    slice_count = run.job["slices"]
    for observation in run.observations:
        if observation.state == "complete" and observation.max_saved_count < slice_count:
            yield (
                f"{observation.operation.describe()} is complete with"
                f" {observation.max_saved_count} of slice_count={slice_count}"
            )


def check_slice_order(run: RunTimeline) -> Iterator[str]:
    """Slices arrive consecutively from `from_slice`, and none is omitted before the outcome."""
    for operation in run.select_operations("slices", "watch"):
        first_index = operation.request["from_slice"]
        indexes = [certificate["slice_index"] for certificate in get_certificates(operation)]
        event_names = [event["event"] for event in operation.response.get("events", ())]
        end_index = operation.response.get("accepted_count", first_index + len(indexes))
        if "complete" in event_names:
            end_index = run.job["slices"]
        if indexes != list(range(first_index, end_index)):
            yield (
                f"{operation.describe()} has slice indexes {indexes};"
                f" expected range({first_index}, {end_index})"
            )
        if OUTCOMES.intersection(event_names[:-1]):
            yield f"{operation.describe()} has events after the outcome"


def check_monotonic_reads(run: RunTimeline) -> Iterator[str]:
    """No response is older than one that a client had received before the request started."""
    by_end = sorted(run.observations, key=lambda observation: observation.end_s)
    end_times_s = [observation.end_s for observation in by_end]
    most_advanced = list(itertools.accumulate(by_end, _select_more_advanced))
    outcome = next((each for each in by_end if each.state in OUTCOMES), None)
    for observation in run.observations:
        earlier_count = bisect.bisect_left(end_times_s, observation.start_s)
        earlier = most_advanced[earlier_count - 1] if earlier_count else None
        if earlier and observation.max_saved_count < earlier.min_saved_count:
            yield (
                f"{observation.operation.describe()} has {observation.max_saved_count} saved slices"
                f" after {earlier.operation.describe()} had {earlier.min_saved_count}"
            )
        is_active = observation.state in ACTIVE_STATES
        if outcome and is_active and outcome.end_s < observation.start_s:
            yield (
                f"{observation.operation.describe()} is {observation.state}"
                f" after {outcome.operation.describe()} was {outcome.state}"
            )


def _select_more_advanced(left: Observation, right: Observation) -> Observation:
    return right if right.min_saved_count > left.min_saved_count else left


def check_queued_state(run: RunTimeline) -> Iterator[str]:
    """Unless held, a run is not queued once a client has seen it running, or a saved slice."""
    # A queued retry takes over slices, and the replay of a lost one goes on to its successor.
    max_queued_count = math.inf if run.get_reused_count() else 0
    # A slice list reports both active states as running.
    started_s = min(
        (
            each.end_s
            for each in run.observations
            if each.min_saved_count > max_queued_count
            or (each.state == "running" and each.operation.kind != "slices")
        ),
        default=math.inf,
    )
    held_s = run.get_first_request_time("hold")
    releases = filter(is_successful, run.select_operations("release"))
    released_s = min((each.end_s for each in releases), default=math.inf)
    # A released run returns to the queue, and stays out of it once a later request sees it running.
    resumed_s = min(
        (
            each.end_s
            for each in run.observations
            if each.start_s > released_s
            and each.state == "running"
            and each.operation.kind != "slices"
        ),
        default=math.inf,
    )
    for observation in run.observations:
        has_started = (
            observation.min_saved_count > max_queued_count or observation.start_s > started_s
        )
        may_be_requeued = held_s < observation.end_s and observation.start_s < resumed_s
        if observation.state == "queued" and has_started and not may_be_requeued:
            yield f"{observation.operation.describe()} is queued, but started by {started_s:.3f}"


def check_single_outcome(run: RunTimeline) -> Iterator[str]:
    """There is one outcome, and it has a cause. No model of the workload can fail."""
    outcomes = {each.state: each for each in run.observations if each.state in OUTCOMES}
    if len(outcomes) > 1:
        yield ", but ".join(
            f"{state} in {each.operation.describe()}" for state, each in outcomes.items()
        )
    if "failed" in outcomes:
        yield f"failed with error={outcomes['failed'].fields.get('error')}"
    cancellation_s = run.get_first_request_time("cancel", "delete")
    for observation in run.observations:
        operation = observation.operation
        if observation.state == "cancelled" and observation.end_s < cancellation_s:
            yield f"{operation.describe()} is cancelled without a request"
        if operation.kind == "cancel" and observation.state not in {*OUTCOMES, ABSENT}:
            yield f"{operation.describe()} returned state={observation.state}; expected an outcome"


def check_never_forgotten(run: RunTimeline) -> Iterator[str]:
    """Between its acknowledgement and its deletion or expiry, no node denies the run."""
    yield from _find_denials(run, ABSENT)


def check_always_listed(run: RunTimeline) -> Iterator[str]:
    """Between its acknowledgement and its deletion or expiry, every list contains the run."""
    yield from _find_denials(run, UNLISTED)


def _find_denials(run: RunTimeline, state: str) -> Iterator[str]:
    deletion_s = run.get_earliest_deletion_time()
    for observation in run.observations:
        is_live = run.acknowledged_s < observation.start_s and observation.end_s < deletion_s
        if observation.state == state and is_live:
            yield (
                f"{state} in {observation.operation.describe()},"
                f" but acknowledged at {run.acknowledged_s:.3f}"
            )


def check_permanent_deletion(run: RunTimeline) -> Iterator[str]:
    """Once any client has seen the run deleted, no later request finds it."""
    deleted_s = min(
        (each.end_s for each in run.observations if each.state == ABSENT), default=math.inf
    )
    for observation in run.observations:
        if observation.start_s > deleted_s and observation.state not in (ABSENT, UNLISTED):
            yield f"{observation.operation.describe()} found the run, deleted at {deleted_s:.3f}"
