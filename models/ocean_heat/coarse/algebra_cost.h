// The price of a coarse solver's work other than evaluations of the physics.
#pragma once

#include <cmath>
#include <cstdint>

#include "parareal/model.h"

namespace parareal::ocean_heat {

// The elimination and the substitution of a tridiagonal solve.
inline constexpr int kTridiagonalPassCount = 2;

// The cost of `pass_count` passes of vector algebra over `cell_count` cells, in physics cell
// updates, rounded up.
inline int64_t compute_algebra_cost(int pass_count, int64_t cell_count) {
  return static_cast<int64_t>(
      std::ceil(PARAREAL_ALGEBRA_PASS_WORK * static_cast<double>(pass_count * cell_count)));
}

}  // namespace parareal::ocean_heat
