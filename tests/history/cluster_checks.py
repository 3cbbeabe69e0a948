"""Checks that span runs or nodes: request IDs, copies, error codes and the final audit."""

import collections
import json
import math
from collections.abc import Iterator

from .operations import JsonObject, Operation, Result
from .timeline import ABSENT, OUTCOMES, RunTimeline, is_settled, is_successful

Timelines = dict[str, RunTimeline]

REQUIRED_COPY_COUNT = 2
_UPLOAD_LIFETIME_S = 600


def count_copies(fields: JsonObject) -> collections.Counter[str]:
    """Returns the number of disks in fields["digests_by_disk"] that have each digest."""
    return collections.Counter(digest for disk in fields["digests_by_disk"] for digest in disk)


def check_request_ids(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """A request ID names one job and one run, and only other jobs are refused."""
    submissions = collections.defaultdict(list)
    for operation in operations:
        if operation.kind == "submit":
            submissions[operation.request["request_id"]].append(operation)
    for request_id, attempts in submissions.items():
        winners = {
            (attempt.response["run_id"], json.dumps(attempt.request["job"], sort_keys=True))
            for attempt in attempts
            if attempt.is_ok
        }
        if not winners and all("races_deletion" in attempt.request for attempt in attempts):
            continue
        if len(winners) != 1:
            yield f"request_id={request_id} has {len(winners)} pairs of run and job; expected 1"
            continue
        run = runs[winners.pop()[0]]
        if not run.job["name"].startswith(request_id):
            yield f"request_id={request_id} returned the run of job {run.job['name']}"
        deletion_s = run.get_earliest_deletion_time()
        for attempt in attempts:
            is_refused = attempt.result not in (Result.OK, Result.INDETERMINATE)
            is_refused &= "races_deletion" not in attempt.request
            if is_refused and attempt.request["job"] == run.job and attempt.end_s < deletion_s:
                yield f"request_id={request_id}: {attempt.describe()} refused the run's own job"


def check_documented_errors(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """Every command ends, and every status code and exit code is a documented one."""
    for operation in operations:
        if operation.result == Result.UNDOCUMENTED:
            yield f"{operation.describe()}: {operation.response}"


def check_holders(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """Every reported slice has holders in two failure domains.

    A node reports the present holders, so each disk wiped since the submission may reduce their
    number by one until the copy is restored. The final audit allows no such reduction.
    """
    domains = {
        node["name"]: node["failure_domain"]
        for operation in operations
        if operation.kind == "cluster" and operation.is_ok
        for node in operation.response["nodes"]
        if node["role"] == "storage"
    }
    audit_start_s = _get_audit_start_time(operations)
    # Corruption retires a disk if it destroys the disk's ID.
    wiping_actions = ("wipe_disk", "corrupt_disk")
    wipes = [each for each in operations if each.request.get("action") in wiping_actions]
    for run in runs.values():
        for operation, certificate in run.iterate_certificates():
            if certificate.get("released"):
                continue
            holders = set(certificate["holders"])
            if operation.start_s < audit_start_s:
                holders |= {
                    wipe.request["node"]
                    for wipe in wipes
                    if run.submitted_s < wipe.start_s < operation.end_s
                }
            if len({domains.get(holder) for holder in holders} - {None}) < REQUIRED_COPY_COUNT:
                yield (
                    f"run_id={run.run_id}: slice_index={certificate['slice_index']} has"
                    f" holders={certificate['holders']} in {operation.describe()}"
                )


def check_disk_copies(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """Every slice reported before an inventory of the disks is intact on two of them."""
    for inventory in (operation for operation in operations if operation.kind == "inventory"):
        copy_counts = count_copies(inventory.request)
        for run in runs.values():
            if run.get_earliest_deletion_time() < inventory.end_s:
                continue
            for index, certificate in run.get_reported_slices(inventory.start_s).items():
                digest = certificate["sha256"]
                if copy_counts[digest] < REQUIRED_COPY_COUNT and not _is_released(
                    run, index, inventory
                ):
                    yield (
                        f"run_id={run.run_id}: slice_index={index} has"
                        f" copy_count={copy_counts[digest]} at {inventory.start_s:.3f}"
                    )


def _is_released(run: RunTimeline, slice_index: int, inventory: Operation) -> bool:
    """Once a run is settled, only a state that a status shows as thinned is exempt."""
    statuses = [each for each in run.observations if "thinned_slice_count" in each.fields]
    if any(each.state in OUTCOMES and is_settled(each.fields) for each in statuses) and all(
        each.fields["thinned_slice_count"] <= slice_index for each in statuses
    ):
        return False
    return run.may_have_released(slice_index, inventory.end_s)


def check_deleted_blobs(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """In an inventory after the final audit, no disk has a slice of a deleted run."""
    audit_start_s = _get_audit_start_time(operations)
    copy_counts: collections.Counter[str] = collections.Counter()
    for operation in operations:
        if operation.kind == "inventory" and operation.start_s >= audit_start_s:
            copy_counts |= count_copies(operation.request)
    end_s = max(operation.end_s for operation in operations)
    for each in (operation for operation in operations if operation.kind == "continue"):
        job = each.request["job"]
        if job["predecessor_run_id"] not in runs:
            continue
        slices = runs[job["predecessor_run_id"]].get_reported_slices(math.inf)
        digest = slices.get(job["predecessor_slice"], {}).get("sha256")
        # The clients delete no continuation, and one that may exist keeps its initial state.
        if each.result in (Result.OK, Result.INDETERMINATE):
            del copy_counts[digest]
        elif end_s < each.end_s + _UPLOAD_LIFETIME_S:
            copy_counts[digest] -= 1  # The node that has refused it keeps that as an upload.
    stored_digests = set(+copy_counts)
    # Runs with equal model parameters can share blobs.
    kept_models = [run.job["model"] for run in runs.values() if not run.is_deleted()]
    for run in runs.values():
        if run.job["model"] in kept_models:
            continue
        digests = {certificate["sha256"] for _, certificate in run.iterate_certificates()}
        if remaining_digests := sorted(digests & stored_digests):
            yield f"run_id={run.run_id} is deleted, but the disks have {remaining_digests}"


def check_runs_end(operations: list[Operation], runs: Timelines) -> Iterator[str]:
    """After the faults, every run is deleted, or has ended and is replicated and readable."""
    audit_start_s = _get_audit_start_time(operations)
    if not runs:
        yield "the history has no acknowledged submission"
    for run in runs.values():
        audit = [each for each in run.observations if each.start_s >= audit_start_s]
        statuses = [each for each in audit if each.operation.kind == "status"]
        if not statuses:
            yield f"run_id={run.run_id} has no status in the final audit"
            continue
        status = max(statuses, key=lambda observation: observation.end_s)
        if status.state == ABSENT:
            continue
        is_fetched = any(
            each.operation.kind == "fetch" and is_successful(each.operation) for each in audit
        )
        last_request_s = max(operation.end_s for operation in run.operations)
        may_have_expired = (
            "retention_days" in run.job and run.get_earliest_deletion_time() < last_request_s
        )
        if status.state not in OUTCOMES or not is_settled(status.fields):
            yield f"run_id={run.run_id} has the final status {status.fields}"
        elif status.min_saved_count > 0 and not is_fetched and not may_have_expired:
            yield f"run_id={run.run_id} was not fetched in the final audit"


def check_every_node_serves(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """After the faults, every live node answers for a run."""
    audit_start_s = _get_audit_start_time(operations)
    answered = [
        operation
        for operation in operations
        if operation.start_s >= audit_start_s and operation.result in (Result.OK, Result.NOT_FOUND)
    ]
    serving_urls = {operation.endpoint for operation in answered if operation.kind == "status"}
    # The roster shows these as alive for a few more heartbeat intervals.
    killed_names = {
        name
        for operation in operations
        if operation.kind == "fault" and operation.request["action"] != "pause_compute_node"
        for name in operation.request.get("nodes", ())
    }
    for operation in answered:
        for node in operation.response.get("nodes", ()):
            is_alive = node["alive"] and node["name"] not in killed_names
            if is_alive and node["api_url"] not in serving_urls:
                yield f"node {node['name']} is alive and answered no status in the final audit"


def _get_audit_start_time(operations: list[Operation]) -> float:
    return next((each.start_s for each in operations if each.kind == "audit_start"), math.inf)
