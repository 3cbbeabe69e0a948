// Checks that restarting a command model changes neither its state nor its outputs, and that a
// repeated launch writes the same bytes. docs/restart-checks.md describes the check.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/result.h"
#include "restart/launch_file.h"
#include "restart/output_kinds.h"

namespace parareal::restart {

struct LaunchRequest {
  int64_t start_step;
  int64_t end_step;
  // Its state is the start state, and must remain unchanged. Null for the run's own start state.
  const LaunchFiles* previous;
  std::filesystem::path directory;  // Exists and is empty. The result's files must be under it.
  std::string time_zone;            // Unless it is empty or the job sets TZ, the value of TZ.
};

// Runs the model once, and returns validated, canonical files.
using LaunchFunction = std::function<Result<LaunchFiles>(const LaunchRequest&)>;

struct SplitCheckOptions {
  // The absolute step at which each slice of the run starts, and then the last one's end.
  std::vector<int64_t> boundary_steps;
  int64_t step_multiple = 1;
  std::vector<std::string> output_patterns{};             // As in LaunchFile::patterns.
  std::vector<std::string> launch_dependent_variables{};  // Not compared across a restart.
  std::chrono::seconds stamp_resolution{1};  // The least time between compared launches.
};

struct SplitCheckResult {
  LaunchFiles first_slice;   // The caller need not launch it again.
  std::string summary;       // Which launches were compared.
  OutputKinds output_kinds;  // Later launches may write only these.
};

// `scratch_directory` exists, and the caller removes it. A difference is kInvalidArgument, with the
// remedy. An error of `launch` keeps its code. The launches are a function of the job alone.
Result<SplitCheckResult> check_split(const SplitCheckOptions& options,
                                     const std::filesystem::path& scratch_directory,
                                     const LaunchFunction& launch);

}  // namespace parareal::restart
