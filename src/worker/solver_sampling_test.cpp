#include "worker/solver_sampling.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "scheme/model/model_instance.h"
#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

TEST(SolverSamplingTest, BlockingModelIsTimedOnAFewStepsOfALongSlice) {
  static int64_t total_step_count = 0;
  PararealModel model = get_test_model();
  model.advance_fine = [](void*, double*, int64_t, int64_t step_count) -> int32_t {
    total_step_count += step_count;
    std::this_thread::sleep_for(step_count * std::chrono::milliseconds(10));
    return 0;
  };
  const pb::Problem problem = make_test_problem({.step_count = 80000, .slice_count = 8});
  const Result<SolverSample> sample =
      sample_solvers(**ModelInstance::create(model, problem, {}), problem);
  ASSERT_TRUE(sample);
  // The CPU time is a thousandth of this.
  EXPECT_GT(sample->fine_step_s, 0.001);
  EXPECT_GT(sample->coarse_work_s, 0);
  EXPECT_LT(total_step_count, 1000);
}

TEST(SolverSamplingTest, OneSlowStartDoesNotDistortTheFit) {
  for (const double delay_s : {0.05, 0.12, 0.3, 1.0}) {
    for (int slow_index = 0; slow_index < 6; ++slow_index) {
      int call_index = 0;
      const auto time_call = [&](int64_t step_count) {
        return 0.2 + 1e-3 * step_count + (call_index++ == slow_index ? delay_s : 0);
      };
      const CallCost cost = *fit_call_cost(time_call, 5000);
      EXPECT_NEAR(cost.step_s, 1e-3, 2e-4) << delay_s << " s in call " << slow_index;
      EXPECT_NEAR(cost.startup_s, 0.2, 0.01);
    }
  }
}

TEST(SolverSamplingTest, NoisyStartsGiveTheStepTimeWithinTheTimeout) {
  std::mt19937 generator(1);
  std::uniform_real_distribution<double> noise(1, 1.3);
  for (const double startup_s : {0.0, 0.4, 1.5}) {
    for (const double step_s : {1e-4, 0.01, 0.3, 2.0}) {
      for (int trial_index = 0; trial_index < 100; ++trial_index) {
        double total_time_s = 0;
        const auto time_call = [&](int64_t step_count) {
          const double time_s = noise(generator) * startup_s + step_s * step_count;
          total_time_s += time_s;
          return time_s;
        };
        ASSERT_NEAR(fit_call_cost(time_call, 100000)->step_s / step_s, 1, 0.35) << startup_s;
        ASSERT_LT(total_time_s, 30);
      }
    }
  }
}

TEST(SolverSamplingTest, StepTimeIsNotFittedToTheNoiseOfLongStarts) {
  std::mt19937 generator(1);
  std::uniform_real_distribution<double> noise(1, 1.1);
  for (const double startup_s : {5.0, 12.0}) {
    for (const double step_s : {1e-3, 0.01, 0.3}) {
      const auto time_call = [&](int64_t step_count) {
        return noise(generator) * startup_s + step_s * step_count;
      };
      std::vector<double> ratios(100);
      for (double& ratio : ratios) ratio = fit_call_cost(time_call, 100000)->step_s / step_s;
      EXPECT_GT(std::ranges::min(ratios), 0.6) << startup_s << " s + " << step_s << " s per step";
      EXPECT_LT(std::ranges::max(ratios), 1.4) << startup_s << " s + " << step_s << " s per step";
    }
  }
}

}  // namespace
}  // namespace parareal
