"""Applies every check to a history. docs/guarantees.md numbers the guarantees."""

import collections
import dataclasses
import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import (
    cluster_checks,
    command_runs,
    control_checks,
    night_checks,
    operator_checks,
    order_checks,
    result_checks,
    thinning_checks,
    tokens,
)
from .operations import JsonObject, Operation
from .oracle import Reference, compute_reference
from .timeline import ABSENT, OUTCOMES, RunTimeline, build_timelines

_ORDER_CHECKS = {
    order_checks.check_completion: "guarantee 1",
    order_checks.check_slice_order: "guarantee 3",
    order_checks.check_single_outcome: "guarantee 6",
    order_checks.check_never_forgotten: "guarantee 6",
    order_checks.check_always_listed: "complete lists",
    order_checks.check_monotonic_reads: "monotonic reads",
    order_checks.check_queued_state: "monotonic reads",
    order_checks.check_permanent_deletion: "permanent deletion",
    control_checks.check_control_changes: "run control",
}
_RESULT_CHECKS = {
    result_checks.check_error_bounds: "guarantee 1",
    result_checks.check_status_bounds: "guarantee 1",
    result_checks.check_results_readable: "guarantee 2",
    result_checks.check_fault_free_bytes: "guarantee 4",
    result_checks.check_fetch_labels: "guarantee 5",
    thinning_checks.check_released_states: "guarantee 2",
    night_checks.check_delivered_content: "delivery",
    night_checks.check_delivery_order: "delivery",
}
_CLUSTER_CHECKS = {
    cluster_checks.check_holders: "guarantee 2",
    cluster_checks.check_disk_copies: "guarantee 2",
    cluster_checks.check_documented_errors: "guarantee 5",
    cluster_checks.check_runs_end: "guarantee 6",
    cluster_checks.check_every_node_serves: "guarantee 7",
    cluster_checks.check_request_ids: "idempotent submission",
    cluster_checks.check_deleted_blobs: "permanent deletion",
    operator_checks.check_departures: "safe drains and removals",
    operator_checks.check_minority_changes: "safe drains and removals",
    operator_checks.check_mode_order: "delayed requests",
    operator_checks.check_recoveries: "recovery",
    thinning_checks.check_thinned_disks: "guarantee 2",
    thinning_checks.check_continuations: "guarantee 2",
    night_checks.check_compute_nodes: "compute nodes",
    night_checks.check_data_sets: "data sets",
    control_checks.check_retries: "run control",
    control_checks.check_queue_order: "queue",
    command_runs.check_command_runs: "command models",
    command_runs.check_logs: "logs",
    tokens.check_tokens: "tokens",
}


@dataclasses.dataclass(frozen=True)
class Violation:
    promise: str
    check_name: str
    evidence: str


def compute_references(executable: Path, operations: list[Operation]) -> dict[str, Reference]:
    """Returns the reference of each acknowledged run, by run ID."""

    def compute_run_reference(run: RunTimeline) -> Reference:
        requests = [operation.request for operation in run.select_operations("fetch")]
        steps = {request["step"] for request in requests if "step" in request}
        return compute_reference(executable, run.job, steps)

    runs = build_timelines(operations)
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as executor:
        return dict(zip(runs, executor.map(compute_run_reference, runs.values()), strict=True))


def find_violations(
    operations: list[Operation], references: dict[str, Reference]
) -> list[Violation]:
    runs = build_timelines(operations)
    violations = [
        Violation(promise, check.__name__, evidence)
        for check, promise in _CLUSTER_CHECKS.items()
        for evidence in check(operations, runs)
    ]
    for run_id, run in runs.items():
        findings = [(check, promise, check(run)) for check, promise in _ORDER_CHECKS.items()] + [
            (check, promise, check(run, references[run_id]))
            for check, promise in _RESULT_CHECKS.items()
        ]
        violations += [
            Violation(promise, check.__name__, f"run_id={run_id}: {evidence}")
            for check, promise, evidences in findings
            for evidence in evidences
        ]
    return violations


def _get_method(run: RunTimeline) -> str:
    schemes = (each.fields["scheme"] for each in run.observations if "scheme" in each.fields)
    return str(next(schemes)["method"])


def _was_split(run: RunTimeline) -> bool:
    """Returns whether some status showed a gang of several slots."""
    return any(each.fields.get("gang_size", 0) > 1 for each in run.observations)


def _count_segmented_runs(runs: Iterable[RunTimeline]) -> JsonObject:
    runs = [run for run in runs if run.job.get("scheme", {}).get("segment_slices", 1) > 1]
    return {
        "total": len(runs),
        "split": sum(map(_was_split, runs)),
        "without_splitting": sum(not run.job.get("splitting", True) for run in runs),
        "with_means": sum("output" in run.job for run in runs),
        "with_jumps": sum(
            any(certificate.get("jump", 0) > 0 for _, certificate in run.iterate_certificates())
            for run in runs
        ),
    }


def summarize_history(operations: list[Operation]) -> JsonObject:
    """Returns counts that show what the history covers."""
    runs = build_timelines(operations).values()
    run_states = [
        "+".join(sorted({each.state or "" for each in run.observations} & {*OUTCOMES, ABSENT}))
        for run in runs
    ]
    faults = [each.request["action"] for each in operations if each.kind == "fault"]
    return {
        "operations": collections.Counter(each.kind for each in operations),
        "results": collections.Counter(each.result for each in operations),
        "faults": collections.Counter(faults),
        "runs": collections.Counter(run_states),
        "thinned_runs": sum(
            any(each.fields.get("thinned") for each in run.observations) for run in runs
        ),
        "schedules": collections.Counter(run.job["schedule"] for run in runs),
        "models": collections.Counter(run.job["model"]["name"] for run in runs),
        "methods": collections.Counter(map(_get_method, runs)),
        # A lower bound: some status showed a gang of several slots.
        "split_runs": collections.Counter(
            f"{run.job['model']['name']}/{_get_method(run)}" for run in runs if _was_split(run)
        ),
        "segmented_runs": _count_segmented_runs(runs),
        "grids": collections.Counter(
            "x".join(map(str, run.job["model"]["grid"]))
            for run in runs
            if "grid" in run.job["model"]
        ),
        "tolerances": collections.Counter(run.job["tolerance"] for run in runs),
        "slice_count": sum(
            len({certificate["slice_index"] for _, certificate in run.iterate_certificates()})
            for run in runs
        ),
    }
