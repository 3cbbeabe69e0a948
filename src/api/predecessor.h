// What a continuation needs to know of the run that it continues.
#pragma once

#include <optional>
#include <string>

#include "api/backend.h"

namespace parareal::api {

// Asks for the run's job and slices.
pb::ClientRequest make_predecessor_request(const std::string& run_id);

// The inherited_error_bound of `job`: its own value, raised to the final bound of its predecessor
// if that run still exists and is complete. Empty if there is neither.
void read_inherited_error_bound(Backend& backend, const pb::Job& job,
                                const Callback<std::optional<double>>& callback);

// Sets that bound in a submitted job. Refuses an initial state with an unknown error, unless
// `request_id` already has a run, whose predecessor may have been deleted since.
void set_inherited_error_bound(Backend& backend, const std::string& request_id, const pb::Job& job,
                               const Callback<pb::Job>& callback);

}  // namespace parareal::api
