// The key `continue_from` of a job file (docs/jobs.md#continuing-a-run).
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "common/result.h"

namespace parareal::cli {

struct ContinuationSource {
  enum class Kind { kNone, kRun, kRestartFile, kRawFile };

  Kind kind = Kind::kNone;
  std::string run_id;
  std::optional<int> slice_selector;  // See job/slice_selector.h. Empty for a run's final state.
  std::filesystem::path path;
  int64_t raw_step_index = 0;
  // The state counts as an exact initial condition. Always true for a raw file.
  bool starts_new_chain = false;
  bool allows_unverified = false;  // See has_unverifiable_model.
};

// A path is relative to `job_directory`.
Result<ContinuationSource> parse_continuation_source(const nlohmann::json& document,
                                                     const std::filesystem::path& job_directory);

// Whether `continue_from` names a run.
bool continues_run(const nlohmann::json& document);

}  // namespace parareal::cli
