#include "scheme/selection/problem_completion.h"

#include <vector>

#include "common/limits.h"
#include "scheme/certificate/certificate.h"
#include "scheme/model/model_instance.h"
#include "scheme/model/state_description.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/ocean_defaults.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/method_choice.h"
#include "scheme/selection/model_id.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal {
namespace {

Result<void> set_growth_bounds(ModelInstance& model, pb::Problem& problem) {
  problem.clear_error_bounds();
  if (model.get_model().get_error_bounds == nullptr) return {};
  pb::ErrorBounds& bounds = *problem.mutable_error_bounds();
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    const StepRange range = get_step_range(problem, slice_index);
    const Result<GrowthBound> growth =
        model.get_growth_bound(range.first_step_index, range.step_count);
    RETURN_IF_ERROR(growth);
    bounds.add_lipschitz_bounds(growth->lipschitz_bound);
    bounds.add_rounding_bounds(growth->rounding_bound);
  }
  return {};
}

// `upfront_budget` is the fraction of the tolerance that is available from slice 0 on.
void set_budgets(double upfront_budget, pb::Problem& problem) {
  if (!problem.has_error_bounds()) return;
  std::vector<GrowthBound> growth_bounds;
  std::vector<double> cumulative_tolerances;
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    const double remaining_fraction =
        static_cast<double>(problem.slice_count() - 1 - slice_index) / problem.slice_count();
    growth_bounds.push_back(get_growth_bound(problem, slice_index));
    cumulative_tolerances.push_back(problem.tolerance() *
                                    (1 - (1 - upfront_budget) * remaining_fraction));
  }
  const std::vector<double> budgets = compute_budgets(growth_bounds, cumulative_tolerances);
  problem.mutable_error_bounds()->mutable_budgets()->Assign(budgets.begin(), budgets.end());
}

void set_split_limits(const ModelInstance& model, pb::Problem& problem) {
  problem.set_slots_per_solve(model.get_info().slots_per_solve);
  problem.clear_max_tile_count();
  problem.clear_split_solver_indexes();
  const int max_tile_count = get_max_tile_count(model.get_info().tiling);
  // A gang's driver holds several states, and sends each tile in one frame.
  const bool is_too_large =
      model.get_info().value_count * int64_t{sizeof(double)} > kMaxBlobSizeBytes;
  if (problem.is_splitting_disabled() || problem.slots_per_solve() > 1 || max_tile_count < 2 ||
      is_too_large)
    return;
  problem.set_max_tile_count(max_tile_count);
  for (int index = 0; index < model.get_coarse_solver_count(); ++index) {
    if (model.can_split_solver(index)) problem.add_split_solver_indexes(index);
  }
}

Result<void> set_state_layout(std::span<const ModelField> fields, pb::Problem& problem) {
  const std::span variables =
      fields.first(std::ranges::count(fields, PARAREAL_FIELD_STATE, &ModelField::role));
  for (const pb::VariableTolerance& entry : problem.variable_tolerances()) {
    if (std::ranges::count(variables, entry.name(), &ModelField::name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown key tolerances.{}; the model describes no such state variable",
                      entry.name());
  }
  const std::vector<int64_t> shape = get_state_shape(fields);
  problem.mutable_state_shape()->Assign(shape.begin(), shape.end());
  problem.set_state_units(variables.size() == 1 ? variables.front().units : "");
  problem.clear_state_variables();
  if (variables.size() == 1 && problem.variable_tolerances().empty()) return {};
  for (const ModelField& field : variables) {
    pb::StateVariable& variable = *problem.add_state_variables();
    variable.set_name(field.name);
    variable.set_units(field.units);
    variable.mutable_shape()->Assign(field.shape.begin(), field.shape.end());
  }
  return {};
}

}  // namespace

Result<void> complete_problem(ModelInstance& model, pb::Problem& problem) {
  RETURN_IF_ERROR(validate_problem(problem));
  problem.set_tolerance(problem.tolerance() + 0.0);  // Turns -0.0 into +0.0.
  set_split_limits(model, problem);
  RETURN_IF_ERROR(set_growth_bounds(model, problem));
  set_budgets(/*upfront_budget=*/1, problem);
  Result<pb::SchemeParameters> scheme = choose_scheme_parameters(model, problem);
  RETURN_IF_ERROR(scheme);
  *problem.mutable_scheme() = *std::move(scheme);
  problem.mutable_scheme()->set_checks_model_arrays(problem.model().has_bundle());
  problem.mutable_model()->set_version(model.get_model().version);
  problem.mutable_model()->set_coarse_version(get_coarse_version(model.get_model()));
  *problem.mutable_model()->mutable_parameters() = model.get_parameters();
  problem.mutable_model()->mutable_optional_keys()->Assign(model.get_unread_keys().begin(),
                                                           model.get_unread_keys().end());
  normalize_ocean_keys(problem);
  problem.set_state_size_bytes(model.get_info().value_count * int64_t{sizeof(double)});
  const Result<std::vector<ModelField>> fields = model.describe_fields();
  RETURN_IF_ERROR(fields);
  RETURN_IF_ERROR(set_state_layout(*fields, problem));
  apply_default_sampling(model.get_info(), problem);
  RETURN_IF_ERROR(complete_output_plan(*fields, model.get_info().step_duration_s, problem));
  set_budgets(problem.scheme().upfront_budget(), problem);
  return model.check_results();
}

}  // namespace parareal
