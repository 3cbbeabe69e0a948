// Decides whether a repeated request ID carries the job that it first did.
#pragma once

#include "protocol/client.pb.h"

namespace parareal {

// Empty if the model computes the initial state.
std::string get_initial_state_digest(const pb::Problem& problem);

// Ignores what an upgrade changes: versions, the fields that complete_problem derives, and the
// default parameters and derived inputs that `stored_job` lacks.
bool is_same_job(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job);

}  // namespace parareal
