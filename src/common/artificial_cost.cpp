#include "common/artificial_cost.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "common/cpu_time.h"
#include "common/steady_time.h"

namespace parareal {
namespace {

using Seconds = std::chrono::duration<double>;

// Returns the CPU time consumed. The loop reads the wall clock, which needs no system call.
Result<double> measure_spin(double duration_s, const CostTimer& timer) {
  const double start_cpu_time_s = get_thread_cpu_time_s();
  const double end_time_s = timer.get_time_s() + duration_s;
  while (timer.get_time_s() < end_time_s) RETURN_IF_ERROR(timer.sleep_for(0));
  return get_thread_cpu_time_s() - start_cpu_time_s;
}

// Returns the time slept, without a stall at its end.
Result<double> measure_sleep(double duration_s, const CostTimer& timer) {
  const double start_time_s = timer.get_time_s();
  RETURN_IF_ERROR(timer.sleep_for(duration_s));
  return std::min(timer.get_time_s() - start_time_s, duration_s + kMaxTimerOvershootS);
}

}  // namespace

CostTimer make_steady_cost_timer() {
  return {get_steady_time_s, [](double duration_s) -> Result<void> {
            std::this_thread::sleep_for(Seconds(duration_s));
            return {};
          }};
}

Result<double> pay_artificial_cost(double cost_s, bool must_spin, const CostTimer& timer) {
  double paid_s = 0;
  while (paid_s < cost_s) {
    const Result<double> duration_s =
        must_spin ? measure_spin(cost_s - paid_s, timer)
                  : measure_sleep(std::min(cost_s - paid_s, kMaxCostSleepS), timer);
    RETURN_IF_ERROR(duration_s);
    paid_s += *duration_s;
  }
  return paid_s;
}

}  // namespace parareal
