#include "model_check/coarse_checks.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"
#include "scheme/selection/scheme_parameters.h"

namespace parareal::model_check {
namespace {

struct CoarseSolve {
  State output;
  double work;
  double duration_s;
};

// Includes the conversions to and from a reduced state.
Result<CoarseSolve> solve_coarse(ModelInstance& model, int solver_index, const Sample& sample) {
  const auto start_time = std::chrono::steady_clock::now();
  const bool is_reduced = model.get_reduced_value_count(solver_index) > 0;
  Result<State> state =
      is_reduced ? model.restrict_state(solver_index, sample.start_state) : sample.start_state;
  RETURN_IF_ERROR(state);
  const Result<double> work = model.advance_coarse(
      solver_index, *state, sample.steps.first_step_index, sample.steps.step_count);
  RETURN_IF_ERROR(work);
  if (is_reduced) state = model.prolong_state(solver_index, *state);
  RETURN_IF_ERROR(state);
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  return CoarseSolve{*std::move(state), *work, duration.count()};
}

Result<CoarseSolverReport> measure_solver(ModelInstance& model, const pb::Problem& problem,
                                          int solver_index, std::span<const Sample> samples,
                                          double slice_duration_s) {
  CoarseSolverReport report{.name = list_solver_names(model.get_info())[solver_index]};
  const auto sample_count = static_cast<double>(samples.size());
  for (const Sample& sample : samples) {
    const Result<CoarseSolve> first = solve_coarse(model, solver_index, sample);
    RETURN_IF_ERROR(first);
    const Result<CoarseSolve> second = solve_coarse(model, solver_index, sample);
    RETURN_IF_ERROR(second);
    if (!is_within_range(first->output)) {
      return make_error(ErrorCode::kModelFailure,
                        "coarse solver {} gave a non-finite value in slice {}", report.name,
                        sample.slice_index);
    }
    if (!is_bitwise_equal(first->output, second->output) || first->work != second->work) {
      return make_error(ErrorCode::kModelFailure,
                        "coarse solver {} gave two different results for slice {}; expected equal "
                        "output and work",
                        report.name, sample.slice_index);
    }
    report.max_defect = std::max(report.max_defect,
                                 compute_weighted_distance(problem, first->output, sample.output));
    report.cost_ratio += first->work / static_cast<double>(sample.steps.step_count) / sample_count;
    report.time_ratio += second->duration_s / slice_duration_s / sample_count;
  }
  return report;
}

}  // namespace

CoarseFinding check_coarse_solvers(ModelInstance& model, const pb::Problem& problem,
                                   std::span<const Sample> samples, double slice_duration_s) {
  constexpr const char* kName = "coarse_solvers";
  CoarseFinding result{{kName, Verdict::kPassed, "each is finite and repeatable"}, {}};
  const int solver_count = model.get_info().coarse_solver_count;
  if (model.get_coarse_solver_count() == 0)
    result.finding = {kName, Verdict::kSkipped, "the model has none"};
  for (int solver_index = 0; solver_index < solver_count; ++solver_index) {
    Result<CoarseSolverReport> report =
        measure_solver(model, problem, solver_index, samples, slice_duration_s);
    if (report) {
      result.solvers.push_back(*std::move(report));
    } else {
      result.finding = {kName, Verdict::kFailed, report.error().message};
    }
  }
  // The job's scheme does without an accuracy level that rejects its arguments.
  for (int index = solver_count; index < model.get_coarse_solver_count(); ++index) {
    const auto report = measure_solver(model, problem, index, samples, slice_duration_s);
    if (!report && !model.is_last_call_rejected())
      result.finding = {kName, Verdict::kFailed, report.error().message};
  }
  return result;
}

}  // namespace parareal::model_check
