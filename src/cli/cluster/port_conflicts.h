#pragma once

#include "cli/cluster/cluster_directory.h"

namespace parareal::cli {

// Replaces each port on which another program listens while its node is down, and returns their
// number.
Result<int> replace_occupied_ports(ClusterDirectory& directory);

}  // namespace parareal::cli
