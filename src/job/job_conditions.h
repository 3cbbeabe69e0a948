// What a job requires of the model that completes it. Nodes and local solves check it alike.
#pragma once

#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal {

// Of a complete job. For one of an earlier release, it has only what the problem records.
// Omits the fingerprint, whose size may exceed the limits of a job's key or a file's attribute.
pb::StateDescription get_state_description(const pb::Job& job);

// Whether the complete `job` is that of a plug-in whose clock and fields were not stored, as in
// format 3 and earlier. Nothing then shows that a model describes its states as its own did.
bool has_unverifiable_model(const pb::Job& job);

// Whether a plug-in's job is queued without the input initial_state, which `create` may require.
bool lacks_placeholder(const pb::Job& job);

// Returns `problem` with first_step_index=0 and the same end, for which `create` needs no state.
pb::Problem extend_to_step_zero(pb::Problem problem);

// Checks the conditions of the complete `job`, and removes them whether or not they hold. Also
// gives the job the output periods of the run that it continues, and probes if it inherits an
// error.
Result<void> consume_job_conditions(pb::Job& job);

}  // namespace parareal
