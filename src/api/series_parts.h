// Finds the parts of a job's series, which the protocol cannot read from their indexes.
#pragma once

#include "api/backend.h"

namespace parareal::api {

// Returns `job` with its input_parts: those that none of its data sets has.
// The indexes must be in this node's store.
void resolve_series_parts(Backend& backend, pb::Job job, Callback<pb::Job> callback);

}  // namespace parareal::api
