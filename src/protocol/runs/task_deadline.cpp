#include "protocol/runs/task_deadline.h"

#include <algorithm>
#include <cmath>

#include "common/large_blob.h"

namespace parareal {
namespace {

// Longer than the takeovers that follow a few failures in a row.
constexpr Intervals kMinStallTimeout{60};
// A fifth of a link of 1 Gbit/s.
constexpr double kMinTransferBytesPerS = 25e6;

}  // namespace

Duration limit_estimate(double duration_us) {
  constexpr double kMaxEstimateUs = 1e13;
  return Duration(duration_us > 0 ? static_cast<int64_t>(std::min(duration_us, kMaxEstimateUs))
                                  : 0);
}

Duration get_recent_solve_time(const Run& run) {
  const int64_t recent_us = run.get_progress().recent_solve_us();
  return limit_estimate(recent_us > 0 ? recent_us : run.estimate_fine_solve_us());
}

TaskDeadline::TaskDeadline(const Runtime& runtime, const Run& run, Duration recent_time)
    : first_expiry_time_(kUntimedDeadline) {
  if (get_recent_solve_time(run) == Duration(0)) return;
  // A node's pause inflates the start-up time, which never falls.
  const Duration startup_time =
      std::min(limit_estimate(run.get_progress().startup_us()), kUntimedDeadline);
  first_expiry_time_ = 2 * (recent_time + startup_time) + runtime.get_duration(kRetryPeriod);
}

Duration TaskDeadline::get_expiry_time(int expiry_count) const {
  return limit_estimate(std::ldexp(first_expiry_time_.count(), expiry_count - 1));
}

Duration get_stall_timeout(const Runtime& runtime, const Run& run) {
  // A time that is derived from coarse solves can be far too short.
  const Duration solve_time = run.get_progress().recent_solve_us() > 0
                                  ? get_recent_solve_time(run)
                                  : std::max(get_recent_solve_time(run), kUntimedDeadline / 2);
  // A slice fetches one state and saves another.
  const int64_t size_bytes = run.get_state_size_bytes();
  const Duration transfer_time =
      is_large_blob(size_bytes)
          ? limit_estimate(2e6 * static_cast<double>(size_bytes) / kMinTransferBytesPerS)
          : Duration(0);
  return transfer_time +
         std::max(runtime.get_duration(kMinStallTimeout),
                  TaskDeadline(runtime, run, solve_time).get_expiry_time(kStallExpiryCount));
}

Duration get_probe_timeout(const Runtime& runtime, const Run& run, Duration other_time) {
  // The other node may have had its model ready.
  return std::max(kUntimedDeadline,
                  TaskDeadline(runtime, run, other_time).get_expiry_time(kYieldExpiryCount));
}

}  // namespace parareal
