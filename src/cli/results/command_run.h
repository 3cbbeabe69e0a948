// Reads the saved slices of a command model.
#pragma once

#include "cli/results/result_output.h"
#include "cli/results/verification.h"

namespace parareal::cli {

// As fetch_result. `results` are the runs of a chain, in time order.
Result<nlohmann::json> fetch_command_result(std::span<const SavedResult> results,
                                            const OutputOptions& options);

// As verify_result, which passes its initial `report`.
Result<nlohmann::json> verify_command_result(const SavedResult& result,
                                             const VerificationOptions& options,
                                             nlohmann::json report);

}  // namespace parareal::cli
