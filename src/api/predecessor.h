// What a continuation needs to know of the run that it continues.
#pragma once

#include <string>

#include "api/backend.h"

namespace parareal::api {

// Asks for the run's job and slices.
pb::ClientRequest make_predecessor_request(const std::string& run_id);

// The inherited_error_bound of `job`: its own value, raised to the final bound of its predecessor
// if that run still exists and is complete.
void read_inherited_error_bound(Backend& backend, const pb::Job& job,
                                const Callback<double>& callback);

}  // namespace parareal::api
