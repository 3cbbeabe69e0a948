// Compares the files that validation found on this node with those of other nodes. Unlike a model's
// ID, they depend on the job, so the roster cannot show a node whose copies are outdated.
#pragma once

#include <functional>

#include "common/result.h"
#include "protocol/blobs/blob_exchange.h"
#include "protocol/context/node_context.h"

namespace parareal {

void serve_model_comparisons(NodeContext& context, BlobExchange& exchange);

// Succeeds if most live nodes with the model confirm the files of the fingerprint, if any, and of
// the problem's model ID, or half of them if the others cannot load it. Fails with kConflict for a
// tie of all nodes, and else with kUnavailable. Calls `handler` once, possibly before returning.
void compare_model_files(NodeContext& context, const pb::Problem& problem,
                         const pb::StateDescription& description,
                         std::function<void(const Result<void>&)> handler);

}  // namespace parareal
