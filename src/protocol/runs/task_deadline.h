// The one rule by which a task is late.
#pragma once

#include "protocol/runs/run_directory.h"

namespace parareal {

// It stands for a solve or a model's start-up, so it does not scale with the heartbeat interval.
inline constexpr Duration kUntimedDeadline = std::chrono::minutes(1);
// How often a task's deadline has expired when it starts to share its slot, and when its slice
// counts as stalled. It is hedged at each expiry.
inline constexpr int kYieldExpiryCount = 3;
inline constexpr int kStallExpiryCount = 4;

// Estimates come from jobs and peers, so they may be NaN or exceed the range of Duration.
Duration limit_estimate(double duration_us);

// The recent duration of the run's fine solves on one slot; 0 before any timing.
Duration get_recent_solve_time(const Run& run);

class TaskDeadline {
 public:
  // Twice the sum of `recent_time` and the model's start-up time, plus one heartbeat interval; or
  // one minute if the run has no timing.
  TaskDeadline(const Runtime& runtime, const Run& run, Duration recent_time);

  // The deadline doubles each time that it expires.
  Duration get_expiry_time(int expiry_count = 1) const;
  bool has_expired(Duration elapsed_time, int expiry_count = 1) const {
    return elapsed_time > get_expiry_time(expiry_count);
  }

 private:
  Duration first_expiry_time_;
};

// How long a slice may go without progress, and a node's self-test may take.
Duration get_stall_timeout(const Runtime& runtime, const Run& run);

// A node is faulty if it needs longer than this for a task that another finished in `other_time`.
Duration get_probe_timeout(const Runtime& runtime, const Run& run, Duration other_time);

}  // namespace parareal
