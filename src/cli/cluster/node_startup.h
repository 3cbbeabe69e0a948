#pragma once

#include <set>
#include <string>
#include <vector>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_directory.h"

namespace parareal::cli {

// Starts those of `nodes` that are down, and returns when each is ready and sees all of them alive.
// Paused and removed nodes are left out. Fails with kUnavailable if a node keeps exiting, or if
// nothing progresses for two minutes. Returns the names of the removed nodes.
Result<std::set<std::string>> start_nodes_until_ready(const std::vector<LocalNode>& nodes,
                                                      ClientConfig config,
                                                      ProcessLifetime lifetime);

}  // namespace parareal::cli
