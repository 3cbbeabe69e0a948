// The slots that the cluster's work can use, and the part that compute nodes must provide.
#pragma once

#include <cstdint>
#include <optional>

#include "api/workload.h"

namespace parareal::api {

struct FleetDemand {
  int slot_count = 0;
  int compute_slot_count = 0;
  int max_slots_per_solve = 0;
  bool meets_deadline = false;
};

// `list` is the answer of Workload::list_runs for all active runs. Fails with kUnavailable unless
// the result would cover every one of them, since an autoscaler would stop nodes that have work.
Result<FleetDemand> estimate_fleet_demand(const Workload& workload, const pb::ClientResponse& list,
                                          std::optional<int64_t> deadline_ms = {});

}  // namespace parareal::api
