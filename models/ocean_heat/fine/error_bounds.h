// The model's side of the certificate, with the names of docs/internals/ocean-heat.md.
#pragma once

#include <cstdint>
#include <span>

#include "common/result.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {

struct Interval {
  double minimum;
  double maximum;
};

// The Lipschitz bound is 1.
struct ErrorBounds {
  // Contains the serial trajectory, land included, widened by the tolerance.
  Interval start_range;
  // rho: the max-norm rounding error of one fine step, in any solve of at most the run's
  // `step_count` steps that starts within start_range.
  double step_rounding_bound;
};

// Refuses a fine step that is not monotone. The run starts from the problem's initial temperature
// or, if it is not empty, from `initial_state`.
Result<ErrorBounds> derive_error_bounds(const Problem& problem, const ExchangeRates& rates,
                                        int64_t step_count, double tolerance,
                                        std::span<const double> initial_state = {});

}  // namespace parareal::ocean_heat
