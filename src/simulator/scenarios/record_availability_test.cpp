// The run record after large losses, and what its replication costs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/limits.h"
#include "simulator/loss_night.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

// Cuts all power during the run, after which `lost_count` nodes stay down. Returns a read's error.
std::string lose_last_nodes(Scenario& scenario, int lost_count) {
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (int index = 0; index < std::ssize(cluster.get_nodes()) - lost_count; ++index) {
    scenario.get_node(index).start();
  }
  scenario.get_loop().run_for(5min);
  return cluster.execute_request(scenario.get_node(0), make_get_request(scenario.get_run_id()))
      .error_message();
}

void expect_refused_removal(Scenario& scenario, const std::vector<std::string>& names) {
  EXPECT_THAT(scenario.get_cluster()
                  .execute_request(scenario.get_node(0), make_removal_request(names))
                  .error_message(),
              testing::HasSubstr("`parareal cluster recover`"));
}

TEST(RecordAvailabilityTest, NightEndsAfterTheLossOfAnySevenMachines) {
  for (const int domain_count : {3, 4, 16, 28}) {
    const LossNightOptions options{
        .node_count = 28, .domain_count = domain_count, .run_count = 10, .lost_share = 0.25};
    EXPECT_EQ(LossNight(options).finish(/*seed=*/1).violation, std::nullopt) << domain_count;
  }
}

TEST(RecordAvailabilityTest, NightEndsAfterTheLossOfAMinorityOfDomains) {
  for (const int domain_count : {3, 4, 5}) {
    const LossNightOptions options{.node_count = 20,
                                   .domain_count = domain_count,
                                   .run_count = 10,
                                   .lost_share = 0,
                                   .lost_domain_count = (domain_count - 1) / 2};
    EXPECT_EQ(LossNight(options).finish(/*seed=*/1).violation, std::nullopt) << domain_count;
  }
}

TEST(RecordAvailabilityTest, ComputationFinishesWithoutAMajorityAndTheErrorGivesTheCommand) {
  for (const double tolerance : {0.0, 1e-3}) {
    Scenario scenario({.node_count = 8,
                       .problem = {.step_count = 4000, .slice_count = 40, .tolerance = tolerance}});
    SimulatedCluster& cluster = scenario.get_cluster();
    EXPECT_THAT(lose_last_nodes(scenario, 4),
                testing::ContainsRegex(": n4 n5 n6 n7.*`parareal cluster recover`"));

    // Only the lost copies of the first slices are computed again.
    cluster.set_task_observer(
        [](const TaskStart& start) { EXPECT_LT(start.task.slice_index(), 10); });
    const std::vector<std::string> names{"n4", "n5", "n6", "n7"};
    expect_refused_removal(scenario, names);
    inject_removals(cluster, scenario.get_node(0), names);
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RecordAvailabilityTest, ReplacementOfMostHoldersFailsTheRunAndKeepsItsSavedSlices) {
  for (const double tolerance : {0.0, 1e-3}) {
    Scenario scenario({.node_count = 8,
                       .problem = {.step_count = 4000, .slice_count = 40, .tolerance = tolerance}});
    SimulatedCluster& cluster = scenario.get_cluster();
    EXPECT_THAT(lose_last_nodes(scenario, 5),
                testing::ContainsRegex(": n3 n4 n5 n6 n7.*`parareal cluster recover`"));
    const int saved_count =
        cluster.get_checker().get_runs().at(scenario.get_run_id()).knowledge.accepted_count;

    cluster.get_checker().allow_record_loss();
    const std::vector<std::string> names{"n3", "n4", "n5", "n6", "n7"};
    expect_refused_removal(scenario, names);
    for (const std::string& name : names) {
      cluster.get_node(name).get_disk().restore_image({});
      cluster.get_node(name).start();
    }
    const pb::RunStatus run = scenario.get_status();
    EXPECT_EQ(run.failure().code(), "record_lost");
    EXPECT_GE(run.accepted_count(), saved_count);
    for (const pb::SavedSlice& slice : run.slices()) {
      const pb::ClientRequest request =
          make_fetch_request(run.run_id(), slice.certificate().output().digest());
      EXPECT_EQ(cluster.execute_request(request).error_message(), "");
    }
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RecordAvailabilityTest, FastRunCostsTwoRoundsPerSecond) {
  constexpr int kSliceCount = 300;
  Scenario scenario({.node_count = 20,
                     .problem = {.step_count = 3000, .slice_count = kSliceCount, .tolerance = 0},
                     .solve_duration = 30ms});
  scenario.submit_job();
  scenario.get_loop().run_for(1s);
  int call_count = 0;
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    call_count += envelope.has_record_sync() && !envelope.is_reply();
    return true;
  });
  pb::ClientRequest poll = make_get_request(scenario.get_run_id());
  poll.mutable_get_run()->set_is_long_poll(true);
  int accepted_count = 0;
  for (const Instant end_time = scenario.get_loop().get_time() + 5s;
       scenario.get_loop().get_time() < end_time && scenario.get_violation().empty();) {
    accepted_count = scenario.get_cluster().execute_request(poll).run().accepted_count();
  }
  EXPECT_GT(accepted_count, 100);
  EXPECT_LE(call_count, 12 * (kMaxRecordHolderCount - 1));
  RecordProperty("accepted_count", accepted_count);
  RecordProperty("call_count", call_count);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
