// Refuses a removal that would lose a run, fail an active one, or take away a quorum. A removal
// retires a disk at once, but it counts among a record's holders until the others have replaced it.
#pragma once

#include <set>
#include <string>

#include "common/result.h"
#include "protocol/context/node_context.h"

namespace parareal {

// Uses only this node's catalog and view. With `are_nodes_lost`, it accepts every removal of nodes
// that count as dead. Fails with kConflict if a retry does not help, and else with kUnavailable.
Result<void> check_removal(NodeContext& context, const std::set<std::string>& leaving_names,
                           bool are_nodes_lost);

}  // namespace parareal
