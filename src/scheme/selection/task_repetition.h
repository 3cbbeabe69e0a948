// The rule by which nodes and the in-process executor repeat a task.
#pragma once

#include "scheme/scheme.pb.h"
#include "scheme/selection/model_id.h"

namespace parareal {

// If two results of a probe differ, one had a fault, so a single fault cannot affect the third.
inline constexpr int kMaxProbeRepetitionCount = 2;

// A plug-in may return a status for a fault of the host, such as a killed child process.
// `previous_result` is ignored if `repetition_count` is 0.
inline bool needs_repetition(const pb::Problem& problem, const pb::TaskResult& result,
                             bool has_ignored_failure, int repetition_count,
                             const pb::TaskResult& previous_result) {
  if (has_proved_model(problem)) return false;
  if (repetition_count == 0) return !result.failure().empty() || has_ignored_failure;
  // A model that rejects a perturbation does so each time, and the repetition may have the fault.
  return has_ignored_failure && repetition_count < kMaxProbeRepetitionCount &&
         result.SerializeAsString() != previous_result.SerializeAsString();
}

}  // namespace parareal
