#include "forecast/forecast.h"

#include <gtest/gtest.h>

#include <random>

#include "common/limits.h"
#include "forecast/demand.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 500;
constexpr double kSolveS = 200;
constexpr double kSerialS = kSliceCount * kSolveS;

ForecastInput make_sequential_run(int max_tile_count = 0) {
  ForecastInput input{.job = {}, .run_id = "run", .sample = SolverSample{0.5, 0.5}};
  pb::Problem& problem = *input.job.mutable_problem();
  problem.set_step_count(200000);
  problem.set_slice_count(kSliceCount);
  problem.set_state_size_bytes(16'000'000);
  problem.set_max_tile_count(max_tile_count);
  problem.mutable_scheme()->set_coarse_solver_index(-1);
  problem.mutable_scheme()->set_predicted_work_ratio(1);
  problem.mutable_scheme()->set_predicted_chain_ratio(1);
  return input;
}

ForecastInput make_windowed_run() {
  ForecastInput input = make_sequential_run();
  input.job.mutable_problem()->set_tolerance(1e-3);
  pb::SchemeParameters& scheme = *input.job.mutable_problem()->mutable_scheme();
  scheme.set_coarse_solver_index(0);
  scheme.set_max_window(64);
  scheme.set_predicted_work_ratio(2);
  scheme.set_predicted_chain_ratio(0.1);
  return input;
}

double predict_makespan_s(const std::vector<ForecastInput>& inputs, int slot_count,
                          const CostSnapshot& costs = {}) {
  return get_makespan_s(compute_forecast(inputs, slot_count, costs));
}

TEST(ForecastTest, EmptyInputTakesNoTime) { EXPECT_EQ(predict_makespan_s({}, 0), 0); }

TEST(ForecastTest, UnsplitSequentialRunTakesItsSampledTimeWhateverItsArtificialCost) {
  ForecastInput input = make_sequential_run();
  input.job.set_step_cost_us(1e7);
  const RunForecast run = compute_forecast({&input, 1}, 512, {})[0];
  EXPECT_EQ(run.work_ratio, 1);
  EXPECT_DOUBLE_EQ(run.serial_s, kSerialS);
  EXPECT_NEAR(run.remaining_s / kSerialS, 1, 0.01);
  input.sample.reset();
  EXPECT_FALSE(compute_forecast({&input, 1}, 512, {})[0].is_measured);
}

TEST(ForecastTest, StorageLinksBoundTheMakespan) {
  const std::vector inputs(10, make_sequential_run(/*max_tile_count=*/400));
  CostSnapshot costs;
  costs.transfer_bytes_per_s = 10e6;
  const double transfer_s = 10 * kSliceCount * 2 * 16e6 / (2 * costs.transfer_bytes_per_s);
  EXPECT_DOUBLE_EQ(get_makespan_s(compute_forecast(inputs, 4000, costs, 2)), transfer_s);
  EXPECT_EQ(get_makespan_s(compute_forecast(inputs, 4000, costs, 100)),
            predict_makespan_s(inputs, 4000, costs));
}

TEST(DemandTest, MoreThanTheUsableSlotsGainNothing) {
  const std::vector inputs{make_sequential_run(), make_sequential_run(16), make_windowed_run()};
  EXPECT_EQ(estimate_demand({}, {}, 0).usable_slot_count, 0);
  EXPECT_EQ(estimate_demand(std::span(inputs).first(2), {}, 0).usable_slot_count, 1 + 16);
  const int slot_count = estimate_demand(inputs, {}, 0).usable_slot_count;
  EXPECT_NEAR(predict_makespan_s(inputs, slot_count) / predict_makespan_s(inputs, 4000), 1, 0.01);
}

TEST(DemandTest, QueueCountsAsFarAsItsRunsMayStart) {
  std::vector inputs(2, make_sequential_run(16));
  inputs[1].copy_count = 9;
  EXPECT_EQ(estimate_demand(inputs, {}, 0).usable_slot_count, 10 * 16);
  inputs[1].copy_count = 10'000;
  EXPECT_EQ(estimate_demand(inputs, {}, 0).usable_slot_count, 256 * 16);
}

TEST(DemandTest, ContinuationCountsOnceItsPredecessorHasEnded) {
  std::vector inputs{make_sequential_run(), make_sequential_run(16)};
  inputs[1].run_id = "continuation";
  inputs[1].job.set_awaits_predecessor(true);
  inputs[1].job.set_predecessor_run_id(inputs[0].run_id);
  EXPECT_EQ(estimate_demand(inputs, {}, 0).usable_slot_count, 1);
  EXPECT_EQ(estimate_demand(std::span(inputs).last(1), {}, 0).usable_slot_count, 16);
}

TEST(DemandTest, RequiredSlotsAreTheFewestThatMeetTheDeadline) {
  const std::vector inputs(5, make_sequential_run(400));
  const double timeout_s = kSerialS / 10;
  const int slot_count = estimate_demand(inputs, {}, 0, timeout_s).required_slot_count.value_or(0);
  EXPECT_LE(predict_makespan_s(inputs, slot_count), timeout_s);
  EXPECT_GT(predict_makespan_s(inputs, slot_count - 1), timeout_s);
  EXPECT_FALSE(estimate_demand(inputs, {}, 0, /*timeout_s=*/1).required_slot_count);
}

TEST(DemandTest, UntimedRunNeedsTheSlotsOfAnAverageOne) {
  std::vector inputs(2, make_sequential_run(400));
  const auto estimate_count = [&] {
    return estimate_demand(inputs, {}, 0, kSerialS / 10).required_slot_count.value_or(0);
  };
  const int expected_count = estimate_count();
  inputs[0].sample.reset();
  EXPECT_EQ(estimate_count(), expected_count);
  inputs[1].sample.reset();
  EXPECT_EQ(estimate_count(), 0);
}

TEST(ForecastTest, AwaitedRecomputationDelaysTheFinish) {
  ForecastInput input = make_sequential_run();
  input.accepted_count = 300;
  input.work_ratio = 1;
  const double undisturbed_s = predict_makespan_s({input}, 512);
  input.recomputing_slice_count = 40;
  EXPECT_NEAR(predict_makespan_s({input}, 512) - undisturbed_s, 40 * kSolveS, kSolveS / 2);
}

TEST(ForecastTest, QueuedRunStartsWhenItsPredecessorEndsAndInheritsItsStepTime) {
  std::vector<ForecastInput> inputs(3, make_sequential_run());
  for (int index = 1; index >= 0; --index) {
    inputs[index].run_id = std::to_string(index);
    inputs[index].sample.reset();
    inputs[index].job.set_awaits_predecessor(true);
    inputs[index].job.set_predecessor_run_id(inputs[index + 1].run_id);
  }
  inputs[0].job.mutable_problem()->set_step_count(400000);
  const std::vector<RunForecast> runs = compute_forecast(inputs, 512, {});
  EXPECT_TRUE(runs[0].is_measured);
  EXPECT_NEAR(runs[2].remaining_s / kSerialS, 1, 0.01);
  EXPECT_NEAR(runs[1].remaining_s / kSerialS, 2, 0.02);
  EXPECT_NEAR(runs[0].remaining_s / kSerialS, 4, 0.04);
}

TEST(ForecastTest, MeasuredSolveTimeSpeedAndTransferRateReplaceTheAssumptions) {
  CostSnapshot costs;
  costs.demands["run"].set_fine_solve_us(2e6 * kSolveS);
  costs.mean_solve_time_ratio = 1.5;
  EXPECT_NEAR(predict_makespan_s({make_sequential_run()}, 8, costs) / kSerialS, 3, 0.01);
  costs.transfer_bytes_per_s = 16e6 / kSolveS;
  EXPECT_NEAR(predict_makespan_s({make_sequential_run()}, 8, costs) / kSerialS, 4, 0.1);
}

TEST(ForecastTest, GangWorksAtItsMeasuredEfficiencyAndSizeLimit) {
  const ForecastInput input = make_sequential_run(256);
  EXPECT_NEAR(predict_makespan_s({input}, 8) / (kSerialS / 8), 1.1, 0.1);
  CostSnapshot costs;
  pb::SlotDemand& demand = costs.demands["run"];
  demand.set_gang_work(kSliceCount);
  demand.mutable_gang_usage()->set_task_count(5);
  demand.mutable_gang_usage()->set_slot_us_per_work(2e6 * kSolveS);
  demand.mutable_gang_usage()->set_mean_size(8);
  EXPECT_NEAR(predict_makespan_s({input}, 8, costs) / (kSerialS / 8), 2, 0.01);
  demand.set_max_gang_size(8);
  demand.mutable_member_node_hashes()->Resize(8, 0);
  EXPECT_NEAR(predict_makespan_s({input}, 512, costs) / (kSerialS / 8), 2, 0.01);
}

TEST(ForecastTest, SampledCoarseSolverSetsTheChainsTime) {
  ForecastInput input = make_windowed_run();
  input.sample = {0.5, 1.5};
  EXPECT_NEAR(predict_makespan_s({input}, 512) / kSerialS, 0.3, 0.02);
}

TEST(ForecastTest, SolveWithSeveralSlotsOccupiesThemAll) {
  ForecastInput input = make_windowed_run();
  input.job.mutable_problem()->set_slots_per_solve(4);
  EXPECT_NEAR(predict_makespan_s({input}, 32) / predict_makespan_s({make_windowed_run()}, 8), 1,
              0.01);
}

TEST(ForecastTest, PreemptedRunEndsItsOwnRemainingTimeAfterTheUrgentOne) {
  std::vector<ForecastInput> inputs(2, make_sequential_run(256));
  inputs[0].accepted_count = kSliceCount / 2;
  inputs[0].work_ratio = 1;
  inputs[1].job.set_priority(pb::PRIORITY_URGENT);
  const double idle_s = predict_makespan_s({inputs[1]}, 6);
  const std::vector<RunForecast> runs = compute_forecast(inputs, 6, {});
  EXPECT_NEAR(runs[1].remaining_s / idle_s, 1, 0.01);
  EXPECT_NEAR(runs[0].remaining_s / idle_s, 1.5, 0.02);
}

TEST(ForecastTest, OwnerWithLittleWorkEndsSooner) {
  std::vector<ForecastInput> inputs(10, make_sequential_run(256));
  inputs[0].job.set_owner("other");
  const std::vector<RunForecast> runs = compute_forecast(inputs, 40, {});
  EXPECT_LT(runs[0].remaining_s, 0.7 * runs[1].remaining_s);
}

TEST(ForecastTest, AcceptedSlicesCorrectTheWorkRatioAndShortenTheRunToZero) {
  ForecastInput input = make_windowed_run();
  input.work_ratio = 4;
  input.accepted_count = kSliceCount / 2;
  EXPECT_NEAR(predict_makespan_s({input}, 4) / kSerialS, 0.5, 0.02);
  input.accepted_count = kSliceCount;
  EXPECT_EQ(predict_makespan_s({input}, 4), 0);
}

std::vector<ForecastInput> make_queued_runs(int run_count) {
  ForecastInput input = make_sequential_run();
  input.queue_position = kLastQueuePosition;
  return std::vector(run_count, input);
}

TEST(ForecastTest, ThousandsOfUnevenRunsEndAtTheirFloor) {
  std::vector<ForecastInput> inputs = make_queued_runs(20'000);
  std::mt19937 generator(1);
  double work_s = 0;
  for (ForecastInput& input : inputs) {
    const double step_s = std::lognormal_distribution(0.0, 0.7)(generator);
    input.sample = {step_s, step_s};
    input.job.set_owner(std::to_string(generator() % 300));
    work_s += step_s * 200000;
  }
  EXPECT_NEAR(predict_makespan_s(inputs, 60) / (work_s / 60), 1.015, 0.015);
}

TEST(ForecastTest, GroupedRunsEndInTheOrderOfTheirDeadlines) {
  std::vector<ForecastInput> inputs = make_queued_runs(5000);
  const auto get_floor_s = [](int index) { return (index + 1) * kSerialS / 10; };
  for (int index = 0; index < std::ssize(inputs); ++index)
    inputs[index].job.set_deadline_at_ms(std::llround(1e3 * (2 * get_floor_s(index) + kSerialS)));
  const std::vector<RunForecast> runs = compute_forecast(inputs, 10, {});
  for (const int index : {1000, 2500, 4999})
    EXPECT_NEAR(runs[index].remaining_s / get_floor_s(index), 1, 0.05) << index;
}

TEST(ForecastTest, OnlyStartedRunsUseSlots) {
  std::vector<ForecastInput> inputs = make_queued_runs(4 * kMaxStartedRunCount);
  EXPECT_NEAR(predict_makespan_s(inputs, 4000) / kSerialS, 4, 0.04);
  inputs.back().job.set_priority(pb::PRIORITY_URGENT);
  EXPECT_NEAR(compute_forecast(inputs, 4000, {}).back().remaining_s / kSerialS, 1, 0.01);
  inputs[0].copy_count = 4 * kMaxStartedRunCount;
  EXPECT_NEAR(predict_makespan_s({inputs[0]}, 4000) / kSerialS, 4, 0.04);
}

TEST(ForecastTest, LongRunWaitsInTheQueueUnlessItHasADeadline) {
  std::vector<ForecastInput> inputs = make_queued_runs(1000);
  inputs.back().sample = {50, 50};
  EXPECT_NEAR(predict_makespan_s(inputs, 10) / kSerialS, 196, 3);
  for (ForecastInput& input : inputs) input.job.set_deadline_at_ms(std::llround(130e3 * kSerialS));
  EXPECT_NEAR(predict_makespan_s(inputs, 10) / kSerialS, 110, 2);
}

TEST(ForecastTest, MemoryLimitsTheSolvesOfANode) {
  std::vector inputs(24, make_sequential_run());
  for (ForecastInput& input : inputs) input.job.mutable_problem()->set_model_memory_bytes(9e9);
  CostSnapshot costs;
  costs.node_counts[{.slot_count = 12, .memory_bytes = 80'000'000'000}] = 2;
  EXPECT_NEAR(predict_makespan_s(inputs, 24, costs) / kSerialS, 1.5, 0.02);
  EXPECT_NEAR(predict_makespan_s({inputs[0]}, 24, costs) / kSerialS, 1, 0.01);
}

TEST(ForecastTest, RoundTripSlowsOnlyAGangThatSpansNodes) {
  const ForecastInput input = make_sequential_run(256);
  const auto predict_delay_s = [&](NodeSize size, int node_count) {
    CostSnapshot costs;
    costs.node_counts[size] = node_count;
    costs.round_trip_s = 0;
    const double duration_s = predict_makespan_s({input}, 8, costs);
    costs.round_trip_s = 0.01;
    return predict_makespan_s({input}, 8, costs) - duration_s;
  };
  EXPECT_EQ(predict_delay_s({.slot_count = 8}, 1), 0);
  EXPECT_NEAR(predict_delay_s({.slot_count = 1}, 8), 200000 * 1.3 * 0.01 * 7 / 8, 1);
}

TEST(ForecastTest, RandomNightsEndBetweenTheirFloorAndTheirTimeOnOneSlot) {
  for (int seed = 0; seed < 30; ++seed) {
    std::mt19937 generator(seed);
    std::vector<ForecastInput> inputs(1 + generator() % 20);
    double work_s = 0;
    for (ForecastInput& input : inputs) {
      input = generator() % 2 ? make_windowed_run() : make_sequential_run(generator() % 64);
      const double step_s = 0.01 * (1 + generator() % 100);
      input.sample = {step_s, step_s};
      input.job.set_priority(static_cast<pb::Priority>(generator() % 3));
      input.job.set_owner(std::to_string(generator() % 3));
      work_s += step_s * 200000 * input.job.problem().scheme().predicted_work_ratio();
    }
    const int slot_count = 1 << generator() % 12;
    const std::vector<RunForecast> runs = compute_forecast(inputs, slot_count, {});
    for (const RunForecast& run : runs)
      EXPECT_GE(run.remaining_s, run.serial_s / slot_count) << "seed=" << seed;
    EXPECT_GE(get_makespan_s(runs), work_s / slot_count) << "seed=" << seed;
    EXPECT_LE(get_makespan_s(runs), 1.1 * work_s) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace parareal
