// Keeps the keys that a queued job gives apart from the defaults of its validation, which saw only
// a placeholder of the initial state. They are the model's parameters and optional keys,
// slots_per_solve and the [output] table.
#pragma once

#include "protocol/job.pb.h"

namespace parareal {

// Sets job.given_keys from its incomplete problem, if it is a plug-in's queued job.
void record_given_keys(pb::Job& job);

// Removes the provisional defaults from the problem of a queued job.
void revert_to_given_keys(pb::Job& job);

// Adds the keys of the complete problem `earlier` that a client would add to a continuation.
void inherit_model_keys(const pb::Problem& earlier, pb::Problem& problem);

}  // namespace parareal
