#include "ocean_heat/problem/new_job_checks.h"

#include <algorithm>

#include "ocean_heat/problem/boundary_input.h"
#include "ocean_heat/problem/current_adjustment.h"
#include "ocean_heat/problem/problem.h"
#include "ocean_heat/problem/record_coverage.h"

namespace parareal::ocean_heat {
namespace {

// Rounding the velocities to float gives about 1e-7.
constexpr double kMaxRelativeDivergence = 1e-5;

std::span<const double> get_times(const PararealConfig& config, const char* name) {
  const PararealArray* array = config.get_input(&config, name);
  if (array == nullptr || array->rank != 1) return {};
  return {array->values, static_cast<size_t>(array->shape[0])};
}

bool has_zero_potential(const Inputs& inputs) {
  if (inputs.velocity_potential.empty()) return false;
  for (size_t index = 0; index < inputs.get_velocity_record_count(); ++index) {
    const std::span<const double> potential = inputs.load_current_record(index).velocity_potential;
    if (std::ranges::count(potential, 0.0) != std::ssize(potential)) return false;
  }
  return true;
}

}  // namespace

Result<void> check_new_job_times(const PararealConfig& config, bool inherits_date) {
  const Parameters parameters = read_parameters(config);
  if (const char* text = config.get_text(&config, "start_date", nullptr)) {
    const std::optional<ZonedDate> date = parse_zoned_date(text);
    if (date && date->is_zone_ambiguous && !inherits_date) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.start_date={:?} ends in a clock time or a time zone; expected a "
                        "colon as in \"12:00\", or a sign as in \"+1200\"",
                        text);
    }
  }
  Inputs inputs;
  inputs.surface_temperature_times = get_times(config, "surface_temperature_times");
  inputs.surface_heat_flux_times = get_times(config, "surface_heat_flux_times");
  inputs.boundary_temperature_times = get_times(config, "boundary_temperature_times");
  inputs.velocity_times = get_times(config, "eastward_velocity_times");
  // The message names the component that is not empty.
  inputs.eastward_velocity = inputs.velocity_times;
  if (inputs.velocity_times.empty()) {
    inputs.velocity_times = get_times(config, "northward_velocity_times");
  }
  if (inputs.velocity_times.empty()) {
    inputs.velocity_times = inputs.face_velocities_summary =
        get_times(config, "face_velocities_times");
  }
  for (const int64_t step_index : {config.first_step_index, config.step_count}) {
    RETURN_IF_ERROR(check_record_coverage(parameters, inputs, step_index, /*is_new_job=*/true));
  }
  return {};
}

Result<void> check_current_divergence(const PararealConfig& config) {
  const Parameters parameters = read_parameters(config);
  const Result<Inputs> inputs = read_inputs(config);
  RETURN_IF_ERROR(inputs);
  const Result<Grid> grid = make_grid(parameters, *inputs);
  RETURN_IF_ERROR(grid);
  const Result<OpenBoundary> boundary = make_open_boundary(*grid, *inputs);
  RETURN_IF_ERROR(boundary);
  RETURN_IF_ERROR(validate_potential(*grid, *inputs));
  if (has_zero_potential(*inputs)) return inputs->parts->get_status();
  for (size_t index = 0; index < inputs->get_velocity_record_count(); ++index) {
    const FaceVelocities velocities = make_unadjusted_currents(*grid, parameters, *inputs, index);
    const double divergence = measure_divergence(
        *grid, *boundary, velocities, inputs->load_current_record(index).velocity_potential);
    RETURN_IF_ERROR(inputs->parts->get_status());
    if (divergence <= kMaxRelativeDivergence) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "record {} of the currents has a divergence of {:.2g} of its transport, which "
        "would change the heat content; expected at most {:g}, or "
        "the model.inputs.velocity_potential of these currents, which `parareal submit` computes",
        index, divergence, kMaxRelativeDivergence);
  }
  return {};
}

}  // namespace parareal::ocean_heat
