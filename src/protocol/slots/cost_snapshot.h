// What one node knows of the cluster's measured costs.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/cost_model.h"
#include "protocol/gang.pb.h"

namespace parareal {

struct NodeSize {
  int slot_count = 0;
  int64_t memory_bytes = 0;  // 0 if it is unknown.

  auto operator<=>(const NodeSize&) const = default;
};

struct CostSnapshot {
  // The ledger's entries by run ID: that of each chain, and those of the segments in slice order.
  std::map<std::string, pb::SlotDemand> demands;
  std::map<std::string, std::vector<pb::SlotDemand>> segment_demands;
  int64_t wall_time_ms = 0;
  std::map<NodeSize, int> node_counts;  // Of the eligible nodes that have slots.
  // To a typical peer. The default is that of the virtual machines of docs/performance.md.
  double round_trip_s = 2.2e-3;
  double transfer_bytes_per_s = kDefaultTransferBytesPerS;
  // The time of a solve at the slots' mean speed, relative to the fastest node's.
  double mean_solve_time_ratio = 1;

  std::span<const pb::SlotDemand> list_segment_demands(const std::string& run_id) const {
    const auto entry = segment_demands.find(run_id);
    if (entry == segment_demands.end()) return {};
    return entry->second;
  }
};

}  // namespace parareal
