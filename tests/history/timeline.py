"""Groups a history by run, and reduces each response to what it states about that run."""

import dataclasses
import math
from collections.abc import Iterator

from .operations import JsonObject, Operation, Result
from .workload import SECONDS_PER_DAY

ACTIVE_STATES = frozenset({"queued", "running"})
OUTCOMES = frozenset({"complete", "failed", "cancelled"})
# Pseudo-states: the API denied that the run exists, or a list did not contain it.
ABSENT = "absent"
UNLISTED = "unlisted"
CONTROL_KINDS = ("hold", "release", "update")
_STATUS_KINDS = ("submit", "status", "slices", "cancel", "retry", *CONTROL_KINDS)


@dataclasses.dataclass(frozen=True)
class Observation:
    """A statement about a run that was true at some time in [operation.start_s, end_s]."""

    operation: Operation
    end_s: float
    state: str | None = None
    # Bounds on the number of saved slices. Most responses state the exact number.
    min_saved_count: int = 0
    max_saved_count: float = math.inf
    fields: JsonObject = dataclasses.field(default_factory=dict)

    @property
    def start_s(self) -> float:
        return self.operation.start_s


@dataclasses.dataclass
class RunTimeline:
    """A run whose submission was acknowledged, and every operation that names it."""

    run_id: str
    job: JsonObject
    submitted_s: float
    acknowledged_s: float
    operations: list[Operation] = dataclasses.field(default_factory=list)
    observations: list[Observation] = dataclasses.field(default_factory=list)

    def select_operations(self, *kinds: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind in kinds]

    def get_first_request_time(self, *kinds: str) -> float:
        """Returns when a request of one of `kinds` was first sent, or infinity."""
        return min((each.start_s for each in self.select_operations(*kinds)), default=math.inf)

    def get_earliest_deletion_time(self) -> float:
        """Returns when a deletion was first requested, or the run's retention can have elapsed."""
        active_times_s = [each.start_s for each in self.observations if each.state in ACTIVE_STATES]
        earliest_end_s = max([self.submitted_s, *active_times_s])
        retention_s = self.job.get("retention_days", math.inf) * SECONDS_PER_DAY
        return float(min(self.get_first_request_time("delete"), earliest_end_s + retention_s))

    def get_reported_slices(self, time_s: float) -> dict[int, JsonObject]:
        """Returns the last certificate that a client received before time_s, by slice index."""
        return {
            certificate["slice_index"]: certificate
            for operation, certificate in self.iterate_certificates()
            if certificate.get("received_s", operation.end_s) < time_s
        }

    def may_release(self, slice_index: int) -> bool:
        """Returns whether the job's keep_every_slices omits the slice's end state."""
        end_index = slice_index + 1
        return bool(
            end_index % self.job.get("keep_every_slices", 1) and end_index < self.job["slices"]
        )

    def is_sequential(self) -> bool:
        methods = (each.fields.get("scheme", {}).get("method") for each in self.observations)
        return "sequential" in methods

    def get_reused_count(self) -> int:
        """Returns how many slices a retry takes over, together with their thinning."""
        counts = (each.fields.get("reused_slice_count", 0) for each in self.observations)
        return int(max(counts, default=0))

    def may_have_released(self, slice_index: int, time_s: float) -> bool:
        """Returns whether the job omits the end state, and no later response forbids its release.

        That needs a complete run, or a sequential one with two later slices.
        """
        if not self.may_release(slice_index):
            return False
        min_count = slice_index + 3 if self.is_sequential() else math.inf
        return self.get_reused_count() >= min_count or not any(
            each.start_s > time_s
            and each.state in (*ACTIVE_STATES, "failed", "cancelled")
            and (each.max_saved_count < min_count or min_count == math.inf)
            for each in self.observations
        )

    def is_deleted(self) -> bool:
        return any(observation.state == ABSENT for observation in self.observations)

    def iterate_certificates(self) -> Iterator[tuple[Operation, JsonObject]]:
        for operation in self.select_operations("slices", "watch"):
            for certificate in get_certificates(operation):
                yield operation, certificate


def get_certificates(operation: Operation) -> list[JsonObject]:
    """Returns the slices that a `slices` or `watch` operation reported, in their order."""
    events = operation.response.get("events", ())
    accepted = [event for event in events if event["event"] == "accepted"]
    return accepted or operation.response.get("slices", [])


def get_run_id(operation: Operation) -> str:
    """Returns the run that the request or the response names, or the empty string."""
    return str(operation.request.get("run_id") or operation.response.get("run_id", ""))


def is_successful(operation: Operation) -> bool:
    return operation.is_ok and operation.response.get("exit_code", 0) == 0


def is_settled(status: JsonObject) -> bool:
    """Returns whether the cluster has no copy, delivery or thinning left to do for the run."""
    return (
        not status.get("degraded_slice_count")
        and status.get("delivery", {"state": "delivered"})["state"] == "delivered"
        and (status.get("state") != "complete" or status.get("thinned", True))
    )


def build_timelines(operations: list[Operation]) -> dict[str, RunTimeline]:
    timelines: dict[str, RunTimeline] = {}
    submissions = [operation for operation in operations if operation.kind == "submit"]
    for operation in sorted(submissions, key=lambda operation: operation.end_s):
        if operation.is_ok and (run_id := operation.response["run_id"]) not in timelines:
            job = operation.request["job"]
            submitted_s = min(each.start_s for each in submissions if each.request["job"] == job)
            timelines[run_id] = RunTimeline(run_id, job, submitted_s, operation.end_s)
    retries = [operation for operation in operations if operation.kind == "retry"]
    for operation in sorted(filter(is_successful, retries), key=lambda each: each.end_s):
        source, run_id = timelines[operation.request["source_id"]], operation.response["run_id"]
        timeline = RunTimeline(run_id, source.job, source.submitted_s, operation.end_s)
        timelines.setdefault(run_id, timeline)
    for operation in operations:
        run_id = get_run_id(operation)
        if operation.kind == "list" and operation.is_ok:
            _add_list(operation, timelines)
        elif run_id in timelines:
            timelines[run_id].operations.append(operation)
            timelines[run_id].observations += _extract_observations(operation)
    return timelines


def _add_list(operation: Operation, timelines: dict[str, RunTimeline]) -> None:
    entries = {entry["run_id"]: entry for entry in operation.response["runs"]}
    for run_id, timeline in timelines.items():
        if run_id not in entries:
            timeline.observations.append(Observation(operation, operation.end_s, UNLISTED))
        elif entries[run_id]["state"] != "unavailable":
            timeline.observations.append(_observe_status(operation, entries[run_id]))


def _observe_status(operation: Operation, status: JsonObject) -> Observation:
    saved_count = status["accepted_count"]
    return Observation(
        operation, operation.end_s, status["state"], saved_count, saved_count, status
    )


def _extract_observations(operation: Operation) -> Iterator[Observation]:
    kind, response, end_s = operation.kind, operation.response, operation.end_s
    for event in response.get("events", ()):
        if event["event"] == "accepted":
            yield Observation(operation, event["received_s"], None, event["slice_index"] + 1)
        else:
            yield Observation(operation, event["received_s"], event["event"], fields=event)
    is_unknown_run = operation.result == Result.NOT_FOUND or (
        operation.result == Result.REFUSED and kind in ("status", "watch", "cancel", "delete")
    )
    if kind != "blob" and (is_unknown_run or (kind == "delete" and operation.is_ok)):
        yield Observation(operation, end_s, ABSENT)
    elif operation.is_ok and kind in _STATUS_KINDS:
        yield _observe_status(operation, response)
    elif kind == "fetch" and is_successful(operation) and "step" not in operation.request:
        files = response["files"]
        count = len(files["slice_digests"]) + len(files["omitted_indexes"])
        state = None if files["has_partial_label"] else "complete"
        yield Observation(operation, end_s, state, count, count)
