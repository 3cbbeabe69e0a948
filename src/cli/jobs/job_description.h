// Gets the description of a job's model, without running a plug-in on this host if possible.
#pragma once

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Reads what a run has stored, or else asks job.validating_cluster, or else calls create_model.
// Completes `job` as create_model does.
Result<ModelDescription> describe_model(LoadedJob& job, bool includes_initial_state = false);

}  // namespace parareal::cli
