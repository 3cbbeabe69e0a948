// Which slots a gang gets, and when it gives them up, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr double kLongSolveS = 1800;

void submit_runs(Scenario& scenario, const pb::Job& job, int run_count, Duration gap = {}) {
  for (int index = 0; index < run_count; ++index) {
    scenario.get_cluster().execute_request(make_submit_request(std::to_string(index), job));
    scenario.get_loop().run_for(gap);
  }
}

// From the first submission to the last end.
double wait_for_runs_s(Scenario& scenario, int run_count) {
  int64_t start_ms = std::numeric_limits<int64_t>::max();
  int64_t end_ms = 0;
  for (int index = 0; index < run_count; ++index) {
    const pb::RunStatus status =
        scenario.get_cluster().wait_for_outcome(compute_run_id(std::to_string(index)), 3h).run();
    EXPECT_EQ(status.state(), pb::RUN_STATE_COMPLETE);
    start_ms = std::min(start_ms, status.submitted_at_ms());
    end_ms = std::max(end_ms, status.finished_at_ms());
  }
  EXPECT_EQ(scenario.get_violation(), "");
  return 1e-3 * static_cast<double>(end_ms - start_ms);
}

TEST(GangSlotsTest, ShortUnsplitRunsLeaveNoSlotIdleAtTheirEnds) {
  constexpr int kRunCount = 40;
  Scenario scenario({.node_count = 4,
                     .problem = {.step_count = 120, .slice_count = 12, .tolerance = 0},
                     .solve_duration = 100ms});
  submit_runs(scenario, scenario.get_job(), kRunCount);
  EXPECT_LT(wait_for_runs_s(scenario, kRunCount), 1.5 * kRunCount * 1.2 / 4);
}

TEST(GangSlotsTest, GangThatFitsOneNodeUsesOneNode) {
  constexpr int kRunCount = 6;
  Scenario scenario({.node_count = kRunCount,
                     .problem = {.step_count = 800, .slice_count = 8, .tolerance = 0},
                     .max_tile_count = 5,
                     .solve_duration = 100s,
                     .solve_slot_count = 8});
  std::map<std::string, std::set<int>> node_indexes_by_run;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() == pb::TASK_KIND_FINE)
      node_indexes_by_run[start.run_id].insert(start.node_index);
  });
  submit_runs(scenario, scenario.get_job(), kRunCount, /*gap=*/3s);
  wait_for_runs_s(scenario, kRunCount);
  EXPECT_THAT(node_indexes_by_run, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
}

// A slice that samples output has no parts, so a gang that gives it up loses all its work.
ScenarioOptions make_long_slice_options(int node_count, int solve_slot_count, int slice_count) {
  return {.node_count = node_count,
          .problem = {.step_count = 500 * slice_count,
                      .slice_count = slice_count,
                      .tolerance = 0,
                      .has_output = true},
          .max_tile_count = 64,
          .solve_duration = from_seconds(kLongSolveS),
          .solve_slot_count = solve_slot_count};
}

// hang-34
TEST(GangSlotsTest, DISABLED_FirstTaskMovesFromAVerySlowNodeToAnIdleOne) {
  for (int slow_index = 0; slow_index < 3 && !HasFailure(); ++slow_index) {
    ScenarioOptions options = make_long_slice_options(3, /*solve_slot_count=*/2, /*slice_count=*/1);
    options.max_tile_count = 2;
    options.solve_duration = 5min;
    Scenario scenario(options);
    scenario.get_node(slow_index).set_worker_defect(WorkerDefect::kSlow);
    submit_runs(scenario, scenario.get_job(), 1);
    EXPECT_LT(wait_for_runs_s(scenario, 1), 1800) << "the slow node has kept the task";
  }
}

TEST(GangSlotsTest, LongFirstTasksOfHealthyGangsAreNotHedged) {
  ScenarioOptions options = make_long_slice_options(2, /*solve_slot_count=*/2, /*slice_count=*/1);
  options.max_tile_count = 2;
  Scenario scenario(options);
  submit_runs(scenario, scenario.get_job(), 2, /*gap=*/3s);
  wait_for_runs_s(scenario, 2);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::hedged_task_total), 0);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::gang_attempt_total), 2);
}

TEST(GangSlotsTest, GangThatWaitsForTheLongTaskOfAnotherIsNotHedged) {
  Scenario scenario(make_long_slice_options(3, /*solve_slot_count=*/1, /*slice_count=*/1));
  submit_runs(scenario, scenario.get_job(), 2, /*gap=*/3s);
  // Each split check solves the slice on three tiles and on two.
  EXPECT_LT(wait_for_runs_s(scenario, 2), 1.1 * 2 * (kLongSolveS / 3 + kLongSolveS / 2));
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::hedged_task_total), 0);
}

// The parameter is the number of short slices that precede the long one and give the run a timing.
using GangBesideFaultyNodeTest = testing::TestWithParam<int>;

TEST_P(GangBesideFaultyNodeTest, KeepsItsLongTaskAlthoughAHedgeNeedsItsSlot) {
  const int long_index = GetParam();
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ScenarioOptions options = make_long_slice_options(2, /*solve_slot_count=*/3, long_index + 1);
    options.seed = seed;
    Scenario scenario(options);
    scenario.get_node(seed % 2).set_worker_defect(WorkerDefect::kDies);
    scenario.get_cluster().set_model_costs(
        scenario.get_job().name(),
        {.get_slice_factor = [&](int index) { return index == long_index ? 1 : 0.01; }});
    submit_runs(scenario, scenario.get_job(), 1);
    // The split check solves the slice twice, and the faulty node ends two attempts.
    EXPECT_LT(wait_for_runs_s(scenario, 1), 2 * kLongSolveS) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Timings, GangBesideFaultyNodeTest, testing::Values(0, 1));

}  // namespace
}  // namespace parareal::simulator
