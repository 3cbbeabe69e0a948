#pragma once

#include <set>
#include <vector>

#include "common/result.h"

namespace parareal::cli {

// Whether a listening socket keeps a node from binding this loopback port.
bool is_port_in_use(int port);

// Returns `count` loopback ports that are free now and not in `excluded_ports`. They lie outside
// the kernel's ephemeral range, so no outgoing connection can occupy one while its node is down.
Result<std::vector<int>> find_free_ports(int count, const std::set<int>& excluded_ports);

}  // namespace parareal::cli
