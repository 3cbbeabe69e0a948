#pragma once

#include "common/result.h"
#include "protocol/client.pb.h"

namespace parareal::api {

// A run of an earlier release keeps its digest, and so gets no class with its attached bundle.
inline bool needs_cpu_class(const pb::Problem& problem) {
  const pb::ModelBundle& bundle = problem.model().bundle();
  return problem.cpu_class().empty() && bundle.is_cpu_dependent() && !bundle.is_attached();
}

// If the problem needs a class, gives it the one with the most solve slots on the live, active
// nodes that can run it.
Result<void> choose_cpu_class(const pb::ClusterStatus& cluster, pb::Problem& problem);

}  // namespace parareal::api
