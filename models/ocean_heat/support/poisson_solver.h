// The five-point Poisson equation on a masked rectangle.
#pragma once

#include <vector>

#include "common/result.h"

namespace parareal::ocean_heat {

// For each cell c: the sum over its faces of conductance * (x[c] - x[neighbour]) = sources[c].
// All arrays are [row][column].
struct PoissonProblem {
  int column_count = 0;
  // Nonnegative; 0 at a closed face, and so in the first column and the first row respectively.
  std::vector<double> west_conductances;
  std::vector<double> south_conductances;
  // They sum to 0, up to rounding, over each set of connected cells without a boundary conductance.
  std::vector<double> sources;
  // Empty, or the sum over each cell's faces behind which x is fixed at 0.
  std::vector<double> boundary_conductances = {};
};

// Returns x with no residual above `residual_tolerance`. Uses only correctly rounded operations in
// a fixed order, so every CPU computes the same bits, with vectors of any `max_lane_count`.
Result<std::vector<double>> solve_poisson_problem(const PoissonProblem& problem,
                                                  double residual_tolerance,
                                                  int max_lane_count = 8);

}  // namespace parareal::ocean_heat
