// Checks that restarting a command model changes neither its state nor its outputs, and that a
// repeated launch writes the same bytes. docs/restart-checks.md describes the check.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "restart/file_inspector.h"
#include "restart/launch_file.h"
#include "restart/output_kinds.h"
#include "restart/step_calendar.h"

namespace parareal::restart {

struct SplitCheckOptions {
  // The absolute step at which each slice of the run starts, and then the last one's end.
  std::vector<int64_t> boundary_steps;
  int64_t step_multiple = 1;
  std::vector<std::string> output_patterns{};             // As in LaunchFile::patterns.
  std::vector<std::string> launch_dependent_variables{};  // Not compared across a restart.
  StepCalendar calendar{};
  std::chrono::seconds stamp_resolution{1};  // The least time between compared launches.
};

// What each slice passes to the next.
struct CheckedScope {
  OutputKinds output_kinds{};  // Later launches may write only these.
  std::string evidence{};      // A serialized RestartEvidence.
};

struct SplitCheckResult {
  LaunchFiles first_slice;  // The caller need not launch it again.
  std::string summary;      // Which launches were compared.
  CheckedScope scope;
};

struct SplitCheckContext {
  const SplitCheckOptions& options;
  const std::filesystem::path& scratch_directory;  // Exists, and the caller removes it.
  const LaunchFunction& launch;
  const FileInspector& inspector;
};

// Checks the run's first slice. A difference is kInvalidArgument, with the remedy. An error of
// `launch` keeps its code. The launches are a function of the job alone.
Result<SplitCheckResult> check_split(const SplitCheckContext& context);

// Likewise for a later slice, or its steps up to `end_step`, which has written `files` under the
// scratch directory. If `scope` does not cover them, repeats the slice and its predecessor as one
// launch. If a start state has kept or dropped an unwritten file, the last slice also repeats the
// whole run as one launch. Returns the new evidence.
Result<std::string> check_later_slice(const SplitCheckContext& context, int slice_index,
                                      int64_t end_step, const LaunchFiles& files,
                                      const CheckedScope& scope);

}  // namespace parareal::restart
