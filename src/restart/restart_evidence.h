// What a run's launches have been shown to write regardless of restarts. A series is the state, or
// the outputs of one kind and layout. docs/restart-checks.md lists the gaps.
#pragma once

#include <map>
#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"
#include "restart/restart.pb.h"
#include "restart/step_calendar.h"

namespace parareal::restart {

// A hash that the evidence stores in place of `text`.
uint64_t compute_evidence_key(const std::string& text);

// Identifies the series of an output.
uint64_t compute_series_key(const LaunchFile& output);

class RestartEvidence {
 public:
  explicit RestartEvidence(const StepCalendar& calendar) : calendar_(calendar) {}

  // Adds a result of `serialize`, which is never empty, or nothing for an empty string.
  Result<void> load(const std::string& bytes);
  // Fails with kInvalidArgument if there are more series than a slice's message should carry.
  Result<std::string> serialize() const;

  // A launch from the last of `restart_steps` has written `outputs`, and its chain with those
  // restarts has equalled one launch.
  void add_comparison(std::span<const int64_t> restart_steps, std::span<const LaunchFile> outputs);

  // Records when a slice after the first has written `outputs`. Returns what the comparisons do not
  // cover, or an empty string. Unless it is empty, the caller must compare the slice.
  Result<std::string> add_slice(int64_t start_step, int64_t end_step,
                                std::span<const LaunchFile> outputs);
  // Records what the next slice may write again. add_slice does that too.
  Result<void> set_slice_end(int64_t end_step, std::span<const LaunchFile> outputs);

  pb::RestartEvidence::NextRestart next_restart;
  bool has_carried_files = false;  // In any state so far.

 private:
  // Returns a kind whose first output differs from the preceding slice's last, or an empty string.
  Result<std::string> compare_slice_start(int64_t start_step, std::span<const LaunchFile> outputs);

  const StepCalendar calendar_;
  std::map<uint64_t, pb::RestartEvidence::Series> series_;
  std::map<uint64_t, pb::RestartEvidence::SliceEnd> slice_ends_;
};

}  // namespace parareal::restart
