#include "worker/ocean_job_checks.h"

#include <algorithm>

#include "ocean_heat/ocean_heat.h"
#include "ocean_heat/problem/new_job_checks.h"
#include "scheme/model/model_instance.h"

namespace parareal {

Result<void> check_new_ocean_job(const pb::Problem& problem, const InputLoader& load_input,
                                 bool has_own_start_date) {
  if (problem.has_scheme() || problem.model().name() != ocean_heat::get_model().name) return {};
  const auto has_input = [&](std::string_view name) {
    return std::ranges::count(problem.model().inputs(), name, &pb::ModelInput::name) > 0;
  };
  // It inherits the start date and the currents of a run that may be older than these checks.
  const bool is_continuation = problem.first_step_index() > 0;
  const bool checks_currents = !is_continuation && !has_input("velocity_potential") &&
                               (has_input("eastward_velocity") || has_input("northward_velocity"));
  pb::Problem selection = problem;
  selection.mutable_model()->clear_inputs();
  std::vector<std::span<const double>> arrays;
  for (int index = 0; index < problem.model().inputs_size(); ++index) {
    const pb::ModelInput& input = problem.model().inputs(index);
    if (!checks_currents && !input.name().ends_with("_times")) continue;
    const Result<std::span<const double>> values = load_input(index);
    RETURN_IF_ERROR(values);
    *selection.mutable_model()->add_inputs() = input;
    arrays.push_back(*values);
  }
  return visit_model_config(selection, arrays, [&](const PararealConfig& config) -> Result<void> {
    RETURN_IF_ERROR(
        ocean_heat::check_new_job_times(config, is_continuation && !has_own_start_date));
    if (!checks_currents) return {};
    return ocean_heat::check_unadjusted_currents(config);
  });
}

}  // namespace parareal
