// What late, hung and waiting work costs, and who is blamed for it, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kSliceCount = 24;
constexpr auto kSolveDuration = 40s;

ScenarioOptions make_options(bool is_split, uint64_t seed = 1) {
  return {.node_count = 4,
          .problem = {.step_count = 100 * kSliceCount, .slice_count = kSliceCount, .tolerance = 0},
          .max_tile_count = is_split ? 64 : 0,
          .solve_duration = kSolveDuration,
          .seed = seed};
}

Duration get_duration(const pb::RunStatus& status) {
  EXPECT_EQ(status.state(), pb::RUN_STATE_COMPLETE);
  return std::chrono::milliseconds(status.finished_at_ms() - status.submitted_at_ms());
}

struct Observation {
  Duration duration;
  std::set<std::string> blamed_names;
};

// No run of these tests may be reported as stalled.
Observation observe_run(Scenario& scenario) {
  std::set<std::string> blamed_names;
  scenario.submit_job();
  while (scenario.get_status().state() == pb::RUN_STATE_RUNNING &&
         scenario.get_loop().get_time() < 10h) {
    EXPECT_EQ(scenario.get_status().stall_cause(), "");
    const pb::ClientResponse response =
        scenario.get_cluster().execute_request(make_cluster_request());
    for (const pb::MemberStatus& member : response.cluster().members()) {
      if (!member.model_faults().empty()) blamed_names.insert(member.name());
    }
    scenario.get_loop().run_for(10s);
  }
  EXPECT_EQ(scenario.get_violation(), "");
  return {get_duration(scenario.get_status()), blamed_names};
}

// Whether the job is split, and the slice at which a node starts to hang.
using HungNodeTest = testing::TestWithParam<std::tuple<bool, int>>;

TEST_P(HungNodeTest, HungSolveCostsItsDeadlineAndTwoSolves) {
  const bool is_split = std::get<bool>(GetParam());
  const int slice_index = std::get<int>(GetParam());
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario(make_options(is_split, seed));
    std::optional<Instant> hung_at;
    scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
      if (start.task.kind() != pb::TASK_KIND_FINE || start.task.slice_index() != slice_index ||
          hung_at) {
        return;
      }
      hung_at = scenario.get_loop().get_time();
      scenario.get_node(start.node_index).set_worker_defect(WorkerDefect::kHangs);
    });
    scenario.submit_job();
    scenario.wait_until_accepted(slice_index + 1);
    const Duration deadline = slice_index == 0 ? 60s : 2 * kSolveDuration / (is_split ? 4 : 1);
    const Duration solve_time = kSolveDuration / (is_split ? 3 : 1);
    EXPECT_LT(scenario.get_loop().get_time() - hung_at.value(), deadline + 2 * solve_time + 5s)
        << "seed=" << seed;
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(SplitAndTiming, HungNodeTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 3)));

// The hung node has most members, so the gang finds no awaited one. The parameters are that node's
// index, and a suffix of the request IDs, which determine the slices' owners.
class HungMajorityTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // The run's gang recruits the slots of another run, which is cancelled after `cancel_delay`.
  static void expect_completion(Duration cancel_delay) {
    const auto [hung_index, suffix] = GetParam();
    Scenario scenario({.node_count = 0,
                       .problem = {.step_count = 100, .slice_count = 1, .tolerance = 0},
                       .max_tile_count = 64,
                       .solve_duration = 100s});
    SimulatedCluster& cluster = scenario.get_cluster();
    for (const int index : {0, 1})
      cluster.add_node({.solve_slot_count = index == hung_index ? 7 : 1});
    cluster.wait_until_formed();
    const auto submit_job = [&](const std::string& request_id, const pb::Job& job) {
      cluster.execute_request(make_submit_request(request_id, job));
      scenario.get_loop().run_for(1s);
      return compute_run_id(request_id);
    };
    pb::Job other_job = scenario.get_job();
    other_job.set_max_gang_size(3);
    const std::string other_run_id = submit_job(fmt::format("other-{}", suffix), other_job);
    const std::string run_id = submit_job(fmt::format("run-{}", suffix), scenario.get_job());
    scenario.get_node(hung_index).set_worker_defect(WorkerDefect::kHangs);
    scenario.get_loop().run_for(cancel_delay);
    cluster.execute_request(make_cancel_request(other_run_id));
    EXPECT_EQ(cluster.wait_for_outcome(run_id, 5min).run().state(), pb::RUN_STATE_COMPLETE);
    EXPECT_EQ(scenario.get_violation(), "");
  }
};

// The gang has worked too long to restart for the new members.
TEST_P(HungMajorityTest, GangWithSpareMembersReleasesASlotForItsHedge) {
  expect_completion(/*cancel_delay=*/45s);
}

// The hedge starts on a released slot before the gang recruits it.
TEST_P(HungMajorityTest, HedgeThatTheGangHasSuspendedRegainsASlot) {
  expect_completion(/*cancel_delay=*/70s);
}

INSTANTIATE_TEST_SUITE_P(Placements, HungMajorityTest,
                         testing::Combine(testing::Range(0, 2), testing::Range(0, 8)));

// The parameter is a suffix of the request IDs, which determine the slices' owners.
using SuspendedHedgeTest = testing::TestWithParam<int>;

// The gang has 4 slots of one node. After 60 s, its hedge starts on the fifth slot.
TEST_P(SuspendedHedgeTest, GangThatExchangesHalosKeepsItsTask) {
  const auto time_run = [](bool has_other_run) {
    Scenario scenario(
        {.node_count = 0,
         .problem = {.step_count = 200, .slice_count = 1, .tolerance = 0, .has_output = true},
         .max_tile_count = 64,
         .solve_duration = 800s});
    SimulatedCluster& cluster = scenario.get_cluster();
    for (int count = 0; count < 2; ++count) cluster.add_node({.solve_slot_count = 5});
    cluster.wait_until_formed();
    const std::string request_id = fmt::format("run-{}", GetParam());
    pb::Job job = scenario.get_job();
    job.set_max_gang_size(4);
    cluster.execute_request(make_submit_request(request_id, job));
    scenario.get_loop().run_for(70s);
    if (has_other_run) {
      const pb::Problem& problem = scenario.add_problem(
          {.step_count = 640, .slice_count = 40, .tolerance = 0}, /*max_tile_count=*/64);
      pb::Job other_job = make_job(problem, /*solve_duration=*/30s);
      other_job.set_max_gang_size(6);
      cluster.execute_request(make_submit_request("other-" + request_id, other_job));
    }
    const pb::RunStatus status = cluster.wait_for_outcome(compute_run_id(request_id), 1h).run();
    EXPECT_EQ(scenario.get_violation(), "");
    return std::chrono::duration<double>(get_duration(status)).count();
  };
  EXPECT_LT(time_run(/*has_other_run=*/true), 1.05 * time_run(/*has_other_run=*/false));
}

INSTANTIATE_TEST_SUITE_P(Placements, SuspendedHedgeTest, testing::Range(0, 4));

TEST(BlameTest, OnlyTheHungNodeIsBlamed) {
  for (const bool is_split : {false, true}) {
    ScenarioOptions options = make_options(is_split);
    options.problem = {.step_count = 9600, .slice_count = 96, .tolerance = 0};
    options.solve_duration = 10s;
    Scenario scenario(options);
    scenario.get_node(2).set_worker_defect(WorkerDefect::kHangs);
    EXPECT_THAT(observe_run(scenario).blamed_names, testing::ElementsAre("n2"))
        << "is_split=" << is_split;
  }
}

TEST(BlameTest, SplitSolvesResetTheCountOfWorkerDeaths) {
  ScenarioOptions options = make_options(/*is_split=*/true);
  options.problem = {.step_count = 9600, .slice_count = 96, .tolerance = 0};
  Scenario scenario(options);
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  for (int count = 0; count < 3; ++count) {
    scenario.get_loop().run_for(2min);
    scenario.get_node(2).set_worker_defect(WorkerDefect::kDies);
    ASSERT_TRUE(scenario.get_loop().run_until(
        [&] { return scenario.sum_statistic(&NodeStatistics::gang_failure_total) > count; }, 1min));
    scenario.get_node(2).set_worker_defect(WorkerDefect::kNone);
    scenario.get_loop().run_for(3s);
    EXPECT_THAT(cluster.execute_request(make_cluster_request()).cluster().members(2).model_faults(),
                testing::IsEmpty());
  }
}

TEST(BlameTest, FirstSolveThatOutlastsSeveralDeadlinesIsNeitherKilledNorBlamed) {
  ScenarioOptions options = make_options(/*is_split=*/false);
  options.problem = {.step_count = 200, .slice_count = 2, .tolerance = 0};
  options.solve_duration = 400s;
  Scenario scenario(options);
  const Observation observation = observe_run(scenario);
  EXPECT_THAT(observation.blamed_names, testing::IsEmpty());
  EXPECT_LT(observation.duration, 1.01 * 2 * options.solve_duration);
}

TEST(WaitingTest, UrgentUnsplitRunGetsASlotOfALowPriorityGangAtOnce) {
  Scenario scenario(make_options(/*is_split=*/true));
  scenario.submit_job();
  scenario.get_loop().run_for(45s);
  pb::Job job =
      make_job(scenario.add_problem({.step_count = 400, .slice_count = 4, .tolerance = 0}), 500ms);
  job.set_priority(pb::PRIORITY_URGENT);
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.execute_request(make_submit_request("urgent", job));
  EXPECT_LT(get_duration(cluster.wait_for_outcome(compute_run_id("urgent"), 1h).run()),
            1.3 * 2s + 3s);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::gang_failure_total), 0);
}

TEST(WaitingTest, RunWithoutAGrantIsShownAsQueuedBehindTheUrgentRun) {
  Scenario scenario(make_options(/*is_split=*/true));
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  pb::Job job = make_job(scenario.get_job().problem(), /*solve_duration=*/4min);
  job.set_priority(pb::PRIORITY_URGENT);
  scenario.get_cluster().execute_request(make_submit_request("urgent", job));
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(scenario.get_run_id());
  request.mutable_get_run()->set_include_activity(true);
  for (int count = 0; count < 20; ++count) {
    scenario.get_loop().run_for(1min);
    const pb::RunStatus status = scenario.get_cluster().execute_request(request).run();
    ASSERT_EQ(status.stall_cause(), "");
    ASSERT_EQ(status.activity().at(0).phase(), pb::SliceActivity::PHASE_QUEUED);
    ASSERT_EQ(status.activity(0).blocking_run_id(), compute_run_id("urgent"));
  }
}

// Its demand follows the reported tasks, which come in bursts.
TEST(WaitingTest, GangOfALowerPriorityHardlyDelaysAnUrgentUnsplitRun) {
  for (const pb::Schedule schedule : {pb::SCHEDULE_THROUGHPUT, pb::SCHEDULE_LATENCY}) {
    const auto time_urgent_run = [&](bool has_gang) {
      ScenarioOptions options = make_options(/*is_split=*/true);
      options.node_count = 16;
      options.solve_duration = 30min;
      Scenario scenario(options);
      if (has_gang) scenario.submit_job();
      scenario.get_loop().run_for(20s);
      pb::Job job = make_job(
          scenario.add_problem({.step_count = 6400, .slice_count = 64, .schedule = schedule}), 10s);
      job.set_priority(pb::PRIORITY_URGENT);
      SimulatedCluster& cluster = scenario.get_cluster();
      cluster.execute_request(make_submit_request("urgent", job));
      return get_duration(cluster.wait_for_outcome(compute_run_id("urgent"), 1h).run());
    };
    EXPECT_LT(time_urgent_run(/*has_gang=*/true), 1.05 * time_urgent_run(/*has_gang=*/false) + 3s);
  }
}

// Whether the tiny runs are split.
class TinyRunTest : public testing::TestWithParam<bool> {
 protected:
  static Duration time_tiny_run(Scenario& scenario, const std::string& request_id) {
    const pb::Problem& problem = scenario.add_problem(
        {.step_count = 40, .slice_count = 4, .tolerance = 0}, /*max_tile_count=*/64);
    pb::Job job = make_job(problem, /*solve_duration=*/10ms);
    if (!GetParam()) job.set_max_gang_size(1);
    SimulatedCluster& cluster = scenario.get_cluster();
    cluster.execute_request(make_submit_request(request_id, job));
    return get_duration(cluster.wait_for_outcome(compute_run_id(request_id), 2h).run());
  }
};

// A part of the gang takes 48 s.
TEST_P(TinyRunTest, SequenceNeitherWaitsForAGangNorStopsIt) {
  for (const Duration gap : {0s, 10s, 40s, 100s}) {
    Scenario scenario({.node_count = 6,
                       .problem = {.step_count = 400, .slice_count = 2, .tolerance = 0},
                       .max_tile_count = 64,
                       .solve_duration = 1h});
    pb::Job job = make_job(scenario.get_job().problem(), /*solve_duration=*/10ms);
    if (!GetParam()) job.set_max_gang_size(1);
    SimulatedCluster& cluster = scenario.get_cluster();
    scenario.submit_job();
    scenario.get_loop().run_for(20s);
    for (int index = 0; index < 30; ++index) {
      const std::string request_id = std::to_string(index);
      cluster.execute_request(make_submit_request(request_id, job));
      ASSERT_LT(get_duration(cluster.wait_for_outcome(compute_run_id(request_id), 1h).run()), 8s)
          << "gap_us=" << gap.count() << " index=" << index;
      scenario.get_loop().run_for(gap);
    }
    // Each part may also be solved for a split check, on one slot less. In the worst case, the
    // gang then takes (6 + 1) / (6 - 1) times as long.
    EXPECT_LT(get_duration(cluster.wait_for_outcome(scenario.get_run_id(), 2h).run()),
              1.4 * (120min / 6 + 120min / 5));
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST_P(TinyRunTest, GangAbandonsNoSliceThatSamplesOutput) {
  const auto time_first_slice = [&](bool has_tiny_run) {
    Scenario scenario(
        {.node_count = 3,
         .problem = {.step_count = 1000, .slice_count = 2, .tolerance = 0, .has_output = true},
         .max_tile_count = 64,
         .solve_duration = 180s});
    scenario.submit_job();
    scenario.get_loop().run_for(48s);
    if (has_tiny_run) time_tiny_run(scenario, "tiny");
    scenario.wait_until_accepted(1);
    return scenario.get_loop().get_time();
  };
  EXPECT_LT(time_first_slice(/*has_tiny_run=*/true),
            time_first_slice(/*has_tiny_run=*/false) + 10s);
}

// The long runs have fewer slices than the tiny ones, and their parts take 48 s.
TEST_P(TinyRunTest, TwoInTurnStartBesideOneLongRunPerSlot) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 400, .slice_count = 1, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 20min});
  for (const char* request_id : {"first", "second", "third"})
    scenario.get_cluster().execute_request(make_submit_request(request_id, scenario.get_job()));
  scenario.get_loop().run_for(55s);
  EXPECT_LT(time_tiny_run(scenario, "tiny-0"), 8s);
  scenario.get_loop().run_for(5s);
  EXPECT_LT(time_tiny_run(scenario, "tiny-1"), 8s);
  EXPECT_EQ(scenario.get_violation(), "");
}

// The first parts take 144 s on one slot, which exceeds the deadline of a task without a timing.
TEST_P(TinyRunTest, StartsBesideLongFirstTasks) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 800, .slice_count = 2, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 1h});
  for (const char* request_id : {"first", "second"})
    scenario.get_cluster().execute_request(make_submit_request(request_id, scenario.get_job()));
  scenario.get_loop().run_for(70s);
  EXPECT_LT(time_tiny_run(scenario, "tiny"), 8s);
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Splitting, TinyRunTest, testing::Bool());

// tests/known_issues/test_scheduling.py runs these tests, and expects them to fail.
class TinyRunDelayTest : public TinyRunTest {
 protected:
  static void submit_long_runs(Scenario& scenario, int run_count) {
    for (int index = 0; index < run_count; ++index) {
      scenario.get_cluster().execute_request(
          make_submit_request(fmt::format("long-{}", index), scenario.get_job()));
    }
  }
  static void expect_no_wait(Scenario& scenario) {
    const Duration duration = time_tiny_run(scenario, "tiny");
    EXPECT_LT(duration, 8s) << "the tiny run has waited; duration_us=" << duration.count();
    EXPECT_EQ(scenario.get_violation(), "");
  }
};

TEST_P(TinyRunDelayTest, DISABLED_CoarseSolveOfAGang) {
  Scenario scenario({.node_count = 3, .max_tile_count = 64, .solve_duration = 20min});
  scenario.submit_job();
  // The chain starts with the fine solve of slice 0, which has parts.
  scenario.wait_until_accepted(1);
  scenario.get_loop().run_for(5s);
  expect_no_wait(scenario);
}

TEST_P(TinyRunDelayTest, DISABLED_WholeRunOnASingleSlot) {
  Scenario scenario({.node_count = 1,
                     .problem = {.step_count = 3000, .slice_count = 3, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 1min});
  // It only stores the second copies.
  scenario.get_cluster().add_node({.solve_slot_count = 0});
  scenario.get_cluster().wait_until_formed();
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  expect_no_wait(scenario);
}

TEST_P(TinyRunDelayTest, DISABLED_PartThatWasAlreadyAbandoned) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 400, .slice_count = 1, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 2h});
  scenario.submit_job();
  scenario.get_loop().run_for(40s);
  ASSERT_LT(time_tiny_run(scenario, "first"), 8s);
  // This run takes the slot that the gang has conceded.
  submit_long_runs(scenario, 1);
  scenario.get_loop().run_for(40s);
  expect_no_wait(scenario);
}

TEST_P(TinyRunDelayTest, DISABLED_SolvesWithoutTiles) {
  Scenario scenario({.node_count = 3, .problem = {.tolerance = 0}, .solve_duration = 50s});
  submit_long_runs(scenario, 3);
  scenario.get_loop().run_for(20s);
  expect_no_wait(scenario);
}

TEST_P(TinyRunDelayTest, DISABLED_MoreNewRunsThanSlots) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 400, .slice_count = 1, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 20min});
  submit_long_runs(scenario, 8);
  scenario.get_loop().run_for(5s);
  expect_no_wait(scenario);
}

INSTANTIATE_TEST_SUITE_P(Split, TinyRunDelayTest, testing::Values(true));

}  // namespace
}  // namespace parareal::simulator
