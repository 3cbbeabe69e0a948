// Removes nodes: first the silent ones of a request, and then the running ones. The steps are:
//
// 1. Read the modes and catalogs of a majority, and refuse as removal_check.h says.
// 2. Drain the running nodes.
// 3. Await their DepartureCheck. Until here, any other change of their modes cancels the removal.
// 4. Write Member.is_fenced to a majority. It cannot be revoked.
// 5. Await the check again, which then includes all that arrived before the fence.
// 6. Write NODE_MODE_REMOVED.
//
// Invariant: only a fenced node is removed. Nothing relies on such a node, so step 6 is safe after
// any delay, and concurrent removals need no order. They can only stall each other.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// `request` has passed check_mode_request.
void remove_nodes(NodeContext& context, const pb::ClientRequest::SetNodeMode& request,
                  ResponseHandler handler);

}  // namespace parareal
