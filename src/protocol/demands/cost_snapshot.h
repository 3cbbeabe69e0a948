// What one node knows of the cluster's measured costs.
#pragma once

#include <map>
#include <string>

#include "common/cost_model.h"
#include "protocol/gang.pb.h"

namespace parareal {

struct CostSnapshot {
  std::map<std::string, pb::RunDemand> demands;  // By run ID.
  double transfer_bytes_per_s = kDefaultTransferBytesPerS;
  // The time of a solve at the slots' mean speed, relative to the fastest node's.
  double mean_solve_time_ratio = 1;
};

}  // namespace parareal
