// What a job requires of the model that completes it. Nodes and local solves check it alike.
#pragma once

#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal {

// Of a complete job. For one of an earlier release, it has only what the problem records.
pb::StateDescription get_state_description(const pb::Job& job);

// Checks the conditions of the complete `job`, and removes them whether or not they hold. Also
// gives the job the output periods and the thread variables of the run that it continues.
Result<void> consume_job_conditions(pb::Job& job);

}  // namespace parareal
