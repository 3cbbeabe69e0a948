// Copies the blobs of a job that is about to be submitted from other nodes, so that a client
// uploads only what no live node has.
#pragma once

#include "protocol/blobs/blob_exchange.h"
#include "protocol/requests/request_router.h"

namespace parareal {

// Answers the BlobSearch calls of other nodes.
void serve_blob_searches(NodeContext& context, BlobTable& blobs);

// Each digest that the response does not list as missing is in this node's store, and is retained
// like an upload. A node that does not answer in time only makes the list longer.
void gather_blobs(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                  const pb::ClientRequest::RenewUploads& request, ResponseHandler handler);
// Likewise, but copies the blobs of a ProxiedRequest from its caller.
void gather_proxied_blobs(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
                          const pb::Envelope& call, ResponseHandler handler);

}  // namespace parareal
