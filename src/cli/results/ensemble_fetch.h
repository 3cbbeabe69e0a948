#pragma once

#include "cli/results/fetch.h"

namespace parareal::cli {

struct FetchOptions {
  const ReadOptions& read;
  const OutputOptions& output;
  const ChainOptions& chain;
};

// Writes the results of all members of the ensemble with the name or ID `key` as one NetCDF file
// per series or, for a command model, as one directory each. Unless options.read.allows_partial is
// set, fails as SavedResult::open does if a member is not complete. Returns a summary.
Result<nlohmann::json> fetch_ensemble(ClusterClient& client, const std::string& key,
                                      const FetchOptions& options);

std::string format_ensemble_summary(const nlohmann::json& summary);
// Such as "38 complete, 2 failed".
std::string format_state_counts(const nlohmann::json& ensemble);

}  // namespace parareal::cli
