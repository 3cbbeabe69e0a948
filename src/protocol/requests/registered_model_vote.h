// Keeps a node with an outdated model_directory from deciding what a model's name means.
#pragma once

#include "protocol/requests/request_router.h"

namespace parareal {

// Answers the RegisteredModel calls of other nodes.
void serve_registered_model_votes(NodeContext& context);

// Succeeds if most live nodes that register the model's name have its source digest. Fails with
// kUnavailable if another digest has or may have a majority, and otherwise with kConflict.
void confirm_registered_model(NodeContext& context, const pb::RegisteredModel& model,
                              ResponseHandler handler);

}  // namespace parareal
