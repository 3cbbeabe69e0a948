// Stores a new run's inputs on its holders. The holders that have them serve the others, so the
// submitting node's link carries only a few copies.
#pragma once

#include <functional>

#include "protocol/context/node_context.h"

namespace parareal {

// This node has the inputs of `value`'s job. Calls `handler` once, possibly before returning: as
// soon as a majority of the holders has fsynced them all, or when that has failed.
void distribute_inputs(NodeContext& context, const pb::Register& value,
                       std::function<void(bool is_on_majority)> handler,
                       uint64_t submission_id = 0);

// Releases what distribute_inputs has stored under `submission_id`. No node may have been asked to
// accept `value`, or be asked later.
void release_inputs(NodeContext& context, const pb::Register& value, uint64_t submission_id);

// Returns a job with the blobs that `request` adds to a run's record, if it is one that does.
pb::Job extract_stored_job(const pb::ClientRequest& request);

}  // namespace parareal
