"""Only a declared failure of a model's call counts as the model's own behaviour."""

import pytest
from support.harness import Client, write_job
from support.model_builders import (
    PYTHON_NODE_HEADER,
    SLAB_JOB,
    compile_slab_plugin,
    write_slab_python_model,
)
from support.transient_faults import (
    FAILING_COARSE_BODY,
    GROWING_STEP_BODY,
    JOB,
    MEMBERS,
    NAN_SCREENING_BODY,
    count_model_starts,
    inject_faults,
    run_job,
    summarize_status,
    write_faulty_model,
)

FAILING_SCREENING_BODY = (
    "if first_step_index == 1300: assert not has_fault(self, is_screening); heat *= 1.3**50"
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


def test_coarse_solver_that_always_rejects_does_not_cost_a_worker_per_solve(
    start_cluster, model_directory, model_environment
):
    # No further process fits into the budget of a sample's repetition, which would start up to 7.
    write_faulty_model(model_directory, "call", coarse_body="1 / 0", creation_time_s=0.5)
    cluster = start_cluster(2, "--solve-slots", 1, environment=model_environment)
    cluster.wait_for_state(cluster.submit_by_http(JOB | {"steps": 6400, "slices": 64}), "complete")
    assert count_model_starts(model_directory) < 16


@pytest.mark.parametrize(
    ("scope", "coarse_body", "fault_count"),
    [
        ("call", NAN_SCREENING_BODY, 1),
        ("instance", NAN_SCREENING_BODY, 1),
        ("instance", FAILING_SCREENING_BODY, 2),
    ],
    ids=["nan", "lasting-nan", "two-failures"],
)
def test_fault_in_a_screening_does_not_hide_a_false_growth_bound(
    start_cluster, model_directory, model_environment, scope, coarse_body, fault_count
):
    write_faulty_model(model_directory, scope, GROWING_STEP_BODY, coarse_body)
    cluster = start_cluster(2, environment=model_environment)
    with inject_faults(model_directory, fault_count):
        assert run_job(cluster) == "error_bound_contradicted"


@pytest.mark.parametrize(
    "body",
    [
        {"step_body": "assert not has_fault(self, (first_step_index, step_count) == (1500, 1))"},
        {"coarse_body": FAILING_COARSE_BODY},
    ],
    ids=["probe", "coarse"],
)
@pytest.mark.parametrize("scope", ["call", "instance"])
def test_fault_does_not_change_an_in_process_run(
    model_directory, model_environment, tmp_path, body, scope
):
    write_faulty_model(model_directory, scope, **body)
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


def test_lasting_fault_after_a_rejection_does_not_change_the_outcome(
    start_cluster, model_directory, model_environment
):
    coarse_body = f"1 / (is_screening or not 100 < first_step_index < 600); {FAILING_COARSE_BODY}"
    write_faulty_model(model_directory, "all instances", coarse_body=coarse_body)
    cluster = start_cluster(2, "--solve-slots", 1, environment=model_environment)
    work_ratio, error_bound = run_job(cluster)
    with inject_faults(model_directory):
        assert run_job(cluster) == (work_ratio, error_bound)


def test_failures_of_one_node_do_not_fail_the_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    # The first node that reaches step 400 becomes the faulty one.
    header = f"""{PYTHON_NODE_HEADER}
import contextlib

def check_node():
    node_id = get_parent_id(get_parent_id(os.getppid()))
    with contextlib.suppress(FileExistsError):
        os.symlink(node_id, "{tmp_path}/faulty-node")
    assert os.readlink("{tmp_path}/faulty-node") != node_id
"""
    write_slab_python_model(model_directory, "step_index >= 400 and check_node()", header=header)
    cluster = start_cluster(3, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB | {"steps": 800})
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert status["state"] == "complete", status["error"]
    assert int((tmp_path / "faulty-node").readlink().name) in [
        node["pid"] for node in cluster.nodes
    ]


@pytest.mark.parametrize(
    ("fine_body", "code", "cause"),
    [
        ("return PARAREAL_REJECTED;", "model_failure", "returned PARAREAL_REJECTED"),
        ("return 3;", "worker_failure", "status=3; expected 0, or PARAREAL_REJECTED"),
        ("state[0] /= state[1];", "worker_failure", "non-finite value; expected finite values, or"),
    ],
)
def test_error_of_the_run_shows_whether_the_failure_was_declared(
    start_cluster, model_directory, model_environment, fine_body, code, cause
):
    compile_slab_plugin(model_directory, f'puts("negative mass"); {fine_body}')
    cluster = start_cluster(2, environment=model_environment)
    error = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "failed")["error"]
    assert error["code"] == code
    assert cause in error["message"]
    assert "negative mass" in error["message"]


def test_creation_does_not_count_toward_the_solve_timeout(
    start_cluster, model_directory, model_environment
):
    members = MEMBERS.replace("COARSE_BODY", "1 / (first_step_index != 300)")
    write_slab_python_model(model_directory, "pass", "time.sleep(2)", "", members)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(JOB | {"splitting": False, "solve_timeout_s": 1})
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert status["state"] == "complete", status["error"]


def test_creation_has_its_own_timeout(start_cluster, model_directory, model_environment):
    compile_slab_plugin(model_directory, create_body="sleep(2);")
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB | {"create_timeout_s": 0.1})
    assert "create_timeout_s=0.1" in cluster.wait_for_state(run_id, "failed")["error"]["message"]
