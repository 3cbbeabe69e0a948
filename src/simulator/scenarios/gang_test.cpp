// Timing and fault properties of gangs, in simulated time.
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "gang_runtime/core/test_costs.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kNodeCount = 8;
constexpr int kSliceCount = 32;
constexpr auto kSolveDuration = 80s;
// The test model is a plug-in, so three slices are solved on two layouts.
constexpr int kSolveCount = kSliceCount + 3;
// With all slots and no overhead.
constexpr auto kIdealDuration = kSolveCount * kSolveDuration / kNodeCount;

ScenarioOptions make_sequential_options() {
  return {.node_count = kNodeCount,
          .problem = {.step_count = 3200, .slice_count = kSliceCount, .tolerance = 0},
          .max_tile_count = 64,
          .solve_duration = kSolveDuration};
}

Duration get_duration(const pb::RunStatus& status) {
  EXPECT_EQ(status.state(), pb::RUN_STATE_COMPLETE);
  return std::chrono::milliseconds(status.finished_at_ms() - status.submitted_at_ms());
}

Duration time_second_job(Scenario& scenario, const pb::Job& job) {
  scenario.get_cluster().execute_request(make_submit_request("second", job));
  return get_duration(scenario.get_cluster().wait_for_outcome(compute_run_id("second"), 1h).run());
}

TEST(GangTest, SequentialRunUsesEveryIdleSlot) {
  Scenario scenario(make_sequential_options());
  scenario.submit_job();
  EXPECT_LT(get_duration(scenario.wait_until_complete()), 1.05 * kIdealDuration);
  EXPECT_EQ(scenario.get_violation(), "");
}

Duration time_model(const ModelCosts& costs) {
  Scenario scenario(make_sequential_options());
  scenario.get_cluster().set_model_costs(scenario.get_job().name(), costs);
  scenario.submit_job();
  const Duration duration = get_duration(scenario.wait_until_complete());
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::gang_failure_total), 0);
  const pb::ClientResponse response =
      scenario.get_cluster().execute_request(make_cluster_request());
  for (const pb::MemberStatus& member : response.cluster().members()) {
    EXPECT_TRUE(member.model_faults().empty()) << member.name();
  }
  EXPECT_EQ(scenario.get_violation(), "");
  return duration;
}

TEST(GangTest, CostlyCornerIsSolvedSixTimesAsFastAsSerially) {
  EXPECT_LT(time_model({.get_column_cost = get_corner_cost}), kSliceCount * kSolveDuration / 6);
}

TEST(GangTest, CostThatVariesInSpaceAndTimeAddsLittle) {
  // From 1 to 10 and back, twice, over its mean.
  const auto get_slice_factor = [](int index) {
    return (10 - 9.0 / 8 * std::abs(index % 16 - 8)) / 5.5;
  };
  EXPECT_LT(time_model({[](double y, double x) { return 1 + 3 * y * x; }, get_slice_factor}),
            1.05 * time_model({}));
}

TEST(GangTest, SlowCreationIsPaidOnceByTheInitialStateAndOnceByTheGang) {
  const Duration delay = time_model({.create_duration = 20s}) - time_model({});
  EXPECT_GT(delay, 19s);
  EXPECT_LT(delay, 45s);
}

TEST(GangTest, JobLimitsTheSizeOfItsGang) {
  Scenario scenario(make_sequential_options());
  pb::Job job = scenario.get_job();
  job.set_max_gang_size(kNodeCount / 4);
  // A gang of two solves the references of its three checks on one slot.
  const Duration minimum_duration = kSliceCount * kSolveDuration / 2 + 3 * kSolveDuration;
  const Duration duration = time_second_job(scenario, job);
  EXPECT_GE(duration, minimum_duration);
  EXPECT_LT(duration, 1.01 * minimum_duration);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(GangTest, LateRunEndsTogetherWithTheFirst) {
  Scenario scenario(make_sequential_options());
  scenario.submit_job();
  scenario.get_loop().run_for(kIdealDuration / 2);
  EXPECT_LT(time_second_job(scenario, scenario.get_job()), 1.65 * kIdealDuration);
  EXPECT_GT(get_duration(scenario.wait_until_complete()), 1.7 * kIdealDuration);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(GangTest, UrgentRunTakesTheSlotsOfAnotherGangAtOnce) {
  Scenario scenario(make_sequential_options());
  scenario.submit_job();
  scenario.get_loop().run_for(32s);
  pb::Job job = scenario.get_job();
  job.set_priority(pb::PRIORITY_URGENT);
  EXPECT_LT(time_second_job(scenario, job), 1.05 * kIdealDuration);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(GangTest, CancelledRunFreesItsMembers) {
  Scenario scenario(make_sequential_options());
  scenario.submit_job();
  scenario.get_loop().run_for(15s);
  ASSERT_EQ(scenario.sum_statistic(&NodeStatistics::running_task_count), kNodeCount);
  scenario.get_cluster().execute_request(make_cancel_request(scenario.get_run_id()));
  scenario.get_loop().run_for(2s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::running_task_count), 0);
}

// One of the nodes is the leader.
TEST(GangTest, LossOfAnyNodeCostsTheDetectionAndAFewSlices) {
  const std::vector<std::function<void(Scenario&, int)>> faults{
      [](Scenario& scenario, int index) { scenario.get_node(index).crash(CrashKind::kPowerLoss); },
      [](Scenario& scenario, int index) { scenario.get_node(index).pause(); },
      [](Scenario& scenario, int index) { isolate_node(scenario.get_cluster(), index); }};
  for (size_t fault_index = 0; fault_index < faults.size(); ++fault_index) {
    for (int node_index = 0; node_index < kNodeCount; ++node_index) {
      Scenario scenario(make_sequential_options());
      scenario.submit_job();
      scenario.get_loop().run_for(19s);
      faults[fault_index](scenario, node_index);
      EXPECT_LT(get_duration(scenario.wait_until_complete()),
                10s + (kSolveCount + 3) * kSolveDuration / (kNodeCount - 1))
          << "fault_index=" << fault_index << " node_index=" << node_index;
      EXPECT_EQ(scenario.get_violation(), "");
    }
  }
}

TEST(GangTest, RunCompletesAlthoughEverySplitSolveFails) {
  using Cause = GangFailure::Cause;
  for (const Cause cause : {Cause::kSolve, Cause::kMember, Cause::kLeader}) {
    Scenario scenario(make_sequential_options());
    scenario.get_cluster().set_split_fault_injector(
        [cause](int, const pb::Task&, bool) { return GangFailure{cause, 0, "injected"}; });
    scenario.submit_job();
    EXPECT_LT(get_duration(scenario.wait_until_complete()), 1.1 * kSliceCount * kSolveDuration)
        << "cause=" << static_cast<int>(cause);
    EXPECT_GT(scenario.sum_statistic(&NodeStatistics::gang_failure_total), 0);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(GangTest, ThreeFailuresInARowCostLessThanAnUnsplitSolve) {
  Scenario scenario(make_sequential_options());
  int failure_count = 0;
  scenario.get_cluster().set_split_fault_injector(
      [&](int, const pb::Task& task, bool) -> std::optional<GangFailure> {
        if (task.slice_index() != 5 || failure_count == 3) return std::nullopt;
        ++failure_count;
        return GangFailure{GangFailure::Cause::kLeader, -1, "injected"};
      });
  scenario.submit_job();
  EXPECT_LT(get_duration(scenario.wait_until_complete()), time_model({}) + kSolveDuration / 4);
  EXPECT_EQ(failure_count, 3);
  EXPECT_EQ(scenario.get_violation(), "");
}

// With its split check, the first task of a gang of 2 takes longer than an unsplit solve.
TEST(GangTest, GangResumesAfterAFallbackAlthoughItsFirstTaskIsSlow) {
  ScenarioOptions options = make_sequential_options();
  options.max_tile_count = 2;
  Scenario scenario(options);
  int failure_count = 0;
  scenario.get_cluster().set_split_fault_injector(
      [&](int, const pb::Task&, bool) -> std::optional<GangFailure> {
        if (failure_count == 3) return std::nullopt;
        ++failure_count;
        return GangFailure{GangFailure::Cause::kLeader, -1, "injected"};
      });
  scenario.submit_job();
  EXPECT_LT(to_seconds(get_duration(scenario.wait_until_complete())),
            0.75 * kSliceCount * to_seconds(kSolveDuration));
  EXPECT_EQ(failure_count, 3);
  EXPECT_EQ(scenario.get_violation(), "");
}

// Only one pair of layouts differs: that of the second check.
void inject_split_mismatch(Scenario& scenario, int& leader_index) {
  scenario.get_cluster().set_split_fault_injector(
      [&leader_index](int node_index, const pb::Task& task,
                      bool must_check_split) -> std::optional<GangFailure> {
        if (!must_check_split || task.slice_index() == 0 || leader_index >= 0) return std::nullopt;
        leader_index = node_index;
        return GangFailure{GangFailure::Cause::kSplitMismatch, -1, "injected"};
      });
}

pb::RunStatus wait_for_split_failure(Scenario& scenario) {
  const pb::RunStatus status =
      scenario.get_cluster().wait_for_outcome(scenario.get_run_id(), 1h).run();
  EXPECT_EQ(status.failure().code(), "split_changes_result");
  return status;
}

TEST(GangTest, FirstSplitCheckPrecedesEverySplitSlice) {
  Scenario scenario(make_sequential_options());
  scenario.get_cluster().set_split_fault_injector([](int, const pb::Task&, bool must_check_split) {
    EXPECT_TRUE(must_check_split);
    return GangFailure{GangFailure::Cause::kSplitMismatch, -1, "injected"};
  });
  scenario.submit_job();
  EXPECT_EQ(wait_for_split_failure(scenario).accepted_count(), 0);
}

TEST(GangTest, SplitMismatchOutlivesTheLeaderThatFoundIt) {
  for (const bool should_crash : {false, true}) {
    Scenario scenario(make_sequential_options());
    SimulatedCluster& cluster = scenario.get_cluster();
    int leader_index = -1;
    inject_split_mismatch(scenario, leader_index);
    cluster.get_network().set_filter([](const NetworkMessage& message) {
      return !parse_envelope(message).record_report().has_failure();
    });
    scenario.submit_job();
    cluster.wait_until_clear([&] { return leader_index < 0 ? "no split is checked" : ""; }, 1h);
    scenario.get_loop().run_for(1s);
    if (should_crash) scenario.get_node(leader_index).crash(CrashKind::kPowerLoss);
    scenario.get_loop().run_for(1min);
    cluster.get_network().set_filter(nullptr);
    wait_for_split_failure(scenario);
  }
}

}  // namespace
}  // namespace parareal::simulator
