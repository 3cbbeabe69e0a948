// Derives the coordinate ranges that release 0.5.0 did not store in a run's state description.
#pragma once

#include "api/backend.h"

namespace parareal::api {

// Takes them from the run's model description, if it has one. `run` has its job.
void add_coordinate_ranges(Backend& backend, pb::RunStatus run, Callback<pb::RunStatus> callback);

}  // namespace parareal::api
