// Decides whether a repeated request ID carries the job that it first did.
#pragma once

#include "protocol/client.pb.h"

namespace parareal {

// Empty if the model computes the initial state.
std::string get_initial_state_digest(const pb::Problem& problem);

// Ignores what an upgrade changes: versions, the fields that complete_problem derives, and the
// default parameters and derived inputs that `stored_job` lacks.
bool is_same_job(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job);

// The part of is_same_job that ignores what depends on the time or release of a submission, such as
// the deadline. It compares no derived field of the problems, no predecessor and no error bound.
bool has_same_submitted_fields(const pb::Job& first, const pb::Job& second);

// The part of is_same_job that compares the models. A run of an earlier release has no bundle of
// its own, and a job may leave the choice to the node.
bool has_same_bundle(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job);

}  // namespace parareal
