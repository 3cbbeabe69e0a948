#include "scheme/selection/problem_completion.h"

#include <algorithm>

#include "scheme/certificate/certificate.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_parameters.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal {
namespace {

Result<void> set_error_bounds(ModelInstance& model, pb::Problem& problem) {
  problem.clear_error_bounds();
  if (model.get_model().get_error_bounds == nullptr) return {};
  pb::ErrorBounds& bounds = *problem.mutable_error_bounds();
  std::vector<GrowthBound> growth_bounds;
  std::vector<double> cumulative_tolerances;
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    const StepRange range = get_step_range(problem, slice_index);
    const Result<GrowthBound> growth =
        model.get_growth_bound(range.first_step_index, range.step_count);
    RETURN_IF_ERROR(growth);
    growth_bounds.push_back(*growth);
    bounds.add_lipschitz_bounds(growth->lipschitz_bound);
    bounds.add_rounding_bounds(growth->rounding_bound);
    cumulative_tolerances.push_back(
        std::min(compute_cumulative_tolerance(problem, slice_index), problem.tolerance()));
  }
  for (const double budget : compute_budgets(growth_bounds, cumulative_tolerances))
    bounds.add_budgets(budget);
  return {};
}

void set_split_limits(const ModelInstance& model, pb::Problem& problem) {
  problem.set_slots_per_solve(model.get_info().slots_per_solve);
  problem.clear_max_tile_count();
  problem.clear_split_solver_indexes();
  const int max_tile_count = get_max_tile_count(model.get_info().tiling);
  if (problem.is_splitting_disabled() || problem.slots_per_solve() > 1 || max_tile_count < 2)
    return;
  problem.set_max_tile_count(max_tile_count);
  for (int index = 0; index < model.get_info().coarse_solver_count; ++index) {
    if (model.can_split_solver(index)) problem.add_split_solver_indexes(index);
  }
}

}  // namespace

Result<void> complete_problem(ModelInstance& model, pb::Problem& problem) {
  RETURN_IF_ERROR(validate_problem(problem));
  problem.set_tolerance(problem.tolerance() + 0.0);  // Turns -0.0 into +0.0.
  set_split_limits(model, problem);
  Result<pb::SchemeParameters> scheme = choose_scheme_parameters(model.get_info(), problem);
  RETURN_IF_ERROR(scheme);
  *problem.mutable_scheme() = *std::move(scheme);
  problem.mutable_model()->set_version(model.get_model().version);
  problem.mutable_model()->set_coarse_version(get_coarse_version(model.get_model()));
  *problem.mutable_model()->mutable_parameters() = model.get_parameters();
  problem.set_state_size_bytes(model.get_info().value_count * int64_t{sizeof(double)});
  const Result<std::vector<ModelField>> fields = model.describe_fields();
  RETURN_IF_ERROR(fields);
  problem.mutable_state_shape()->Assign(fields->front().shape.begin(), fields->front().shape.end());
  problem.set_state_units(fields->front().units);
  return set_error_bounds(model, problem);
}

std::vector<std::string> get_problem_warnings(const pb::Problem& problem) {
  const auto describe_serial_run = [](std::string_view cause) {
    return std::vector{fmt::format(
        "{}, so the slices are solved one after another: the result is bitwise equal to the "
        "serial solve and takes serial time",
        cause)};
  };
  const std::string& model_name = problem.model().name();
  if (problem.slice_count() == 1) return {};
  if (problem.tolerance() == 0) return describe_serial_run("tolerance=0 allows no error");
  if (!problem.has_error_bounds()) {
    return describe_serial_run(fmt::format(
        "model {} declares no bound on the growth of errors (a chaotic model has no useful one)",
        model_name));
  }
  const pb::Fallback fallback = problem.scheme().fallback();
  if (fallback == pb::FALLBACK_SERIAL) {
    return describe_serial_run(fmt::format(
        "the coarse solver of model {} costs nearly as much as its fine solver with steps={} and "
        "slices={} (set scheme.method to iterate anyway)",
        model_name, problem.step_count(), problem.slice_count()));
  }
  if (problem.scheme().coarse_solver_index() < 0) {
    return describe_serial_run(fmt::format("model {} has no coarse solver", model_name));
  }
  const auto serial_slice_count = std::ranges::count(problem.error_bounds().budgets(), 0.0);
  if (serial_slice_count == 0) {
    if (fallback == pb::FALLBACK_NONE || problem.schedule() != pb::SCHEDULE_LATENCY) return {};
    return {fmt::format(
        "schedule=latency cannot gain with steps={} and slices={}, so the run uses the throughput "
        "schedule (set scheme.method to keep the latency schedule)",
        problem.step_count(), problem.slice_count())};
  }
  const GrowthBound growth = get_growth_bound(problem, problem.slice_count() - 1);
  return {fmt::format(
      "tolerance={} leaves no error budget for the first {} of {} slices, which take serial time: "
      "in each slice, model {} may magnify an error {:.3g} times and add {:.3g} of rounding",
      problem.tolerance(), serial_slice_count, problem.slice_count(), model_name,
      growth.lipschitz_bound, growth.rounding_bound)};
}

}  // namespace parareal
