// The job key predecessor_slice, with which a client continues a saved slice without uploading it.
#pragma once

#include <string>

#include "api/backend.h"

namespace parareal::api {

// Gives `job` the selected slice's output as its initial state and the matching first step, and
// copies that state to this node. A job without the key stays as it is. If the predecessor is
// deleted, the run of `request_id`, which may be empty, provides both if it selected the same
// slice.
void resolve_predecessor_slice(Backend& backend, const pb::Job& job, const std::string& request_id,
                               const Callback<pb::Job>& callback);

}  // namespace parareal::api
