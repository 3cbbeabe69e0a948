// Resolves the job file of a command model (docs/command-models.md).
#pragma once

#include "cli/jobs/model_rules.h"

namespace parareal::cli {

// For a command model, adds the keys that `document` inherits from `earlier_job`, and replaces
// model.directory by model_bundle. Leaves the job of any other model unchanged.
Result<void> read_command_keys(nlohmann::json& document,
                               const std::optional<LoadedJob>& earlier_job,
                               const std::filesystem::path& job_directory, LoadedJob& job);

std::unique_ptr<ModelRules> make_command_rules();

// Validates and completes the job on this host, without running the command.
Result<void> complete_command_job(LoadedJob& job);

}  // namespace parareal::cli
