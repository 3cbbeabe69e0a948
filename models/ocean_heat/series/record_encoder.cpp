#include "ocean_heat/series/record_encoder.h"

#include <cmath>
#include <utility>

#include "common/parallel_loop.h"
#include "ocean_heat/problem/boundary_input.h"
#include "ocean_heat/problem/face_records.h"
#include "ocean_heat/problem/input_fields.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {

CurrentEncoder::CurrentEncoder(Grid grid, OpenBoundary boundary)
    : grid_(std::move(grid)), boundary_(std::move(boundary)) {
  boundary_.records = {};
}

Result<CurrentEncoder> CurrentEncoder::create(const PararealConfig& config) {
  const Result<Inputs> inputs = read_inputs(config);
  RETURN_IF_ERROR(inputs);
  Result<Grid> grid = make_grid(read_parameters(config), *inputs);
  RETURN_IF_ERROR(grid);
  Result<OpenBoundary> boundary = make_open_boundary(*grid, *inputs);
  RETURN_IF_ERROR(boundary);
  return CurrentEncoder(*std::move(grid), *std::move(boundary));
}

Result<EncodedCurrents> CurrentEncoder::encode_record(std::span<const double> eastward_velocity,
                                                      std::span<const double> northward_velocity,
                                                      int thread_count) const {
  for (const auto& [name, values] : {std::pair("eastward_velocity", eastward_velocity),
                                     std::pair("northward_velocity", northward_velocity)}) {
    if (!values.empty() && std::ssize(values) != grid_.get_cell_count()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a record of model.inputs.{} has {} values; expected {}", name,
                        values.size(), grid_.get_cell_count());
    }
    RETURN_IF_ERROR(kVelocityRange.check_values(name, values));
  }
  FaceVelocities velocities =
      interpolate_currents(grid_, {eastward_velocity, northward_velocity, {}});
  std::vector<double> potential(grid_.get_cell_count());
  RETURN_IF_ERROR(run_parallel_loop(grid_.nz, thread_count, [&](int level) -> Result<void> {
    const Result<std::vector<double>> values =
        compute_velocity_potential(grid_, boundary_, velocities, level);
    RETURN_IF_ERROR(values);
    std::ranges::copy(*values, potential.begin() + level * grid_.get_column_count());
    return {};
  }));
  const AdjustmentSize size = measure_adjustment(grid_, potential, velocities);
  subtract_potential_gradient(grid_, std::exchange(potential, {}), velocities);
  return EncodedCurrents{encode_face_velocities(grid_, velocities),
                         summarize_currents(grid_, boundary_, velocities), size};
}

std::vector<double> summarize_values(std::span<const double> values) {
  double minimum = NAN, maximum = NAN;
  for (const double value : values) {
    minimum = std::fmin(minimum, value);
    maximum = std::fmax(maximum, value);
  }
  return {minimum, maximum};
}

std::vector<double> merge_summaries(std::string_view input_name, std::span<const double> first,
                                    std::span<const double> second) {
  if (input_name == kFaceVelocitiesName) return merge_current_summaries(first, second);
  std::vector<double> limits(first.begin(), first.end());
  limits.insert(limits.end(), second.begin(), second.end());
  return summarize_values(limits);
}

}  // namespace parareal::ocean_heat
