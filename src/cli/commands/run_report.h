// Waiting for runs and reporting their outcomes, for several commands.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace parareal::cli {

// Gets a run's index and final status, which it may extend.
using OutcomeHandler = std::function<Result<void>(size_t, nlohmann::json&)>;

// Shows a progress bar per run, and returns their final statuses in the order of `run_ids`.
// An unavailable run does not block the others: the retry timeout starts once no run answers.
// `handle_outcome` is called as soon as a run ends. If it fails, it is called again until the other
// runs have ended or, for kUnavailable, until that timeout. Its errors are not returned. A deleted
// or unknown run counts as failed, so that the other runs are still awaited.
Result<std::vector<nlohmann::json>> wait_for_runs(Connection& connection,
                                                  const std::vector<std::string>& run_ids,
                                                  const OutcomeHandler& handle_outcome = {});

// Fails with kNotFound if wait_for_runs has returned `status` for a deleted or unknown run.
Result<void> check_run_exists(const nlohmann::json& status);

std::string format_run_summary(const nlohmann::json& status);
// The values that `update` changes.
std::string format_run_settings(const nlohmann::json& status);
// The field `state`, or "held".
std::string format_run_state(const nlohmann::json& status);

// Prints one line, and sets `exit_code` to kFailure unless the run is complete.
void report_outcome(const nlohmann::json& status, ExitCode& exit_code);

}  // namespace parareal::cli
