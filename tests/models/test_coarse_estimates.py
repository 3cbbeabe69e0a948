"""Accuracy levels and estimates that fail."""

from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import Client
from support.model_builders import compile_library

# Its solver 1 is an accuracy level, and always gives NaN.
DECAY_SOURCE = """
#include <math.h>
#include <parareal/model.h>
static const double kRate = 1e-4;
static int64_t count_steps(int32_t solver_index, int64_t step_count) {
  return solver_index == 1 ? step_count / 20 + 1 : 1;
}
static int32_t create(const PararealConfig* config, PararealModelInfo* info, void** instance) {
  *info = (PararealModelInfo){
      .value_count = 1, .minimum_value = -2, .maximum_value = 2, .coarse_solver_count = 1,
      .coarse_solvers = {{"one-step", 0.01, 0}}, .accuracy_level_count = 1};
  return 0;
}
static int32_t write_initial_state(void* instance, double* state) {
  *state = 1;
  return 0;
}
static int32_t advance_fine(void* instance, double* state, int64_t step_index, int64_t step_count) {
  for (int64_t index = 0; index < step_count; ++index) *state *= 1 - kRate;
  return 0;
}
static int32_t advance_coarse(void* instance, int32_t solver_index, double* state,
                              int64_t step_index, int64_t step_count, double* work) {
  *state = solver_index == 1 ? NAN : *state / (1 + kRate * step_count);
  *work = count_steps(solver_index, step_count);
  return 0;
}
static int32_t estimate_coarse(void* instance, int32_t solver_index, int64_t step_index,
                               int64_t step_count, double* work, double* defect) {
  *work = count_steps(solver_index, step_count);
  *defect = kRate * kRate * step_count * step_count / *work / 2;
  return 0;
}
static int32_t get_error_bounds(void* instance, int64_t step_index, int64_t step_count,
                                double* lipschitz_bound, double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 1e-15 * step_count;
  return 0;
}
const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {
      .abi_version = PARAREAL_MODEL_ABI_VERSION, .name = "decay", .version = "1", .create = create,
      .write_initial_state = write_initial_state, .advance_fine = advance_fine,
      .advance_coarse = advance_coarse, .estimate_coarse = estimate_coarse,
      .get_error_bounds = get_error_bounds};
  return &model;
}
"""
REJECTION = "  if (solver_index == 1) return PARAREAL_REJECTED;\n"


@pytest.fixture
def job_keys(tmp_path: Path) -> dict[str, object]:
    model = {"source": str(tmp_path / "decay.so")}
    return {"steps": 20_000, "slices": 64, "tolerance": 3e-3, "model": model}


@pytest.mark.parametrize("is_rejected", [False, True])
def test_model_check_fails_only_an_undeclared_failure_of_an_accuracy_level(
    client: Client, make_job: Callable[..., Path], tmp_path: Path, is_rejected: bool
) -> None:
    statement = "  *state = solver_index"
    source = DECAY_SOURCE.replace(statement, REJECTION + statement) if is_rejected else DECAY_SOURCE
    compile_library(tmp_path / "decay.so", source)
    report = client.read_json("model", "check", make_job(), exit_code=int(not is_rejected))
    verdicts = {check["name"]: check["verdict"] for check in report["checks"]}
    assert verdicts["coarse_solvers"] == ("passed" if is_rejected else "failed")


@pytest.mark.parametrize("condition", ["solver_index == 1", "1"])
@pytest.mark.parametrize("tolerance", [3e-3, 0])
def test_job_runs_without_the_solvers_whose_estimates_are_rejected(
    client: Client, make_job: Callable[..., Path], tmp_path: Path, condition: str, tolerance: float
) -> None:
    rejection = f"  if ({condition}) return PARAREAL_REJECTED;\n"
    compile_library(
        tmp_path / "decay.so", DECAY_SOURCE.replace("  *defect =", rejection + "  *defect =")
    )
    job_path = make_job(tolerance=tolerance)
    status = client.read_json("run", job_path, "--in-process", "--raw", tmp_path / "raw")
    assert status["state"] == "complete"
    assert (status["error_bound"] > 0) == (tolerance > 0 and condition != "1")
