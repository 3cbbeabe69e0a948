"""A transient failure of a model call does not count as the model's own behaviour."""

import pytest
from support.harness import Client, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.transient_faults import (
    FAILING_COARSE_BODY,
    GROWING_STEP_BODY,
    JOB,
    NAN_SCREENING_BODY,
    count_model_starts,
    inject_faults,
    run_job,
    summarize_status,
    write_faulty_model,
    write_model_with_changing_file,
)

ESTIMATING_HEADER = """
static const double kCosts[] = {0.002, 0.1, 0.05}, kDefects[] = {1e-5, 1e-11, 1e-10};
static int32_t advance_coarse(void* instance, int32_t index, double* state,
                              int64_t first_step_index, int64_t step_count, double* work) {
  state[0] += (1 + kDefects[index]) * step_count;
  *work = kCosts[index] * step_count;
  return 0;
}
static int32_t get_error_bounds(void* instance, int64_t first_step_index, int64_t step_count,
                                double* lipschitz_bound, double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 1e-9;
  return 0;
}
static int32_t estimate_coarse(void* instance, int32_t index, int64_t first_step_index,
                               int64_t step_count, double* work, double* defect) {
  *work = kCosts[index] * step_count;
  *defect = kDefects[index] * step_count;
  return step_count > 1000 && rmdir(FAULT_PATH) == 0;
}
"""


def test_failed_solve_at_submission_keeps_the_check_of_the_first_steps(
    start_cluster, model_directory, model_environment
):
    write_model_with_changing_file(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    with inject_faults(model_directory):
        run_id = cluster.submit_by_http(SLAB_JOB)
    assert "give other bits" in str(cluster.wait_for_state(run_id, "complete", "failed"))


@pytest.mark.parametrize(
    "body",
    [
        {"step_body": "assert not has_fault(self, step_index == 1399)"},
        {"coarse_body": FAILING_COARSE_BODY},
    ],
    ids=["fine", "coarse"],
)
def test_fault_in_every_worker_does_not_change_the_outcome(
    start_cluster, model_directory, model_environment, body
):
    write_faulty_model(model_directory, "all instances", **body)
    cluster = start_cluster(2, "--solve-slots", 4, environment=model_environment)
    expected = run_job(cluster)
    with inject_faults(model_directory):
        assert run_job(cluster) == expected


def test_coarse_solver_that_always_fails_does_not_cost_a_worker_per_solve(
    start_cluster, model_directory, model_environment
):
    write_faulty_model(model_directory, "call", coarse_body="heat *= np.nan")
    cluster = start_cluster(2, "--solve-slots", 1, environment=model_environment)
    cluster.wait_for_state(cluster.submit_by_http(JOB | {"steps": 6400, "slices": 64}), "complete")
    assert count_model_starts(model_directory) < 16


def test_non_finite_output_in_a_screening_does_not_hide_a_false_growth_bound(
    start_cluster, model_directory, model_environment
):
    write_faulty_model(model_directory, "call", GROWING_STEP_BODY, NAN_SCREENING_BODY)
    cluster = start_cluster(2, environment=model_environment)
    with inject_faults(model_directory):
        assert run_job(cluster) == "error_bound_contradicted"


@pytest.mark.parametrize(
    "body",
    [
        {"step_body": "assert not has_fault(self, (first_step_index, step_count) == (1500, 1))"},
        {"coarse_body": FAILING_COARSE_BODY},
    ],
    ids=["probe", "coarse"],
)
def test_fault_does_not_change_an_in_process_run(
    model_directory, model_environment, tmp_path, body
):
    write_faulty_model(model_directory, "call", **body)
    client = Client(environment=model_environment)
    arguments = ("run", write_job(tmp_path / "job.toml", **JOB), "--in-process")
    expected = summarize_status(client.read_json(*arguments))
    with inject_faults(model_directory):
        assert summarize_status(client.read_json(*arguments)) == expected


def test_failed_estimate_for_a_segment_does_not_change_the_scheme(
    start_cluster, model_directory, model_environment, tmp_path
):
    fault_path = tmp_path / "fault"
    compile_slab_plugin(
        model_directory,
        header=ESTIMATING_HEADER.replace("FAULT_PATH", f'"{fault_path}"'),
        members=".advance_coarse = advance_coarse, .get_error_bounds = get_error_bounds, "
        ".estimate_coarse = estimate_coarse",
        create_body="info->coarse_solver_count = 1; info->accuracy_level_count = 2;"
        'info->coarse_solvers[0] = (PararealCoarseSolver){"long-step", 0.002};',
    )
    cluster = start_cluster(2, environment=model_environment)
    job = JOB | {"steps": 64000, "slices": 64}
    expected = run_job(cluster, job)
    fault_path.mkdir()
    assert run_job(cluster, job) == expected
    assert not fault_path.exists()
