"""A history with compute nodes, data sets, delivery, thinning, run control and command models."""

import collections
from collections.abc import Callable
from typing import Any

import pytest

from .checker import compute_references, find_violations, summarize_history
from .local_cluster import ClusterOptions
from .operations import Operation, Result
from .oracle import Reference
from .testing import EXECUTABLE, Falsifier, record_test_history
from .timeline import RunTimeline, build_timelines, is_successful
from .workload import Workload

WRONG_DIGEST = "0" * 64
References = dict[str, Reference]


@pytest.fixture(scope="module")
def operations(tmp_path_factory: pytest.TempPathFactory) -> list[Operation]:
    return record_test_history(
        tmp_path_factory.mktemp("night"),
        Workload(12, 0.1, "sleep", largest_grid=(24, 24, 8), has_night_keys=True),
        analyst_count=8,
        run_load_phase=lambda operator: operator.inject_night_faults(duration_s=10),
        cluster_options=ClusterOptions(5, 2, 200, compute_node_count=3, max_started_run_count=6),
    )


@pytest.fixture(scope="module")
def references(operations: list[Operation]) -> References:
    return compute_references(EXECUTABLE, operations)


def test_history_of_a_night_has_no_violation(
    operations: list[Operation], references: References
) -> None:
    assert find_violations(operations, references) == []


def test_history_covers_each_capability(operations: list[Operation]) -> None:
    counts = collections.Counter(each.kind for each in operations if is_successful(each))
    assert counts.keys() >= {"import", "store", "hold", "command_fetch", "logs", "revoke_token"}
    assert summarize_history(operations)["thinned_runs"] > 0


def is_thinned_and_delivered(run: RunTimeline) -> bool:
    return (
        "deliver_to" in run.job
        and run.may_release(0)
        and not run.select_operations("hold", "retry")
    )


def find_last(history: Falsifier, kind: str) -> Operation:
    return next(
        each for each in reversed(history.operations) if each.kind == kind and is_successful(each)
    )


def repeat_store(history: Falsifier) -> dict[str, Any]:
    series: dict[str, Any] = history.repeat_last("store").response["main"]
    return series


def release_last_state(history: Falsifier) -> None:
    history.repeat_slices()[-1]["released"] = True


def release_state_of_running_run(history: Falsifier) -> None:
    history.repeat_slices()
    history.repeat_last("status", state="running", accepted_count=2)


def omit_kept_state_from_fetch(history: Falsifier) -> None:
    history.repeat_fetch()["omitted_indexes"].append(history.run.job["slices"] - 1)


def undo_thinning(history: Falsifier) -> None:
    history.repeat_last("status", thinned_slice_count=0)


def lose_blob(history: Falsifier, digest: str) -> None:
    for digests in history.repeat_last("inventory").request["digests_by_disk"]:
        digests[:] = set(digests) - {digest}


def lose_kept_state(history: Falsifier) -> None:
    lose_blob(history, history.repeat_slices()[-1]["sha256"])


def lose_initial_state(history: Falsifier) -> None:
    lose_blob(history, history.repeat_slices()[0]["start_sha256"])


def refuse_continuation_of_kept_state(history: Falsifier) -> None:
    job = {"predecessor_run_id": history.run.run_id}
    job["predecessor_slice"] = history.run.job["slices"] - 1
    history.append_operation("continue", {"job": job}, Result.CONFLICT)


def deliver_wrong_record(history: Falsifier) -> None:
    repeat_store(history)["record_digests"][0] = None


def shorten_delivered_result(history: Falsifier) -> None:
    repeat_store(history)["record_digests"].pop()


def label_delivered_result_partial(history: Falsifier) -> None:
    repeat_store(history)["result_status"] = "partial"


def make_compute_node_a_holder(history: Falsifier) -> None:
    history.repeat_last("status", record_holders=["compute-0"])


def crash_compute_node(history: Falsifier) -> None:
    history.append_operation("compute_exit", {"node": "compute-0", "exit_code": -11})


def damage_data_set(history: Falsifier) -> None:
    for read in (each for each in history.operations if each.kind == "data_set" and each.is_ok):
        read.response["state"] = "damaged"


def delete_needed_data_set(history: Falsifier) -> None:
    for deletion in (each for each in history.operations if each.kind == "delete_data_set"):
        deletion.result = Result.OK


def forget_update(history: Falsifier) -> None:
    status = history.repeat_last("status")
    request = {"run_id": history.run.run_id, "priority": "urgent"}
    history.append_operation("update", request, **status.response)
    history.repeat_last("status", priority="low")


def retry_twice(history: Falsifier) -> None:
    status = history.repeat_last("status").response
    for run in list(build_timelines(history.operations).values())[:2]:
        fields = status | {"run_id": run.run_id, "reused_slice_count": status["slice_count"]}
        history.append_operation("retry", {"source_id": history.run.run_id}, **fields)


def overtake_queued_run(history: Falsifier) -> None:
    submission = history.repeat_last("submit", run_id="later", accepted_count=1)
    submission.request["job"] = history.run.job | {"name": "later"}
    for _ in range(10):
        history.repeat_last("status", state="queued", accepted_count=0)


def return_to_queue_after_release(history: Falsifier) -> None:
    status = history.repeat_last("status").response
    for kind in ("hold", "release"):
        history.append_operation(kind, {"run_id": history.run.run_id}, **status)
    for state in ("running", "queued"):
        history.repeat_last("status", state=state)


def change_command_output(history: Falsifier) -> None:
    digests = find_last(history, "command_fetch").response["file_digests"]
    digests[next(iter(digests))] = WRONG_DIGEST


def omit_delivered_file(history: Falsifier) -> None:
    find_last(history, "store_files").response["file_digests"].popitem()


def log_line_of_another_run(history: Falsifier) -> None:
    entry = {"slice_index": 0, "text": "increment 0 ends at step 3\n"}
    find_last(history, "logs").response["entries"].append(entry)


def accept_revoked_token(history: Falsifier) -> None:
    name = find_last(history, "revoke_token").request["token_name"]
    role = find_last(history, "issue_token").request["role"]
    history.append_operation("identity", {"token_name": name}, name=name, role=role)


def refuse_valid_token(history: Falsifier) -> None:
    history.append_operation("issue_token", {"name": "valid", "role": "viewer"})
    history.append_operation("identity", {"token_name": "valid"}, Result.REFUSED)


def cancel_foreign_run(history: Falsifier) -> None:
    history.append_operation("foreign_cancel", {"target_id": history.run.run_id})


FALSIFICATIONS: dict[Callable[[Falsifier], None], str] = {
    release_last_state: "check_released_states",
    release_state_of_running_run: "check_released_states",
    omit_kept_state_from_fetch: "check_released_states",
    undo_thinning: "check_released_states",
    lose_kept_state: "check_disk_copies",
    lose_initial_state: "check_thinned_disks",
    refuse_continuation_of_kept_state: "check_continuations",
    deliver_wrong_record: "check_delivered_content",
    shorten_delivered_result: "check_delivered_content",
    label_delivered_result_partial: "check_delivery_order",
    make_compute_node_a_holder: "check_compute_nodes",
    crash_compute_node: "check_compute_nodes",
    damage_data_set: "check_data_sets",
    delete_needed_data_set: "check_data_sets",
    forget_update: "check_control_changes",
    return_to_queue_after_release: "check_queued_state",
    retry_twice: "check_retries",
    overtake_queued_run: "check_queue_order",
    change_command_output: "check_command_runs",
    omit_delivered_file: "check_command_runs",
    log_line_of_another_run: "check_logs",
    accept_revoked_token: "check_tokens",
    refuse_valid_token: "check_tokens",
    cancel_foreign_run: "check_tokens",
}


@pytest.mark.parametrize("falsify", FALSIFICATIONS)
def test_falsified_history_is_detected(
    operations: list[Operation], references: References, falsify: Callable[[Falsifier], None]
) -> None:
    history = Falsifier(operations, is_thinned_and_delivered)
    falsify(history)
    reference = references[history.run.run_id]
    violations = find_violations(history.operations, references | {"later": reference})
    assert FALSIFICATIONS[falsify] in {violation.check_name for violation in violations}
