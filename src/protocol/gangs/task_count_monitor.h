// Limits the predicted demand of an unsplit chain by the plain tasks that the nodes report.
#pragma once

#include <optional>

#include "protocol/core/runtime.h"

namespace parareal {

class TaskCountMonitor {
 public:
  explicit TaskCountMonitor(const Runtime& runtime) : runtime_(runtime) {}

  // `reported_count` is empty while the nodes do not report the run's tasks.
  int limit_task_count(int predicted_count, std::optional<int> reported_count);

 private:
  const Runtime& runtime_;
  // The highest counts of the current period and of the previous one.
  int peak_count_ = 0;
  int previous_peak_count_ = 0;
  Instant period_started_at_ = kDistantPast;
  Instant unreported_at_ = runtime_.get_time();
};

}  // namespace parareal
