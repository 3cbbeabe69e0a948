"""A history of clock steps, model edits, a drain, a removal and a recovery."""

import collections
import sys

import pytest

from .checker import compute_references, find_violations
from .operations import Result
from .testing import EXECUTABLE, Falsifier, record_test_history
from .timeline import build_timelines
from .workload import Workload


@pytest.fixture(scope="module", autouse=True)
def select_interpreter():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PARAREAL_PYTHON", sys.executable)
        yield


@pytest.fixture(scope="module")
def operations(tmp_path_factory):
    return record_test_history(
        tmp_path_factory.mktemp("procedures"),
        Workload(
            12, 0.2, "sleep", largest_grid=(48, 48, 16), has_retention=True, has_edited_model=True
        ),
        analyst_count=5,
        run_load_phase=lambda operator: operator.run_procedures(duration_s=0, survivor_count=3),
    )


@pytest.fixture(scope="module")
def references(operations):
    return compute_references(EXECUTABLE, operations)


def test_history_of_procedures_has_no_violation(operations, references):
    assert find_violations(operations, references) == []


def test_history_covers_a_drain_a_removal_a_recovery_and_model_versions(operations, references):
    counts = collections.Counter(operation.kind for operation in operations)
    assert (counts["departure"], counts["recover"]) == (2, 1)
    results = [each.result for each in operations if each.kind in ("drain", "resume")]
    assert Result.REFUSED not in results
    runs = [run for run in build_timelines(operations).values() if "model_files" in run.job]
    assert len({references[run.run_id].digests[0] for run in runs}) == len(runs) >= 2


def find_last(history, kind):
    return next(operation for operation in reversed(history.operations) if operation.kind == kind)


def leave_one_copy(history):
    holder = history.repeat_slices()[0]["holders"][0]
    departure = history.repeat_last("departure")
    disks = find_last(history, "inventory").request["digests_by_disk"]
    digests = list({digest for disk in disks for digest in disk})
    own_scan = {"time_s": departure.start_s, "digests": digests}
    departure.request |= {"node": holder, "own_scan": own_scan, "digests_by_disk": [digests]}


def fail_drain(history):
    find_last(history, "departure").request["response"] = {"exit_code": 3}


def undo_mode_change(history):
    name = history.repeat_last("resume").request["node"]
    for version, mode in enumerate(["active", "draining"]):
        members = history.repeat_last("cluster").response["nodes"]
        members[:] = [members[0] | {"name": name, "mode": mode, "mode_version": version}]


def remove_majority(history):
    find_last(history, "remove").result = Result.OK


def omit_run_from_recovery(history):
    find_last(history, "recover").response["runs"].clear()


def omit_slices_from_recovery(history):
    for entry in find_last(history, "recover").response["runs"]:
        entry["saved_count"] = 0


def delete_blob_in_recovery(history):
    find_last(history, "recover").response["digests_by_disk"][0].pop()


def expire_run_early(history):
    for submission in history.run.select_operations("submit"):
        submission.request["job"]["retention_days"] = 1
    history.repeat_last("status", Result.NOT_FOUND)


def solve_with_another_version(history):
    runs = [run for run in build_timelines(history.operations).values() if "model_files" in run.job]
    certificates = [
        each for run in runs for _, each in run.iterate_certificates() if each["slice_index"] == 0
    ]
    for certificate in certificates:
        certificate["sha256"] = certificates[0]["sha256"]


FALSIFICATIONS = {
    leave_one_copy: "check_departures",
    fail_drain: "check_departures",
    undo_mode_change: "check_mode_order",
    remove_majority: "check_minority_changes",
    omit_run_from_recovery: "check_recoveries",
    omit_slices_from_recovery: "check_recoveries",
    delete_blob_in_recovery: "check_recoveries",
    expire_run_early: "check_never_forgotten",
    solve_with_another_version: "check_fault_free_bytes",
}


@pytest.mark.parametrize("falsify", FALSIFICATIONS)
def test_falsified_history_is_detected(operations, references, falsify):
    end_s = operations[-1].end_s + 60
    history = Falsifier(operations, lambda run: run.get_earliest_deletion_time() > end_s)
    falsify(history)
    violations = find_violations(history.operations, references)
    assert FALSIFICATIONS[falsify] in {violation.check_name for violation in violations}
