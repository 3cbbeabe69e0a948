// What differs in a change of a compute node's mode, which lasts only as long as its process.
// Nothing that is saved depends on it, so a removal needs no fence and no check.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// Sends the entries of the request's compute nodes to them and to all live storage nodes.
void announce_compute_node_modes(NodeContext& context,
                                 const pb::ClientRequest::SetNodeMode& request);

// Removes the compute nodes of a request that has passed check_mode_request. Returns the request
// for its storage nodes, which has no node_name if there are none.
pb::ClientRequest::SetNodeMode remove_compute_nodes(NodeContext& context,
                                                    const pb::ClientRequest::SetNodeMode& request);

}  // namespace parareal
