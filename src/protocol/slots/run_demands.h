// Combines the ledger's entries of one run.
#pragma once

#include <span>

#include "protocol/gang.pb.h"
#include "protocol/slots/slot_request.h"

namespace parareal {

inline bool is_chain(const pb::SlotDemand& demand) { return demand.role().end_index() == 0; }

// Whether the entry belongs to a segment's gang that has a task.
inline bool is_active_segment(const pb::SlotDemand& demand) {
  return !is_chain(demand) && demand.max_gang_size() > 0;
}

// `demands` is not empty, and is in the order of GangKey.
RunRequests make_run_requests(std::span<const pb::SlotDemand* const> demands);

}  // namespace parareal
