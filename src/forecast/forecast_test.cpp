#include "forecast/forecast.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

constexpr double kHourS = 3600;

ForecastInput make_standard_run() {
  ForecastInput input;
  input.job.set_step_cost_us(540000);
  pb::Problem& problem = *input.job.mutable_problem();
  problem.set_step_count(200000);
  problem.set_slice_count(512);
  problem.set_tolerance(1e-3);
  problem.set_state_size_bytes(16'000'000);
  problem.mutable_error_bounds()->mutable_budgets()->Resize(512, 1e-3);
  problem.mutable_scheme()->set_max_window(64);
  return input;
}

ForecastInput make_latency_run() {
  ForecastInput input = make_standard_run();
  input.job.mutable_problem()->mutable_scheme()->mutable_latency();
  input.job.mutable_problem()->mutable_scheme()->set_max_window(512);
  return input;
}

TEST(ForecastTest, EmptyInputTakesNoTime) {
  const Forecast forecast = compute_forecast({}, 0);
  EXPECT_EQ(forecast.makespan_s, 0);
  EXPECT_EQ(forecast.utilization, 0);
}

TEST(ForecastTest, ZeroToleranceTakesSerialTime) {
  ForecastInput input = make_standard_run();
  input.job.mutable_problem()->set_tolerance(0);
  const RunForecast run = compute_forecast({&input, 1}, 512).runs[0];
  EXPECT_EQ(run.work_ratio, 1);
  EXPECT_DOUBLE_EQ(run.serial_s, 30 * kHourS);
  EXPECT_NEAR(run.remaining_s / run.serial_s, 1, 0.01);
}

TEST(ForecastTest, RunWithoutCoarseSolverOrBudgetTakesSerialTime) {
  std::vector<ForecastInput> inputs(2, make_standard_run());
  inputs[0].job.mutable_problem()->mutable_scheme()->set_coarse_solver_index(-1);
  auto& budgets = *inputs[1].job.mutable_problem()->mutable_error_bounds()->mutable_budgets();
  std::fill(budgets.begin(), budgets.end() - 1, 0.0);
  for (const RunForecast& run : compute_forecast(inputs, 512).runs) {
    EXPECT_EQ(run.work_ratio, 1);
    EXPECT_NEAR(run.remaining_s / run.serial_s, 1, 0.01);
  }
}

TEST(ForecastTest, MakespanIsAtLeastWorkOverCapacityAndTheSlowestRun) {
  const std::vector<ForecastInput> inputs(40, make_standard_run());
  for (const int slot_count : {1, 64, 512, 100000}) {
    const Forecast forecast = compute_forecast(inputs, slot_count);
    EXPECT_GE(forecast.makespan_s * (1 + 1e-9), forecast.remaining_work_s / slot_count);
    EXPECT_GE(forecast.makespan_s * (1 + 1e-9), forecast.runs[0].idle_remaining_s);
  }
}

TEST(ForecastTest, UrgentRunIsNotDelayedByOthers) {
  std::vector<ForecastInput> inputs(80, make_standard_run());
  inputs[7].job.set_priority(pb::PRIORITY_URGENT);
  const Forecast forecast = compute_forecast(inputs, 512);
  EXPECT_NEAR(forecast.runs[7].remaining_s / forecast.runs[7].idle_remaining_s, 1, 0.05);
  EXPECT_GT(forecast.runs[0].remaining_s, 1.5 * forecast.runs[7].remaining_s);
}

TEST(ForecastTest, RunWithoutArtificialCostFollowsItsOwnPace) {
  ForecastInput input = make_standard_run();
  input.job.set_step_cost_us(0);
  input.accepted_count = 128;
  input.work_ratio = 2;
  input.elapsed_s = kHourS;
  EXPECT_DOUBLE_EQ(compute_forecast({&input, 1}, 512).makespan_s, 3 * kHourS);
}

TEST(ForecastTest, ProgressShortensTheRemainingTimeToZero) {
  ForecastInput input = make_standard_run();
  input.work_ratio = 2.2;
  double previous_s = 100 * kHourS;
  for (input.accepted_count = 0; input.accepted_count <= 512; input.accepted_count += 64) {
    const double remaining_s = compute_forecast({&input, 1}, 512).makespan_s;
    EXPECT_LT(remaining_s, previous_s);
    previous_s = remaining_s;
  }
  EXPECT_EQ(previous_s, 0);
}

TEST(ForecastTest, LatencyRunKeepsItsFinishTimeBeforeAnySliceAccepts) {
  ForecastInput input = make_latency_run();
  const double duration_s = compute_forecast({&input, 1}, 512).makespan_s;
  input.elapsed_s = 0.8 * duration_s;
  EXPECT_NEAR(compute_forecast({&input, 1}, 512).makespan_s / duration_s, 0.2, 1e-6);
}

TEST(ForecastTest, LateRunFollowsItsAcceptedSlices) {
  ForecastInput input = make_standard_run();
  const double duration_s = compute_forecast({&input, 1}, 512).makespan_s;
  input.elapsed_s = 10 * duration_s;
  input.accepted_count = 256;
  input.work_ratio = 2.4;
  EXPECT_NEAR(compute_forecast({&input, 1}, 512).makespan_s / duration_s, 0.5, 0.1);
}

TEST(ForecastTest, TimeBehindRunsOfHigherPriorityIsNotProgress) {
  std::vector<ForecastInput> inputs(200, make_standard_run());
  inputs[0] = make_latency_run();
  inputs[0].job.set_priority(pb::PRIORITY_LOW);
  const double initial_s = compute_forecast(inputs, 512).runs[0].idle_remaining_s;
  for (ForecastInput& input : inputs) input.elapsed_s = kHourS;
  EXPECT_NEAR(compute_forecast(inputs, 512).runs[0].idle_remaining_s / initial_s, 1, 0.01);
}

TEST(ForecastTest, StorageOfALatencyRunIncludesItsLogs) {
  const std::vector<ForecastInput> inputs{make_standard_run(), make_latency_run()};
  const Forecast forecast = compute_forecast(inputs, 512);
  EXPECT_EQ(forecast.runs[0].storage_size_bytes, 4 * forecast.runs[0].result_size_bytes);
  EXPECT_GT(forecast.runs[1].storage_size_bytes, 16 * forecast.runs[1].result_size_bytes);
}

}  // namespace
}  // namespace parareal
