// Grants whole slots to gangs. Every leader evaluates this pure function on the same ledger, so no
// coordinator is needed.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/slots/slot_shares.h"

namespace parareal {

struct RunGrants {
  SlotShare share;
  int chain_slot_count = 0;
  std::vector<int> segment_slot_counts{};
  double idle_slot_count = 0;  // The slots that the run could use and that are in no run's share.
  // The most slots that a gang of the run may hold on each node; nullptr if there is no limit.
  std::shared_ptr<const NodeSlotCounts> slot_limits{};
};

// The gangs' grants add up to the slots that plain tasks do not need, unless no gang can use more.
std::vector<RunGrants> allocate_slots(std::span<const RunRequests> runs, int slot_count);

}  // namespace parareal
