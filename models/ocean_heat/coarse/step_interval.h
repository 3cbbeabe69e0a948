// Intervals of fine steps, and the forcing during them.
#pragma once

#include <cstdint>

#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

// The fine steps [first_index, first_index + count).
struct StepInterval {
  int64_t first_index;
  int64_t count;

  int64_t get_end_index() const { return first_index + count; }
  auto operator<=>(const StepInterval&) const = default;
};

// The length of the first of the fewest equal parts of `count` that are at most `max_count` long.
int64_t divide_evenly(int64_t count, double max_count);

// `step_index` may lie between two fine steps.
double compute_current_scale(const Basin& basin, double step_index);

// The mean of the forcing that the fine solver samples in `steps`.
ForcingSample compute_mean_forcing(const Forcing& forcing, double step_duration_s,
                                   StepInterval steps);
inline ForcingSample compute_mean_forcing(const Basin& basin, StepInterval steps) {
  return compute_mean_forcing(basin.forcing, basin.step_duration_s, steps);
}

}  // namespace parareal::ocean_heat
