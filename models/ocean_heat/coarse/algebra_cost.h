// The price of a coarse solver's work other than evaluations of the physics.
#pragma once

#include <cmath>
#include <cstdint>

#include "parareal/model.h"

namespace parareal::ocean_heat {

// The elimination and the substitution of a tridiagonal solve.
inline constexpr int kTridiagonalPassCount = 2;

// The cost of a physics cell update with `pass_count` passes of vector algebra, in such updates.
constexpr double get_update_cost(int pass_count) {
  return 1 + PARAREAL_ALGEBRA_PASS_WORK * pass_count;
}

// The cost of `pass_count` passes of vector algebra over `cell_count` cells, in physics cell
// updates, rounded up.
inline int64_t compute_algebra_cost(int pass_count, int64_t cell_count) {
  return static_cast<int64_t>(
      std::ceil(PARAREAL_ALGEBRA_PASS_WORK * static_cast<double>(pass_count * cell_count)));
}

// Holds integers, so that the sums over a gang's members do not depend on the tiles.
struct CostCounter {
  int64_t update_count = 0;
  int64_t algebra_cell_count = 0;  // Summed over the passes.

  // Both return the cost that they add, in physics cell updates.
  double add_algebra(int64_t cell_count, int pass_count) {
    algebra_cell_count += pass_count * cell_count;
    return PARAREAL_ALGEBRA_PASS_WORK * static_cast<double>(pass_count * cell_count);
  }
  double add_updates(int64_t cell_count, int pass_count) {
    update_count += cell_count;
    return static_cast<double>(cell_count) + add_algebra(cell_count, pass_count);
  }
};

}  // namespace parareal::ocean_heat
