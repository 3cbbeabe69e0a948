"""A fault of the host that also affects the repetition counts as the model's own behaviour."""

import pytest
from support.harness import Client, write_job
from support.model_builders import SLAB_JOB
from support.scenarios import assert_promise, known_issue
from support.transient_faults import (
    FAILING_COARSE_BODY,
    GROWING_STEP_BODY,
    JOB,
    NAN_SCREENING_BODY,
    inject_faults,
    run_job,
    summarize_status,
    write_faulty_model,
    write_model_with_changing_file,
)

FAILING_SCREENING_BODY = (
    "if first_step_index == 1300: assert not has_fault(self, is_screening); heat *= 1.3**50"
)


@known_issue("wrong-29")
def test_two_failed_solves_at_submission_keep_the_check_of_the_first_steps(
    start_cluster, model_directory, model_environment
):
    write_model_with_changing_file(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    with inject_faults(model_directory, 2):
        run_id = cluster.submit_by_http(SLAB_JOB)
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert_promise("give other bits" in str(status), status)


@known_issue("wrong-29")
@pytest.mark.parametrize(
    ("coarse_body", "fault_count"),
    [(FAILING_SCREENING_BODY, 2), (NAN_SCREENING_BODY, 1)],
    ids=["two-failures", "lasting-nan"],
)
def test_repeated_fault_in_a_screening_does_not_hide_a_false_growth_bound(
    start_cluster, model_directory, model_environment, coarse_body, fault_count
):
    write_faulty_model(model_directory, "instance", GROWING_STEP_BODY, coarse_body)
    cluster = start_cluster(2, environment=model_environment)
    with inject_faults(model_directory, fault_count):
        outcome = run_job(cluster)
    assert_promise(outcome == "error_bound_contradicted", outcome)


@known_issue("wrong-29")
def test_lasting_fault_of_a_coarse_solver_does_not_change_an_in_process_run(
    model_directory, model_environment, tmp_path
):
    write_faulty_model(model_directory, "instance", coarse_body=FAILING_COARSE_BODY)
    client = Client(environment=model_environment)
    arguments = ("run", write_job(tmp_path / "job.toml", **JOB), "--in-process")
    expected = summarize_status(client.read_json(*arguments))
    with inject_faults(model_directory):
        outcome = summarize_status(client.read_json(*arguments))
    assert_promise(outcome == expected, f"{outcome=}, {expected=}")


# The node of slice 13 must also have solved one of the slices 2 to 5.
@known_issue("wrong-29", is_race=True)
def test_lasting_fault_after_a_real_coarse_failure_does_not_change_the_outcome(
    start_cluster, model_directory, model_environment
):
    coarse_body = f"assert is_screening or not 100 < first_step_index < 600; {FAILING_COARSE_BODY}"
    write_faulty_model(model_directory, "all instances", coarse_body=coarse_body)
    cluster = start_cluster(2, "--solve-slots", 1, environment=model_environment)
    expected = run_job(cluster)
    with inject_faults(model_directory):
        outcome = run_job(cluster)
    assert_promise(outcome == expected, f"{outcome=}, {expected=}")
