// An order of computation that lets a gang's members run many steps apart, without redundant work.
//
// Ring d holds the tile's columns that are d + 1 moves from the nearest other tile, and the last
// ring also those within it. Only ring 0 needs the halo, and only its values are sent. A ring can
// take a step of a five-point stencil once no adjacent ring is behind it, so the inner rings may
// lead or trail ring 0 by one step each, even with two buffers.
//
// Ring 0 advances as soon as its halo arrives. A delayed member thus keeps its neighbours supplied
// while its inner rings fall behind, and a member whose halo is late moves its inner rings ahead.
#pragma once

#include <cstdint>
#include <functional>

#include "ocean_heat/tiling/gang.h"
#include "ocean_heat/tiling/halo.h"

namespace parareal::ocean_heat {

struct RingSolver {
  std::function<HaloField(int64_t step_index)> get_step_input;
  // Returns the cost in physics cell updates.
  std::function<double(int64_t step_index, std::span<const RowSpan> spans)> compute_spans;
};

// Takes `step_count` steps, counted from 0. Its messages are those of as many exchange cycles of
// one step, which other members may run instead.
void run_ring_schedule(Gang& gang, const Subdomain& subdomain, int64_t step_count,
                       const RingSolver& solver);

}  // namespace parareal::ocean_heat
