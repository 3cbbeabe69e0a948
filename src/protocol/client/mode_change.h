// Drains, resumes and removes nodes. A change reads their entries from a majority, supersedes the
// latest, and is acknowledged once a majority of the nodes that remain has fsynced it.
#pragma once

#include "protocol/client/request_router.h"

namespace parareal {

void serve_mode_exchanges(NodeContext& context);

// After kUnavailable, the change may still take effect.
void change_node_modes(NodeContext& context, const pb::ClientRequest::SetNodeMode& request,
                       ResponseHandler handler);

}  // namespace parareal
