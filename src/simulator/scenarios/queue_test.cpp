// The queue of runs, and the pages and filters of a list.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/fleet_scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kStartedLimit = 4;

ScenarioOptions make_options(Duration solve_duration, uint64_t seed = 1) {
  return {.problem = {.step_count = 20, .slice_count = 2},
          .solve_duration = solve_duration,
          .seed = seed,
          .max_started_run_count = kStartedLimit};
}

pb::RunStatus submit_run(Scenario& scenario, const std::string& name,
                         const std::string& owner = "a", pb::Priority priority = {}) {
  pb::Job job = scenario.get_job();
  job.set_name(name);
  job.set_owner(owner);
  job.set_priority(priority);
  return scenario.get_cluster().execute_request(make_submit_request(name, job)).run();
}

std::vector<std::string> submit_runs(Scenario& scenario, int count,
                                     const std::string& owner = "a") {
  std::vector<std::string> run_ids;
  run_ids.reserve(count);
  for (int index = 0; index < count; ++index) {
    run_ids.push_back(submit_run(scenario, fmt::format("{}-{:03}", owner, index), owner).run_id());
    scenario.get_loop().run_for(10ms);
  }
  return run_ids;
}

pb::RunStatus get_run(Scenario& scenario, const std::string& run_id) {
  return scenario.get_cluster().execute_request(make_get_request(run_id)).run();
}

pb::ClientResponse list_runs(Scenario& scenario, const pb::ClientRequest::ListRuns& options) {
  pb::ClientRequest request;
  *request.mutable_list_runs() = options;
  return scenario.get_cluster().execute_request(request);
}

int count_runs(Scenario& scenario, const std::string& state, const std::string& owner = "a") {
  pb::ClientRequest::ListRuns options;
  options.set_is_brief(true);
  options.mutable_filter()->add_states(state);
  options.mutable_filter()->set_owner(owner);
  return list_runs(scenario, options).runs_size();
}

TEST(QueueTest, RunsBeyondTheLimitWaitInOrderAndCostNoTicks) {
  Scenario scenario(make_options(1h));
  const std::vector<std::string> run_ids = submit_runs(scenario, 20);
  scenario.get_loop().run_for(20s);
  for (int index = 0; index < std::ssize(run_ids); ++index) {
    const pb::RunStatus run = get_run(scenario, run_ids[index]);
    EXPECT_EQ(run.awaits_start(), index >= kStartedLimit);
    EXPECT_EQ(run.queue_position(), std::max(index + 1 - kStartedLimit, 0));
  }
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 5 * kStartedLimit);

  for (const int index : {kStartedLimit, 0})
    scenario.get_cluster().execute_request(make_cancel_request(run_ids[index]));
  scenario.get_loop().run_for(1s);
  EXPECT_FALSE(get_run(scenario, run_ids[kStartedLimit + 1]).awaits_start());
  EXPECT_EQ(get_run(scenario, run_ids[kStartedLimit + 2]).queue_position(), 1);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(QueueTest, SecondOwnerGetsItsShareAtOnce) {
  Scenario scenario(make_options(1h));
  submit_runs(scenario, 10, "a");
  submit_runs(scenario, 10, "b");
  scenario.get_loop().run_for(2s);
  EXPECT_EQ(count_runs(scenario, "running", "b"), kStartedLimit / 2);
  EXPECT_EQ(count_runs(scenario, "running", "a"), kStartedLimit);
}

TEST(QueueTest, RunsThatPassStartedOnesStopAtTwiceTheLimit) {
  Scenario scenario(make_options(1h));
  int started_count = 0;
  for (int index = 0; index < 4 * kStartedLimit; ++index)
    submit_runs(scenario, 2, fmt::format("owner-{}", index));
  scenario.get_loop().run_for(20s);
  for (int index = 0; index < 4 * kStartedLimit; ++index)
    started_count += count_runs(scenario, "running", fmt::format("owner-{}", index));
  EXPECT_GT(started_count, kStartedLimit);
  EXPECT_LE(started_count, 2 * kStartedLimit);
}

// Ends each run with `make_request` once it has started. Requires max_started_run_count=1.
std::string list_starting_owners(Scenario& scenario, int start_count,
                                 pb::ClientRequest (*make_request)(const std::string& run_id)) {
  pb::ClientRequest::ListRuns options;
  options.mutable_filter()->add_states("running");
  std::string owners;
  for (int index = 0; index < start_count; ++index) {
    scenario.get_loop().run_for(10s);
    const pb::ClientResponse list = list_runs(scenario, options);
    EXPECT_EQ(list.runs_size(), 1);
    for (const pb::RunStatus& run : list.runs()) {
      owners += run.owner();
      scenario.get_cluster().execute_request(make_request(run.run_id()));
    }
  }
  return owners;
}

void restart_all_nodes(Scenario& scenario) {
  scenario.get_loop().run_for(10s);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.start();
  scenario.get_loop().run_for(10s);
}

ScenarioOptions make_single_start_options() {
  ScenarioOptions options = make_options(1h);
  options.max_started_run_count = 1;
  return options;
}

TEST(QueueTest, CancelledRunsCostTheirOwnerNoTurnsAfterARestart) {
  Scenario scenario(make_single_start_options());
  submit_runs(scenario, 1, "c");
  const std::vector<std::string> run_ids = submit_runs(scenario, 8, "a");
  submit_runs(scenario, 6, "b");
  for (int index = 0; index < 6; ++index)
    scenario.get_cluster().execute_request(make_cancel_request(run_ids[index]));
  restart_all_nodes(scenario);
  EXPECT_EQ(list_starting_owners(scenario, 6, make_cancel_request), "cababb");
}

TEST(QueueTest, DeletedRunsStillCountAsTurnsAfterARestart) {
  Scenario scenario(make_single_start_options());
  for (const std::string owner : {"a", "b", "c"}) submit_runs(scenario, 3, owner);
  EXPECT_EQ(list_starting_owners(scenario, 4, make_delete_request), "abca");
  restart_all_nodes(scenario);
  EXPECT_EQ(list_starting_owners(scenario, 5, make_delete_request), "bcabc");
}

TEST(QueueTest, StartedRunsThatAreHeldCountAsTurns) {
  Scenario scenario(make_single_start_options());
  for (const std::string owner : {"a", "b"}) submit_runs(scenario, 3, owner);
  const auto make_hold_request = [](const std::string& run_id) {
    pb::ClientRequest request;
    request.mutable_update_run()->set_run_id(run_id);
    request.mutable_update_run()->mutable_control()->set_is_held(true);
    return request;
  };
  EXPECT_EQ(list_starting_owners(scenario, 6, make_hold_request), "ababab");
}

TEST(QueueTest, StreamOfNewOwnersStarvesNoEarlierOwner) {
  Scenario scenario(make_single_start_options());
  submit_runs(scenario, 2, "a");
  std::string owners;
  for (const std::string owner : {"b", "c", "d", "e", "f", "g"}) {
    submit_runs(scenario, 1, owner);
    owners += list_starting_owners(scenario, 1, make_cancel_request);
  }
  EXPECT_EQ(std::ranges::count(owners, 'a'), 2) << owners;
}

TEST(QueueTest, UrgentRunSolvesWithinTenSecondsWhicheverNodeHasFailed) {
  for (int node_index = 0; node_index < 5; ++node_index) {
    Scenario scenario(make_options(1h));
    submit_runs(scenario, 30);
    scenario.get_loop().run_for(10s);
    scenario.get_node(node_index).crash(CrashKind::kPowerLoss);
    const std::string run_id = compute_run_id("urgent");
    bool has_task = false;
    scenario.get_cluster().set_task_observer(
        [&](const TaskStart& start) { has_task |= start.run_id == run_id; });
    pb::Job job = scenario.get_job();
    job.set_priority(pb::PRIORITY_URGENT);
    scenario.get_cluster().send_request(scenario.get_node((node_index + 1) % 5),
                                        make_submit_request("urgent", job),
                                        [](const pb::ClientResponse&) {});
    scenario.get_loop().run_for(10s);
    EXPECT_TRUE(has_task) << "node_index=" << node_index;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(QueueTest, NoAcknowledgedRunIsForgottenOrStarvedAcrossPowerCutsAndALostNode) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario(make_options(1s, seed));
    SimulatedCluster& cluster = scenario.get_cluster();
    std::vector<std::string> run_ids = submit_runs(scenario, 40, "a");
    std::ranges::copy(submit_runs(scenario, 10, "b"), std::back_inserter(run_ids));
    for (int cut_index = 0; cut_index < 2; ++cut_index) {
      for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kPowerLoss);
      for (SimulatedNode& node : cluster.get_nodes()) node.start();
      scenario.get_loop().run_for(8s);
    }
    scenario.get_node(static_cast<int>(seed)).crash(CrashKind::kPowerLoss);
    scenario.get_loop().run_for(3min);  // No client reads a record.
    EXPECT_EQ(count_runs(scenario, "queued") + count_runs(scenario, "running"), 0);
    for (const std::string& run_id : run_ids)
      EXPECT_EQ(get_run(scenario, run_id).state(), pb::RUN_STATE_COMPLETE) << "seed=" << seed;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(QueueTest, ComputeNodesLearnOnlyOfStartedRuns) {
  FleetScenario scenario(make_options(1h));
  SimulatedNode& early_node = *scenario.add_compute_nodes(1).front();
  scenario.get_loop().run_for(5s);
  submit_runs(scenario, 20);
  SimulatedNode& late_node = *scenario.add_compute_nodes(1).front();
  scenario.get_loop().run_for(20s);
  EXPECT_EQ(early_node.get_statistics().known_run_count, kStartedLimit);
  EXPECT_EQ(late_node.get_statistics().known_run_count, kStartedLimit);
  EXPECT_EQ(scenario.get_cluster().execute_request(late_node, make_list_request()).runs_size(), 20);
}

TEST(QueueTest, QueueWithoutSlotsCompletesOnceAComputeNodeJoins) {
  FleetScenario scenario(make_options(1s));
  submit_runs(scenario, 20);
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(count_runs(scenario, "queued"), 20 - kStartedLimit);
  scenario.add_compute_nodes(1, /*slot_count=*/2);
  scenario.get_loop().run_for(3min);
  EXPECT_EQ(count_runs(scenario, "complete"), 20);
}

// The second run is not demoted, since no other run is queued.
void expect_few_attempts_of_demoted_run(ScenarioOptions options) {
  options.max_started_run_count = 1;
  FleetScenario scenario(options);
  const std::string urgent_id = submit_run(scenario, "urgent", "a", pb::PRIORITY_URGENT).run_id();
  scenario.get_loop().run_for(2s);
  const std::string other_id = submit_run(scenario, "other").run_id();
  scenario.add_compute_nodes(1).front()->set_worker_defect(WorkerDefect::kOutOfMemory);
  scenario.get_loop().run_for(2min);
  std::map<std::string, int> counts;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) { ++counts[start.run_id]; });
  scenario.get_loop().run_for(5min);
  EXPECT_GT(counts[urgent_id], 0);
  EXPECT_LT(2 * counts[urgent_id], counts[other_id]) << "the demoted run has kept the slot";
}

TEST(QueueTest, DemotedUrgentRunLeavesMostAttemptsToTheOthers) {
  expect_few_attempts_of_demoted_run(make_options(4s));
}

TEST(QueueTest, DemotedUrgentRunWithManyOpenSlicesLeavesMostAttemptsToTheOthers) {
  ScenarioOptions options = make_options(4s);
  options.problem = {.step_count = 160, .slice_count = 16};
  expect_few_attempts_of_demoted_run(options);
}

TEST(QueueTest, ManyDemotedUrgentRunsTogetherLeaveMostOfTheSlotIdleAndFail) {
  ScenarioOptions options = make_options(4s);
  options.problem = {.step_count = 160, .slice_count = 16};
  options.max_started_run_count = 6;
  FleetScenario scenario(options);
  for (int index = 0; index < 6; ++index)
    submit_run(scenario, std::to_string(index), "a", pb::PRIORITY_URGENT);
  const std::vector<std::string> queued_ids = submit_runs(scenario, 20);
  scenario.add_compute_nodes(1).front()->set_worker_defect(WorkerDefect::kOutOfMemory);
  scenario.get_loop().run_for(3min);
  // This leaves room to start all demoted runs again.
  for (const std::string& run_id : queued_ids)
    scenario.get_cluster().execute_request(make_cancel_request(run_id));
  scenario.get_loop().run_for(1min);
  double work_s = 0;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) { work_s += start.work_s; });
  scenario.get_loop().run_for(5min);
  EXPECT_GT(work_s, 0);
  EXPECT_LT(work_s / 2, 0.3 * 300) << "a worker dies after half of its task on average";
  scenario.get_loop().run_for(7min);
  EXPECT_EQ(count_runs(scenario, "failed"), 6);
}

// No run is queued, so none is demoted. The other run's attempts show its share of the slot.
void expect_attempts_of_started_run(int urgent_count, Duration solve_duration) {
  ScenarioOptions options = make_options(solve_duration);
  options.max_started_run_count = urgent_count + 1;
  FleetScenario scenario(options);
  for (int index = 0; index < urgent_count; ++index)
    submit_run(scenario, std::to_string(index), "a", pb::PRIORITY_URGENT);
  const std::string other_id = submit_run(scenario, "other").run_id();
  scenario.add_compute_nodes(1).front()->set_worker_defect(WorkerDefect::kOutOfMemory);
  scenario.get_loop().run_for(7min);
  int urgent_attempt_count = 0;
  int other_attempt_count = 0;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    ++(start.run_id == other_id ? other_attempt_count : urgent_attempt_count);
  });
  scenario.get_loop().run_for(3min);
  EXPECT_GT(urgent_attempt_count, 0);
  EXPECT_LT(urgent_attempt_count, other_attempt_count) << "the crashing runs have kept the slot";
}

TEST(QueueTest, CrashingUrgentRunLeavesMostAttemptsToAStartedRun) {
  expect_attempts_of_started_run(/*urgent_count=*/1, 4s);
}

// hang-1117
TEST(QueueTest, DISABLED_ManyCrashingUrgentRunsLeaveMostAttemptsToAStartedRun) {
  expect_attempts_of_started_run(/*urgent_count=*/8, 20s);
}

// Submits an urgent and a low-priority run of 400 slices, and lets the only node's workers die
// until the latter has started instead. Returns both IDs.
std::pair<std::string, std::string> demote_urgent_run(FleetScenario& scenario) {
  const std::string urgent_id = submit_run(scenario, "urgent", "a", pb::PRIORITY_URGENT).run_id();
  scenario.get_loop().run_for(2s);
  const std::string low_id = submit_run(scenario, "low", "a", pb::PRIORITY_LOW).run_id();
  SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  node.set_worker_defect(WorkerDefect::kOutOfMemory);
  for (int count = 0; count < 600 && get_run(scenario, low_id).awaits_start(); ++count)
    scenario.get_loop().run_for(100ms);
  EXPECT_FALSE(get_run(scenario, low_id).awaits_start());
  node.set_worker_defect(WorkerDefect::kNone);
  return {urgent_id, low_id};
}

ScenarioOptions make_long_run_options(uint64_t seed) {
  ScenarioOptions options = make_options(500ms, seed);
  options.problem = {.step_count = 800, .slice_count = 400, .tolerance = 0};
  options.max_started_run_count = 1;
  return options;
}

TEST(QueueTest, DemotedUrgentRunResumesOnceItsWorkerDeathsHaveEnded) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FleetScenario scenario(make_long_run_options(seed));
    const auto [urgent_id, low_id] = demote_urgent_run(scenario);
    scenario.get_loop().run_for(6s);
    EXPECT_GE(get_run(scenario, urgent_id).accepted_count(), 3) << "seed=" << seed;
    const int low_count = get_run(scenario, low_id).accepted_count();
    scenario.get_loop().run_for(1min);
    EXPECT_GE(get_run(scenario, urgent_id).accepted_count(), 100) << "seed=" << seed;
    EXPECT_LT(get_run(scenario, low_id).accepted_count(), low_count + 20) << "seed=" << seed;
  }
}

// While it ranks last, further low-priority runs start beside it.
TEST(QueueTest, RunThatHasRecoveredFromWorkerDeathsRegainsItsPosition) {
  FleetScenario scenario(make_long_run_options(/*seed=*/1));
  const std::string low_id = demote_urgent_run(scenario).second;
  scenario.get_loop().run_for(10s);
  const std::string next_id = submit_run(scenario, "next", "a", pb::PRIORITY_LOW).run_id();
  scenario.get_cluster().execute_request(make_cancel_request(low_id));
  scenario.get_loop().run_for(30s);
  EXPECT_TRUE(get_run(scenario, next_id).awaits_start());
}

TEST(QueueTest, PagesCoverEachMatchingRunOnceAndReadOnlyTheirOwnRecords) {
  Scenario scenario(make_options(1h));
  std::vector<std::string> expected_ids = submit_runs(scenario, 25, "a");
  submit_runs(scenario, 5, "b");
  scenario.get_loop().run_for(20s);
  std::set<std::string> read_ids;
  scenario.get_cluster().get_network().set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.has_forwarded_request()) read_ids.insert(envelope.run_id());
  });
  for (const bool is_newest_first : {false, true}) {
    pb::ClientRequest::ListRuns options;
    options.mutable_filter()->set_name_glob("a-*");
    options.set_max_count(10);
    options.set_is_newest_first(is_newest_first);
    std::vector<std::string> run_ids;
    do {
      read_ids.clear();
      const pb::ClientResponse page = list_runs(scenario, options);
      for (const pb::RunStatus& run : page.runs()) run_ids.push_back(run.run_id());
      EXPECT_LE(std::ssize(read_ids), page.runs_size());
      EXPECT_EQ(page.state_counts().at("queued"), 25 - kStartedLimit);
      options.set_cursor(page.next_cursor());
    } while (!options.cursor().empty());
    EXPECT_EQ(run_ids, expected_ids);
    std::ranges::reverse(expected_ids);
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
