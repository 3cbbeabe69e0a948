// Allocates slots to runs that cannot all use the same ones. A pool is the set of slots that one
// run can use, and its runs are those that can use no other slot.
#pragma once

#include "protocol/slots/slot_allocation.h"

namespace parareal {

// Whether some slots may be of no use to the run.
inline bool is_restricted(const RunRequests& run) {
  return !run.excluded_node_hashes.empty() || run.slots_per_solve > 1;
}

// The slots of the nodes that every run excludes.
int count_excluded_slots(std::span<const RunRequests> runs, const NodeSlotCounts& nodes);

// As allocate_slots, unless the runs of a pool would get more slots than it has. Those runs then
// divide the pool, and the others divide the remaining slots.
std::vector<RunGrants> allocate_pool_slots(std::span<const RunRequests> runs,
                                           const NodeSlotCounts& nodes);

}  // namespace parareal
