#pragma once

#include "protocol/client.pb.h"

namespace parareal::api {

// If the problem needs a class, gives it the one with the most solve slots on the live, active
// nodes that can run it. Without such a node, the run's record chooses the class later.
void assign_cpu_class(const pb::ClusterStatus& cluster, pb::Problem& problem);

}  // namespace parareal::api
