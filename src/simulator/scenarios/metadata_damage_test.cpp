// Nodes that restart with some of their metadata rows missing.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(MetadataDamageTest, RunSurvivesTheLossOfDifferentRowsOnEveryNode) {
  Scenario scenario({.node_count = 3, .has_input = true});
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  int node_index = 0;
  for (const char* prefix : {"record/", "saved/", "run/"}) {
    SimulatedNode& node = scenario.get_node(node_index++);
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().corrupt_metadata(
        [&](const std::string& key) { return key.starts_with(prefix) || key.starts_with("pin/"); });
  }
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.start();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(15min);
  wait_for_recovery(scenario.get_cluster());
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(MetadataDamageTest, NodeWithoutMetadataKeepsItsBlobsWhileItIsCutOff) {
  Scenario scenario({.node_count = 2, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  const int64_t transfer_count = cluster.get_network().get_statistics().blob_count;
  SimulatedNode& node = scenario.get_node(1);
  node.crash(CrashKind::kPowerLoss);
  node.get_disk().corrupt_metadata([](const std::string& /*key*/) { return true; });
  isolate_node(cluster, 1);
  node.start();
  scenario.get_loop().run_for(10min);
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(10min);
  EXPECT_EQ(cluster.get_network().get_statistics().blob_count, transfer_count);
  wait_for_recovery(cluster);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(MetadataDamageTest, HolderThatLostACancelDoesNotUndoIt) {
  Scenario scenario({.node_count = 3, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.get_loop().run_for(2s);
  isolate_node(cluster, 2);
  cluster.execute_request(make_cancel_request(scenario.get_run_id()));
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  scenario.get_node(0).get_disk().corrupt_metadata(
      [&](const std::string& key) { return key.ends_with(scenario.get_run_id()); });
  // Messages that announce the cancel are still in transit.
  scenario.get_loop().run_for(1s);
  scenario.get_node(0).start();
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(10s);
  query_every_node(cluster);
  scenario.get_node(1).start();
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_CANCELLED);
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
