// Finds the repeated imports of a stored job's data sets whose records are lost.
#pragma once

#include <functional>

#include "protocol/requests/request_router.h"

namespace parareal {

// `handler` gets `job` with the IDs of data sets that have all its series, or unchanged if none is
// lost or none replaces it. It runs once, perhaps before the function returns.
void replace_lost_data_sets(NodeContext& context, pb::Job job,
                            std::function<void(Result<pb::Job> job)> handler);

}  // namespace parareal
