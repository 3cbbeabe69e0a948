"""A short run under local faults has no violation, and each check detects a falsified history."""

import base64
import math
import struct

import pytest

from .checker import compute_references, find_violations, summarize_history
from .operations import Result
from .testing import EXECUTABLE, Falsifier, record_test_history
from .workload import Workload

WRONG_DIGEST = "0" * 64


@pytest.fixture(scope="module")
def operations(tmp_path_factory):
    return record_test_history(
        tmp_path_factory.mktemp("history"),
        Workload(slice_count=16, solve_duration_s=0.1, cost_mode="sleep"),
        analyst_count=10,
        run_load_phase=lambda operator: operator.create_fault_injector().inject_faults(
            duration_s=15
        ),
    )


@pytest.fixture(scope="module")
def references(operations):
    return compute_references(EXECUTABLE, operations)


def test_history_under_faults_has_no_violation(operations, references):
    assert find_violations(operations, references) == []


def test_history_covers_both_schedules_external_models_large_states_and_deletion(operations):
    summary = summarize_history(operations)
    assert summary["schedules"].keys() == {"throughput", "latency"}
    assert summary["models"].keys() > {"ocean-heat"}
    assert summary["grids"].keys() == {"16x16x6", "48x48x16", "96x96x16", "97x95x15", "23x17x3"}
    assert summary["tolerances"][0.0] > 0
    assert summary["operations"].keys() >= {"watch", "cancel", "delete", "fetch", "verify", "list"}
    assert summary["results"][Result.INDETERMINATE] > 0


def test_history_covers_runs_that_a_gang_has_split(operations):
    summary = summarize_history(operations)
    assert summary["methods"].keys() >= {"sequential", "single-sweep"}
    assert summary["split_runs"]


def test_history_covers_segments_with_and_without_splitting(operations):
    counts = summarize_history(operations)["segmented_runs"]
    assert counts["total"] > counts["without_splitting"] > 0
    assert counts["with_means"] > 0
    assert counts["with_jumps"] > 0


def report_incomplete_run_as_complete(history):
    history.repeat_last("status", accepted_count=1)


def understate_bound(history):
    history.repeat_slices()[-1]["error_bound"] = -1e-300


def exceed_tolerance(history):
    history.repeat_slices()[-1]["error_bound"] = 2 * history.run.job["tolerance"]


def return_nan_inside_slice(history):
    fetch = history.repeat_last("fetch")
    fetch.request["step"] = next(
        each.request["step"] for each in history.run.operations if "step" in each.request
    )
    fetch.response["files"]["step_states"] = [base64.b64encode(struct.pack("d", math.nan))]


def misreport_status_bound(history):
    history.repeat_last("status", error_bound=1.0)


def report_one_holder(history):
    del history.repeat_slices()[0]["holders"][1:]


def keep_one_disk(history):
    disks = history.repeat_last("inventory").request["digests_by_disk"]
    disks[:] = [list({digest for digests in disks for digest in digests})]


def lose_saved_slice(history):
    history.repeat_last("fetch", Result.REFUSED, exit_code=2)


def swap_slices(history):
    history.repeat_slices().reverse()


def omit_last_slice_from_watch(history):
    watch = history.repeat_last("watch", events=[{"event": "complete", "received_s": math.inf}])
    watch.request["from_slice"] = history.run.job["slices"] - 1


def change_certificate_digest(history):
    history.repeat_slices()[1]["sha256"] = WRONG_DIGEST


def count_repeated_solve(history):
    history.repeat_slices()[1]["work"] *= 2


def change_fetched_file(history):
    history.repeat_fetch()["slice_digests"][-1] = WRONG_DIGEST


def change_blob(history):
    history.repeat_last("blob", sha256=WRONG_DIGEST)


def omit_partial_label(history):
    history.repeat_fetch()["slice_digests"].pop()


def write_partial_result_unrequested(history):
    history.repeat_last("fetch", partial=True).response["files"]["has_partial_label"] = True


def crash_client(history):
    history.repeat_last("verify", Result.UNDOCUMENTED, exit_code=-11)


def forget_run(history):
    history.repeat_last("status", Result.NOT_FOUND)


def omit_run_from_list(history):
    history.repeat_last("list", runs=[])


def change_outcome(history):
    history.repeat_last("status", state="cancelled")


def return_old_state(history):
    history.repeat_last("status", state="running")


def return_old_slice_count(history):
    history.repeat_last("slices", accepted_count=0, slices=[])


def return_to_queue(history):
    history.repeat_last("status", state="queued", accepted_count=0)


def keep_deleted_blobs(history):
    history.repeat_last("delete")
    history.repeat_last("inventory")


def keep_two_copies_for_a_refused_continuation(history: Falsifier) -> None:
    digest = history.run.get_reported_slices(math.inf)[0]["sha256"]
    history.repeat_last("delete")
    job = {"predecessor_run_id": history.run.run_id, "predecessor_slice": 0}
    history.append_operation("continue", {"job": job}, Result.CONFLICT)
    history.repeat_last("inventory").request["digests_by_disk"] = [[digest], [digest]]


def leave_slice_degraded(history):
    history.repeat_last("status", degraded_slice_count=1)


def resurrect_run(history):
    history.repeat_last("delete")
    history.repeat_last("status")


def accept_conflicting_job(history):
    history.repeat_last("submit").request["job"]["steps"] += 1


def refuse_repeated_submission(history):
    history.repeat_last("submit", Result.CONFLICT)


def silence_node(history):
    api_url = history.repeat_last("cluster").response["nodes"][0]["api_url"]
    history.remove_operations(lambda each: each.kind == "status" and each.endpoint == api_url)


FALSIFICATIONS = {
    report_incomplete_run_as_complete: "check_completion",
    understate_bound: "check_error_bounds",
    exceed_tolerance: "check_error_bounds",
    return_nan_inside_slice: "check_error_bounds",
    misreport_status_bound: "check_status_bounds",
    report_one_holder: "check_holders",
    keep_one_disk: "check_disk_copies",
    lose_saved_slice: "check_results_readable",
    swap_slices: "check_slice_order",
    omit_last_slice_from_watch: "check_slice_order",
    change_certificate_digest: "check_fault_free_bytes",
    count_repeated_solve: "check_fault_free_bytes",
    change_fetched_file: "check_fault_free_bytes",
    change_blob: "check_fault_free_bytes",
    omit_partial_label: "check_completion",
    write_partial_result_unrequested: "check_fetch_labels",
    crash_client: "check_documented_errors",
    forget_run: "check_never_forgotten",
    omit_run_from_list: "check_always_listed",
    change_outcome: "check_single_outcome",
    return_old_state: "check_monotonic_reads",
    return_old_slice_count: "check_monotonic_reads",
    return_to_queue: "check_queued_state",
    keep_deleted_blobs: "check_deleted_blobs",
    keep_two_copies_for_a_refused_continuation: "check_deleted_blobs",
    leave_slice_degraded: "check_runs_end",
    resurrect_run: "check_permanent_deletion",
    accept_conflicting_job: "check_request_ids",
    refuse_repeated_submission: "check_request_ids",
    silence_node: "check_every_node_serves",
}


def test_repeating_true_responses_is_no_violation(operations, references):
    history = Falsifier(operations)
    for kind in ("status", "slices", "fetch", "submit", "list", "cluster", "inventory"):
        history.repeat_last(kind)
    assert find_violations(history.operations, references) == []


@pytest.mark.parametrize("falsify", FALSIFICATIONS)
def test_falsified_history_is_detected(operations, references, falsify):
    history = Falsifier(operations)
    falsify(history)
    violations = find_violations(history.operations, references)
    assert FALSIFICATIONS[falsify] in {violation.check_name for violation in violations}
