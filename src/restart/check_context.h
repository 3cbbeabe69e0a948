// The job and the functions with which the checks of restarts launch a model and compare its files.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "restart/file_inspector.h"
#include "restart/launch_file.h"
#include "restart/step_calendar.h"

namespace parareal::restart {

struct SplitCheckOptions {
  // The absolute step at which each slice of the run starts, and then the last one's end.
  std::vector<int64_t> boundary_steps;
  int64_t step_multiple = 1;
  std::vector<std::string> output_patterns{};             // As in LaunchFile::patterns.
  std::vector<std::string> launch_dependent_variables{};  // Not compared across a restart.
  StepCalendar calendar{};
  // The run starts from the model's own files, at any step, and so not with a restart.
  bool begins_chain = false;
  // Otherwise only those that the evidence does not cover, or that follow carried files.
  bool compares_every_restart = false;
  std::chrono::seconds stamp_resolution{1};  // The least time between compared launches.
};

struct SplitCheckContext {
  // Calls `launch` with a new directory under `scratch_directory`. A probe that fails is repeated,
  // and counts once, so that a passing fault changes neither a check's verdict nor its work.
  Result<LaunchFiles> run_launch(int64_t start_step, int64_t end_step, const LaunchFiles* previous,
                                 const std::string& time_zone = "",
                                 const StateOverrides& overrides = {}) const;
  // Whether both have the same names and bytes.
  Result<bool> is_identical(std::span<const LaunchFile> files,
                            std::span<const LaunchFile> others) const;
  // Compares states or outputs of restarted launches with those of one launch. Returns the
  // difference, or an empty string.
  Result<std::string> compare_files(pb::InspectionRequest::Operation operation,
                                    std::span<const LaunchFile> files,
                                    std::span<const LaunchFile> reference_files) const;
  // Counts the launches of `check` in `added_step_count`.
  Result<void> run_added_check(const std::function<Result<void>()>& check) const;
  void wait_for_new_stamps() const;

  const SplitCheckOptions& options;
  const std::filesystem::path& scratch_directory;  // Exists, and the caller removes it.
  const LaunchFunction& launch;
  const FileInspector& inspector;
  mutable int launch_count = 0;
  mutable int64_t launched_step_count = 0;
  mutable int64_t added_step_count = 0;  // Of those, in checks that release 0.5.0 did not have.
  // The steps of the first launch, which has succeeded from a stored state.
  mutable std::optional<std::pair<int64_t, int64_t>> control_steps{};
};

// Whether a launch has failed because of the model or its templates, and not of this host.
bool is_model_error(const Error& error);

// The model cannot run a probe: it has failed each time, while other steps have succeeded. No other
// error is evidence about the model.
Error make_probe_failure(const Error& cause);
bool is_probe_failure(const Error& error);

void remove_files(std::span<const LaunchFile> files);
void remove_files(const LaunchFiles& files);

}  // namespace parareal::restart
