"""Checks of one run's reported values against its fault-free and serial references."""

import base64
from collections.abc import Iterator

from .operations import Result
from .oracle import Reference, compute_distance
from .timeline import RunTimeline, is_successful

_DETERMINISTIC_FIELDS = (
    "start_sha256",
    "predecessor_sha256",
    "jump",
    "error_bound",
    "work",
    "fine_solve_count",
)


def check_error_bounds(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """true error <= reported bound <= tolerance, at slice ends and at sampled steps."""
    tolerance = run.job["tolerance"]
    for operation, certificate in run.iterate_certificates():
        index, bound = certificate["slice_index"], certificate["error_bound"]
        if not reference.true_errors[index] <= bound <= tolerance:
            yield (
                f"slice_index={index} has true_error={reference.true_errors[index]},"
                f" error_bound={bound}, tolerance={tolerance} in {operation.describe()}"
            )
        if tolerance == 0 and certificate["sha256"] != reference.serial_digests[index]:
            yield f"slice_index={index} differs from the serial solve in {operation.describe()}"
    for operation in filter(is_successful, run.select_operations("fetch")):
        for state in map(base64.b64decode, operation.response["files"]["step_states"]):
            step, bound = operation.request["step"], operation.response["error_bound"]
            serial_state = reference.serial_states_by_step[step]
            error = compute_distance(state, serial_state)
            if not error <= bound <= tolerance or (tolerance == 0 and state != serial_state):
                yield f"step={step} has true_error={error}, error_bound={bound}"


def check_status_bounds(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """A status reports the largest bound of the saved slices."""
    bounds = [certificate["error_bound"] for certificate in reference.certificates]
    for observation in run.observations:
        if {"error_bound", "accepted_count"} <= observation.fields.keys():
            bound = observation.fields["error_bound"]
            expected_bound = max(bounds[: observation.min_saved_count], default=0)
            if bound != expected_bound:
                yield (
                    f"error_bound={bound}, expected {expected_bound},"
                    f" in {observation.operation.describe()}"
                )


def check_fault_free_bytes(run: RunTimeline, reference: Reference) -> Iterator[str]:
    """Certificates and downloads equal those of the in-process executor."""
    for operation, certificate in run.iterate_certificates():
        index = certificate["slice_index"]
        expected = {name: reference.certificates[index][name] for name in _DETERMINISTIC_FIELDS}
        expected["sha256"] = reference.digests[index]
        expected["diagnostics_sha256"] = reference.certificates[index].get("diagnostics_sha256")
        for name in expected.keys() & certificate.keys():
            if certificate[name] != expected[name]:
                yield (
                    f"slice_index={index} has {name}={certificate[name]},"
                    f" expected {expected[name]}, in {operation.describe()}"
                )
    for operation in run.select_operations("fetch"):
        digests = operation.response["files"]["slice_digests"]
        omitted_indexes = operation.response["files"]["omitted_indexes"]
        kept_digests = [
            each for index, each in enumerate(reference.digests) if index not in omitted_indexes
        ]
        if digests != kept_digests[: len(digests)]:
            yield f"the files of {operation.describe()} differ from the fault-free result"
    for operation in run.select_operations("blob"):
        if operation.is_ok and operation.response["sha256"] != operation.request["sha256"]:
            yield f"the content of {operation.describe()} does not match its digest"


def check_fetch_labels(run: RunTimeline, _reference: Reference) -> Iterator[str]:
    """A partial result needs --partial and is labelled; a failed fetch writes nothing."""
    for operation in run.select_operations("fetch"):
        files = operation.response["files"]
        if not is_successful(operation):
            if files["file_count"] > 0:
                yield f"{operation.describe()} failed and left file_count={files['file_count']}"
        elif operation.response["partial"] != files["has_partial_label"]:
            yield f"the JSON and the PARTIAL file of {operation.describe()} disagree"
        elif files["has_partial_label"] and not operation.request.get("partial"):
            yield f"{operation.describe()} wrote a partial result without --partial"


def check_results_readable(run: RunTimeline, _reference: Reference) -> Iterator[str]:
    """Until a deletion or expiry, reading saved data may be unavailable but never fails."""
    deletion_s = run.get_earliest_deletion_time()
    completion_s = min(
        (each.end_s for each in run.observations if each.state == "complete"), default=deletion_s
    )
    for operation in run.select_operations("blob", "fetch", "verify"):
        is_saved = operation.kind == "blob" or operation.start_s > completion_s
        has_failed = operation.result != Result.INDETERMINATE and not is_successful(operation)
        # check_released_states judges a conflict.
        has_failed &= operation.result != Result.CONFLICT
        if is_saved and has_failed and operation.end_s < deletion_s:
            yield f"{operation.describe()} failed: {operation.response}"
