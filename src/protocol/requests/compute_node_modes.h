// Drains, resumes and removes compute nodes. Nothing that is saved depends on their modes, so these
// spread by gossip alone, and last only as long as the process.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// Changes the compute nodes of a request that has passed check_mode_request. Returns the request
// for its storage nodes, which has no node_name if there are none.
pb::ClientRequest::SetNodeMode change_compute_node_modes(
    NodeContext& context, const pb::ClientRequest::SetNodeMode& request);

}  // namespace parareal
