// Allocates slots to runs that cannot all use the same ones. A pool is the set of slots that one
// run can use, and its runs are those that can use no other slot.
#pragma once

#include <algorithm>

#include "protocol/slots/slot_allocation.h"

namespace parareal {

// Exceeds the rounding error of a sum of shares.
inline constexpr double kShareTolerance = 1e-3;

// Whether some slots may be of no use to the run.
inline bool is_restricted(const RunRequests& run) {
  return !run.excluded_node_hashes.empty() || run.slots_per_solve > 1;
}

inline bool is_node_excluded(const RunRequests& run, uint32_t node_hash) {
  return std::ranges::binary_search(run.excluded_node_hashes, node_hash);
}

// The slots of the nodes that every run excludes.
int count_excluded_slots(std::span<const RunRequests> runs, const NodeSlotCounts& nodes);

// As allocate_slots, unless the runs of a pool would get more slots than it has. Those runs then
// divide the pool, and the others divide the remaining slots. Slots that both groups need are
// assigned by priority.
std::vector<RunGrants> allocate_pool_slots(std::span<const RunRequests> runs,
                                           const NodeSlotCounts& nodes);

}  // namespace parareal
