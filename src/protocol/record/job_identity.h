// Decides whether a repeated request ID carries the job that it first did.
#pragma once

#include "protocol/client.pb.h"

namespace parareal {

// In Submit.defaulted_parameter_keys if the client named no bundle. No parameter has this key.
inline constexpr const char* kDefaultedBundleKey = "name";

// Empty if the model computes the initial state.
std::string get_initial_state_digest(const pb::Problem& problem);

// Ignores what an upgrade changes: versions, the fields that complete_problem derives, and the
// default parameters and derived inputs that `stored_job` lacks.
bool is_same_job(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job);

}  // namespace parareal
