#include "common/artificial_cost.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/cpu_time.h"

namespace parareal {
namespace {

// Returns the simulated time at which a sleep of `cost_s` ends. No sleep ends before `stall_s`.
double simulate_sleep(double cost_s, double overshoot_s, double stall_s) {
  double time_s = 0;
  const CostTimer timer{[&] { return time_s; },
                        [&](double duration_s) -> Result<void> {
                          time_s = std::max(time_s + duration_s + overshoot_s, stall_s);
                          return {};
                        }};
  EXPECT_LE(*pay_artificial_cost(cost_s, /*must_spin=*/false, timer), cost_s + kMaxTimerOvershootS);
  return time_s;
}

TEST(ArtificialCostTest, TimerOvershootsDoNotAccumulate) {
  EXPECT_NEAR(simulate_sleep(/*cost_s=*/10, /*overshoot_s=*/5e-4, /*stall_s=*/0), 10, 1e-3);
}

TEST(ArtificialCostTest, StallDelaysASleep) {
  EXPECT_NEAR(simulate_sleep(/*cost_s=*/10, /*overshoot_s=*/5e-5, /*stall_s=*/3), 13, 0.11);
  EXPECT_EQ(simulate_sleep(/*cost_s=*/0.01, /*overshoot_s=*/5e-5, /*stall_s=*/3), 3);
}

TEST(ArtificialCostTest, StalledSpinConsumesItsWholeCost) {
  CostTimer timer = make_steady_cost_timer();
  timer.sleep_for = [sleep_for = timer.sleep_for, stall_s = 0.02](double) mutable {
    return sleep_for(std::exchange(stall_s, 0));
  };
  const double start_cpu_time_s = get_thread_cpu_time_s();
  ASSERT_TRUE(pay_artificial_cost(0.02, /*must_spin=*/true, timer));
  EXPECT_GE(get_thread_cpu_time_s() - start_cpu_time_s, 0.02);
}

}  // namespace
}  // namespace parareal
