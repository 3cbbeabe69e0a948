// Lets a compute node, which has neither records nor a whole catalog, serve any client.
#pragma once

#include "protocol/blobs/blob_table.h"
#include "protocol/requests/request_router.h"

namespace parareal {

// Whether a compute node passes the request to a storage node.
bool needs_storage_node(const pb::ClientRequest& request);
// Passes on such a request, with the blobs that it adds to the cluster. A paused storage node may
// execute it after another has answered, so a change that would be refused now, and could succeed
// later, is not passed on.
void proxy_client_request(NodeContext& context, const BlobTable& blobs,
                          const pb::ClientRequest& request, ResponseHandler handler);

// Has a storage node copy `digests` from this node and serve the request. If
// `run_id` is not empty, that node calls route_request instead. `handler` runs once, perhaps before
// the function returns.
void proxy_request(NodeContext& context, const std::string& run_id,
                   const pb::ClientRequest& request, ResponseHandler handler,
                   const std::vector<Digest>& digests = {});

}  // namespace parareal
