// Waiting for runs and reporting their outcomes, for several commands.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace parareal::cli {

// Shows a progress bar per run, and returns their final statuses in the order of `run_ids`.
// `handle_outcome` gets each run's index and final status as soon as it ends, and may extend it.
Result<std::vector<nlohmann::json>> wait_for_runs(
    Connection& connection, const std::vector<std::string>& run_ids,
    const std::function<void(size_t, nlohmann::json&)>& handle_outcome = {});

std::string format_run_summary(const nlohmann::json& status);

// Prints one line, and sets `exit_code` to kFailure unless the run is complete.
void report_outcome(const nlohmann::json& status, ExitCode& exit_code);

}  // namespace parareal::cli
