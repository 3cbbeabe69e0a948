// Spends a job's artificial cost, for unsplit tasks and gang members alike.
#pragma once

#include <functional>

#include "common/result.h"

namespace parareal {

// A stall that ends within a sleep cannot be measured, so this bounds the part that goes unnoticed.
inline constexpr double kMaxCostSleepS = 0.1;
// A sleep that ends later than this was stalled, and the excess does not count toward the cost.
inline constexpr double kMaxTimerOvershootS = 0.001;

struct CostTimer {
  std::function<double()> get_time_s;
  // Sleeps for at most `duration_s`, which may be 0. An error interrupts pay_artificial_cost.
  std::function<Result<void>(double duration_s)> sleep_for;
};

// Uses the steady clock, and never fails.
CostTimer make_steady_cost_timer();

// Consumes `cost_s` of the calling thread's CPU time if `must_spin`, or else sleeps for as long.
// Time in which the thread was stalled does not count. Returns the time that counted, which
// exceeds `cost_s` by at most a timer's overshoot; 0 if cost_s <= 0.
Result<double> pay_artificial_cost(double cost_s, bool must_spin, const CostTimer& timer);

}  // namespace parareal
