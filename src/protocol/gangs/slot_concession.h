// Limits what a gang loses when it abandons a task to release slots to a short run.
#pragma once

#include <optional>

#include "protocol/core/runtime.h"

namespace parareal {

class SlotConcession {
 public:
  explicit SlotConcession(const Runtime& runtime) : runtime_(runtime) {}

  // `needed_count` of the gang's `size` slots are needed now, and its task has run for `task_time`.
  void update(int needed_count, int size, Duration task_time);
  void record_result() { lost_time_ = {}; }

  // Whether the gang must abandon its task.
  bool must_shrink() const { return is_shrinking_; }
  // The conceded slots stay free for further short runs.
  int limit_grant(int grant) const;

 private:
  const Runtime& runtime_;
  std::optional<Instant> needed_since_;
  int conceded_count_ = 0;
  int former_size_ = 0;
  Instant end_time_ = kDistantPast;
  bool is_shrinking_ = false;
  Duration lost_time_{};  // Of the tasks abandoned since the last result.
};

}  // namespace parareal
