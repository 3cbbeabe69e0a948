// The cost of ended runs.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(RunCountTest, ListOfActiveRunsSendsNoMessageAboutAnEndedRun) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  const pb::RunStatus active_run =
      cluster.execute_request(make_submit_request("active", scenario.get_job())).run();
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    EXPECT_NE(parse_envelope(message).run_id(), scenario.get_run_id());
  });
  pb::ClientRequest request = make_list_request();
  request.mutable_list_runs()->set_omit_ended_runs(true);
  const pb::ClientResponse list = cluster.execute_request(request);
  ASSERT_EQ(list.runs_size(), 1) << scenario.get_violation();
  EXPECT_EQ(list.runs(0).run_id(), active_run.run_id());
}

TEST(RunCountTest, EndedRunGetsNoTicksButIsStillRepairedAndExpires) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  pb::Job job = scenario.get_job();
  job.set_retention_days(5.0 / (24 * 60));
  const std::string run_id =
      cluster.execute_request(make_submit_request("run", job)).run().run_id();
  cluster.wait_for_outcome(run_id, 10min);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 0);

  scenario.get_node(1).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 0);
  const pb::RunStatus run = cluster.execute_request(make_get_request(run_id)).run();
  EXPECT_EQ(run.state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(run.degraded_slice_count(), 0);

  scenario.get_loop().run_for(3min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RunCountTest, EndedRecordLeavesTheMemoryAndComputeNodesDoNotLoadIt) {
  Scenario scenario;
  scenario.submit_job();
  const pb::RunStatus completed = scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  scenario.get_cluster().add_node({.role = pb::NODE_ROLE_COMPUTE});
  for (int index = 0; index < 50; ++index) {
    scenario.get_loop().run_for(100ms);
    ASSERT_EQ(scenario.sum_statistic(&NodeStatistics::loaded_record_count), 0);
  }
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 5);
  // An unloaded replica has still caught up, so a bare majority answers at once.
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  EXPECT_EQ(scenario.get_status().accepted_count(), completed.slice_count());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RunCountTest, RowsThatAreLostWhileARecordIsUnloadedAreRestored) {
  for (const std::string prefix : {"saved/", "record/"}) {
    Scenario scenario;
    scenario.submit_job();
    const pb::RunStatus completed = scenario.wait_until_complete();
    scenario.get_loop().run_for(1min);
    const auto count_rows = [&](int index) {
      return std::ranges::count_if(scenario.get_node(index).get_disk().get_image().metadata,
                                   [&](const auto& row) { return row.first.starts_with(prefix); });
    };
    for (const int index : {0, 1}) {
      scenario.get_node(index).get_disk().corrupt_metadata(
          [&](const std::string& key) { return key.starts_with(prefix); });
    }
    EXPECT_EQ(scenario.get_status().accepted_count(), completed.slice_count());
    scenario.get_loop().run_for(30s);
    for (const int index : {0, 1}) EXPECT_EQ(count_rows(index), count_rows(2)) << prefix;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RunCountTest, UnloadedRecordIsRepairedIfARetirementFollowsTheNewDisk) {
  // The seed decides whether the new disk's entry supersedes the old one before the retirement.
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    Scenario scenario({.seed = seed});
    scenario.submit_job();
    scenario.wait_until_complete();
    scenario.get_loop().run_for(1min);
    SimulatedNetwork& network = scenario.get_cluster().get_network();
    network.set_filter([](const NetworkMessage& message) {
      return std::ranges::all_of(
          parse_envelope(message).rumors().members(),
          [](const pb::Member& member) { return member.retired_disk_ids().empty(); });
    });
    SimulatedNode& node = scenario.get_node(4);
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().restore_image({});
    node.start();
    scenario.get_loop().run_for(2s);
    network.set_filter({});
    scenario.get_loop().run_for(1min);  // No client reads the record.
    EXPECT_TRUE(node.get_disk().has_metadata_key("record/" + scenario.get_run_id())) << seed;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

// The bytes that all nodes send during 100 concurrent deletions among `run_count` ended runs.
size_t measure_deletion_bytes(int run_count) {
  constexpr int kDeletionCount = 100;
  Scenario scenario({.node_count = 3, .problem = {.step_count = 10, .slice_count = 1}});
  SimulatedCluster& cluster = scenario.get_cluster();
  std::vector<std::string> run_ids;
  for (int index = 0; index < run_count; ++index) {
    const auto request = make_submit_request(fmt::format("run-{}", index), scenario.get_job());
    run_ids.push_back(cluster.execute_request(request).run().run_id());
    cluster.execute_request(make_cancel_request(run_ids.back()));
  }
  scenario.get_loop().run_for(2min);
  size_t size_bytes = 0;
  cluster.get_network().set_observer(
      [&](const NetworkMessage& message) { size_bytes += parse_envelope(message).ByteSizeLong(); });
  for (int index = 0; index < kDeletionCount; ++index) {
    cluster.send_request(scenario.get_node(index % 3), make_delete_request(run_ids[index]),
                         [](const pb::ClientResponse&) {});
    scenario.get_loop().run_for(10ms);
  }
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count),
            3 * (run_count - kDeletionCount));
  EXPECT_EQ(scenario.get_violation(), "");
  return size_bytes;
}

TEST(RunCountTest, TrafficOfDeletionsIsNotProportionalToTheHistory) {
  EXPECT_LT(measure_deletion_bytes(2000), 1.5 * measure_deletion_bytes(100));
}

}  // namespace
}  // namespace parareal::simulator
