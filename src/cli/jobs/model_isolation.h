// Keeps a plug-in's global state, scratch files, working directory and exit away from the client.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// Calls `function`, which may create the job's model once. Unless the model is reentrant, the call
// is made in a ModelProcess, so only its result and its files reach the caller.
Result<nlohmann::json> run_in_model_process(
    const LoadedJob& job, const std::function<Result<nlohmann::json>()>& function);

// Calls create_model through run_in_model_process, and completes `job` as it does.
Result<ModelDescription> describe_model(LoadedJob& job, bool includes_initial_state = false);

}  // namespace parareal::cli
