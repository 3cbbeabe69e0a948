#include "worker/loader/built_in_model.h"

#include <algorithm>

#include "common/input_parts.h"
#include "ocean_heat/ocean_heat.h"
#include "ocean_heat/problem/inputs.h"
#include "ocean_heat/problem/new_job_checks.h"
#include "scheme/model/model_instance.h"

namespace parareal {
namespace {

bool is_new_ocean_problem(const pb::Problem& problem) {
  return !problem.has_scheme() && problem.model().name() == ocean_heat::get_model().name;
}

bool is_time_input(std::string_view name) { return name.ends_with("_times"); }

// The first record of boundary_temperature determines the open edges.
bool may_affect_currents(std::string_view name) {
  if (name.starts_with("boundary_temperature"))
    return !is_later_part(name) && !is_time_input(name) &&
           !name.ends_with(ocean_heat::kSummarySuffix);
  return !name.starts_with("surface_");
}

// The configuration has only the inputs whose names satisfy `is_selected`. It has no series: the
// first record of the boundary replaces its series.
Result<void> visit_selected_inputs(
    const pb::Problem& problem, const InputLoader& load_input,
    bool (*is_selected)(std::string_view),
    const std::function<Result<void>(const PararealConfig&)>& visit_config) {
  pb::Problem selection = problem;
  selection.mutable_model()->clear_inputs();
  const bool has_boundary_series =
      std::ranges::any_of(problem.model().inputs(), [](const pb::ModelInput& input) {
        return input.is_series() && input.name() == "boundary_temperature";
      });
  std::vector<std::span<const double>> arrays;
  for (int index = 0; index < problem.model().inputs_size(); ++index) {
    const pb::ModelInput& input = problem.model().inputs(index);
    if (input.is_series() || !is_selected(input.name())) continue;
    const Result<std::span<const double>> values = load_input(index);
    RETURN_IF_ERROR(values);
    *selection.mutable_model()->add_inputs() = input;
    if (input.name() == ocean_heat::kFirstBoundaryRecordName && has_boundary_series)
      selection.mutable_model()->mutable_inputs()->rbegin()->set_name("boundary_temperature");
    arrays.push_back(*values);
  }
  return visit_model_config(selection, arrays, visit_config);
}

}  // namespace

const PararealModel& get_built_in_model() { return ocean_heat::get_model(); }

Result<void> check_built_in_inputs(const pb::Problem& problem, const InputLoader& load_input) {
  const auto has_input = [&](std::string_view name) {
    return std::ranges::count(problem.model().inputs(), name, &pb::ModelInput::name) > 0;
  };
  if (!is_new_ocean_problem(problem) ||
      !(has_input("eastward_velocity") || has_input("northward_velocity"))) {
    return {};
  }
  return visit_selected_inputs(problem, load_input, may_affect_currents,
                               ocean_heat::check_current_divergence);
}

Result<void> check_built_in_job(const pb::Problem& problem, const InputLoader& load_input,
                                bool has_own_start_date) {
  if (!is_new_ocean_problem(problem)) return {};
  // It inherits the start date and the currents of a run that may be older than these checks.
  const bool is_continuation = problem.first_step_index() > 0;
  RETURN_IF_ERROR(
      visit_selected_inputs(problem, load_input, is_time_input, [&](const PararealConfig& config) {
        return ocean_heat::check_new_job_times(config, is_continuation && !has_own_start_date);
      }));
  return is_continuation ? Result<void>() : check_built_in_inputs(problem, load_input);
}

}  // namespace parareal
