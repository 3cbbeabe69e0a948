// The tasks of command models share a node's TMPDIR, and all fail once it is full. This limits how
// many of them run at once, so that those which fit one at a time do not fail each other forever.
#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "protocol/core/runtime.h"
#include "protocol/core/timing.h"

namespace parareal {

class LaunchLimit {
 public:
  int get_limit() const { return limit_; }

  // `started_count` includes the task that has just started.
  void record_start(int started_count) { is_alone_ = started_count == 1; }

  // `started_count` includes the task that has failed through a fault of this node.
  void record_failure(const Runtime& runtime, int started_count, Duration active_time) {
    success_count_ = 0;
    changed_at_ = runtime.get_time();
    hold_time_ = std::max(hold_time_, 2 * active_time);
    if (is_alone_ && started_count == 1) {
      // Something else has filled the directory, and the limit would only delay the recovery.
      limit_ = kUnlimited;
      failed_alone_at_ = runtime.get_time();
    } else if (started_count > 1 && runtime.has_elapsed(failed_alone_at_, kLoneFailureLifetime)) {
      limit_ = std::min(limit_, started_count / 2);
      if (std::exchange(has_raised_limit_, false))
        required_success_count_ = std::min(2 * required_success_count_, kMaxRequiredSuccessCount);
    }
  }

  void record_success(int slot_count) {
    if (limit_ == kUnlimited || ++success_count_ < required_success_count_) return;
    raise_limit(slot_count);
  }

  // A launch that then fails has run for longer, so the delay grows until one can end within it.
  void handle_tick(const Runtime& runtime, int slot_count) {
    if (limit_ == kUnlimited || !runtime.has_elapsed(changed_at_, kMinHoldTime) ||
        runtime.get_time() - changed_at_ < required_success_count_ * hold_time_) {
      return;
    }
    changed_at_ = runtime.get_time();
    raise_limit(slot_count);
  }

 private:
  void raise_limit(int slot_count) {
    success_count_ = 0;
    has_raised_limit_ = true;
    limit_ *= 2;
    if (limit_ > 2 * slot_count) *this = {};
  }

  static constexpr Intervals kMinHoldTime{30};
  static constexpr int kUnlimited = std::numeric_limits<int>::max();
  static constexpr int kMaxRequiredSuccessCount = 64;
  static constexpr Intervals kLoneFailureLifetime{60};

  int limit_ = kUnlimited;
  int success_count_ = 0;
  int required_success_count_ = 1;  // To double the limit.
  bool has_raised_limit_ = false;   // Since it was last lowered.
  bool is_alone_ = false;           // No other task ran when the latest one started.
  Instant failed_alone_at_ = kDistantPast;
  Instant changed_at_ = kDistantPast;
  Duration hold_time_{};
};

}  // namespace parareal
