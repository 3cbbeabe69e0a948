// Asks the storage nodes for the summaries that a compute node's catalog lacks or cannot trust.
#pragma once

#include "protocol/context/node_context.h"

namespace parareal {

// Call it at each tick.
void look_up_summaries(NodeContext& context);

}  // namespace parareal
