// Combines a job's parameters, its inputs and the generated fields into an initial value problem.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "common/result.h"
#include "ocean_heat/basin/basin.h"
#include "ocean_heat/problem/generated_fields.h"
#include "ocean_heat/problem/inputs.h"
#include "ocean_heat/problem/parameters.h"

namespace parareal::ocean_heat {

// A formula, which needs no memory per cell, or the input's values [nz][ny][nx].
using InitialTemperature = std::variant<GeneratedTemperature, std::vector<double>>;

struct Problem {
  Basin basin;
  InitialTemperature initial_temperature;
  // In degrees; empty on a planar grid.
  std::vector<double> longitudes;
  std::vector<double> latitudes;
  Clock clock = {};

  // For wet cells.
  double get_initial_temperature(int x_index, int y_index, int level) const {
    if (const auto* formula = std::get_if<GeneratedTemperature>(&initial_temperature)) {
      return formula->get_value(y_index * basin.grid.nx + x_index, level);
    }
    return std::get<1>(initial_temperature)[basin.grid.get_state_index(x_index, y_index, level)];
  }
  void write_initial_state(std::span<double> state) const;
};

Result<Grid> make_grid(const Parameters& parameters, const Inputs& inputs);

// Refuses a velocity_potential that has another number of records than the currents.
Result<void> validate_potential(const Grid& grid, const Inputs& inputs);

// The given or generated currents, before `inputs.velocity_potential` adjusts them.
FaceVelocities make_unadjusted_currents(const Grid& grid, const Parameters& parameters,
                                        const Inputs& inputs, size_t record_index = 0);

Result<Problem> make_problem(const Parameters& parameters, const Inputs& inputs = {});

}  // namespace parareal::ocean_heat
