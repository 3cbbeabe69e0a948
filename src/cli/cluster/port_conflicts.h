#pragma once

#include "cli/cluster/cluster_directory.h"

namespace parareal::cli {

// Fails with kConflict if a port is occupied while a copy of this cluster runs.
Result<void> refuse_running_original(const ClusterDirectory& directory);

// Replaces each port on which another program listens while its node is down, and returns their
// number.
Result<int> replace_occupied_ports(ClusterDirectory& directory);

}  // namespace parareal::cli
