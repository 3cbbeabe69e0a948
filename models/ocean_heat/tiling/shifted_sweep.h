// Runs the steps of five-point stencils on tiles that move back and forth; see shift_planner.h.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "ocean_heat/tiling/gang.h"
#include "ocean_heat/tiling/halo.h"
#include "ocean_heat/tiling/shift_planner.h"

namespace parareal::ocean_heat {

// Consecutive steps, counted from 0. A step may overwrite the input of the previous one, and may
// first read it in the same column. For the first two functions, `step_count` stands for the end.
struct Sweep {
  int64_t step_count;
  std::function<HaloField(int64_t step_index)> get_input;
  // The other fields that this step or a later one reads, in the same column only. May be null.
  std::function<std::vector<HaloField>(int64_t step_index)> list_column_fields;
  // `region` is in the subdomain's indexes. Returns the cost in physics cell updates.
  std::function<double(int64_t step_index, const Region& region)> compute_region;
};

// Collective. The sweeps are independent, and share their messages. One member computes each column
// of each step, and the results end in the members' own tiles. The halo depth of `subdomain`
// exceeds planner.get_max_shift().
void run_shifted_sweeps(Gang& gang, ShiftPlanner& planner, const Subdomain& subdomain,
                        std::span<const Sweep> sweeps);

}  // namespace parareal::ocean_heat
