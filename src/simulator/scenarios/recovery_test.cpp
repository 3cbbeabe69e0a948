// Scripted faults. The cluster's checker also verifies every answer that these tests receive.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

void destroy_node(SimulatedNode& node) {
  node.crash(CrashKind::kPowerLoss);
  node.get_disk().restore_image({});
}

TEST(RecoveryTest, PausedOwnerDelaysDownstreamByAtMostTenSecondsPlusTheLostSolve) {
  constexpr int kPausedSliceIndex = 100;
  constexpr Duration kSolveDuration = 20s;
  // At zero tolerance, each slice starts only when its predecessor has finished.
  Scenario scenario({.node_count = 16,
                     .problem = {.step_count = 1040, .slice_count = 104, .tolerance = 0},
                     .solve_duration = kSolveDuration});
  EventLoop& loop = scenario.get_loop();
  std::optional<Instant> pause_time;
  std::optional<Instant> resume_time;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() != pb::TASK_KIND_FINE) return;
    if (start.task.slice_index() == kPausedSliceIndex && !pause_time) {
      pause_time = loop.get_time() + kSolveDuration / 2;
      loop.schedule(kSolveDuration / 2,
                    [&, index = start.node_index] { scenario.get_node(index).pause(); });
    }
    if (start.task.slice_index() > kPausedSliceIndex && !resume_time) resume_time = loop.get_time();
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  ASSERT_EQ(scenario.get_violation(), "");
  EXPECT_LE(to_seconds(*resume_time - *pause_time), to_seconds(10s + kSolveDuration));
}

TEST(RecoveryTest, SliceIsRecomputedAfterBothHoldersAreDestroyed) {
  Scenario scenario({.node_count = 8});
  scenario.submit_job();
  const pb::RunStatus status = scenario.wait_until_complete();
  ASSERT_EQ(scenario.get_violation(), "");
  scenario.get_loop().run_for(1min);
  std::set<std::string> destroyed_names;
  for (const pb::NodeReference& holder : status.slices(4).output_copies()) {
    destroy_node(scenario.get_cluster().get_node(holder.name()));
    destroyed_names.insert(holder.name());
  }
  wait_for_recovery(scenario.get_cluster(), destroyed_names);
  const pb::RunStatus repaired_status = scenario.get_status();
  for (const pb::NodeReference& holder : repaired_status.slices(4).output_copies()) {
    EXPECT_FALSE(destroyed_names.contains(holder.name())) << holder.name();
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

void corrupt_all_states(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    for (const auto& [digest, blob] : node.get_disk().get_image().blobs) {
      if (!scenario.get_cluster().get_checker().is_input_blob(digest)) {
        node.get_disk().corrupt_blob(digest);
      }
    }
    node.scrub_blobs();
  }
}

TEST(RecoveryTest, RunIsReplayedFromItsInputsAfterEveryStateIsCorrupted) {
  Scenario scenario({.has_input = true});
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  corrupt_all_states(scenario);
  wait_for_recovery(scenario.get_cluster());
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, ReplayOfACompleteRunResumesAfterItsWorkersStopDying) {
  Scenario scenario;
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  auto& nodes = scenario.get_cluster().get_nodes();
  for (SimulatedNode& node : nodes) node.get_faults().worker_death_probability = 1;
  corrupt_all_states(scenario);
  scenario.get_loop().run_for(1min);
  for (SimulatedNode& node : nodes) node.get_faults() = {};
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, RunWithLongSolvesCompletesAfterEveryStateIsCorrupted) {
  for (const int accepted_count : {1, 3, 5}) {
    // Unsaved states are regenerated through several tasks, each longer than any fetch's timeout.
    Scenario scenario({.solve_duration = 1min});
    scenario.submit_job();
    scenario.wait_until_accepted(accepted_count);
    corrupt_all_states(scenario);
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "") << accepted_count;
  }
}

TEST(RecoveryTest, RunCompletesAfterPowerLossOnEveryNode) {
  Scenario scenario({.problem = {.step_count = 2400, .slice_count = 24}, .has_input = true});
  scenario.submit_job();
  for (const int accepted_count : {0, 3, 12}) {
    scenario.wait_until_accepted(accepted_count);
    for (SimulatedNode& node : scenario.get_cluster().get_nodes())
      node.crash(CrashKind::kPowerLoss);
    for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.start();
  }
  scenario.wait_until_complete();
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, OldDiskDoesNotBringBackADeletedRun) {
  Scenario scenario;
  scenario.submit_job();
  scenario.wait_until_complete();
  SimulatedNode& node = scenario.get_node(2);
  const DiskImage image = node.get_disk().get_image();
  wait_for_cleanup(scenario.get_cluster());
  node.crash(CrashKind::kPowerLoss);
  node.get_disk().restore_image(image);
  node.start();
  for (int count = 0; count < 100; ++count) {
    scenario.get_cluster().send_request(node, make_list_request(), [](const auto& /*response*/) {});
    scenario.get_loop().run_for(std::chrono::milliseconds(50));
  }
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, HolderWithAnOldDiskDoesNotUndoACancel) {
  Scenario scenario({.node_count = 3, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.get_loop().run_for(2s);
  const DiskImage image = scenario.get_node(0).get_disk().get_image();
  isolate_node(cluster, 2);
  cluster.execute_request(make_cancel_request(scenario.get_run_id()));
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  scenario.get_node(0).get_disk().restore_image(image);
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

TEST(RecoveryTest, FirstSeedWithAnEmptyDiskDoesNotDenyRunsWhileItIsAlone) {
  Scenario scenario({.node_count = 3});
  scenario.submit_job();
  for (const int index : {0, 1, 2}) scenario.get_node(index).pause();
  SimulatedNode& founder = scenario.get_cluster().add_node({.seed_address = "n3"});
  scenario.get_loop().run_for(10s);
  ASSERT_FALSE(founder.is_ready());
  const pb::ClientRequest submission = make_submit_request("alone", scenario.get_job());
  EXPECT_TRUE(has_error(scenario.get_cluster().execute_request(founder, submission),
                        ErrorCode::kUnavailable));
  query_every_node(scenario.get_cluster());
  for (const int index : {0, 1, 2}) scenario.get_node(index).resume();
  scenario.wait_until_complete();
  scenario.get_cluster().wait_until_formed();
  EXPECT_EQ(scenario.get_violation(), "");
}

void restart_with_empty_disks(Scenario& scenario, int node_count) {
  for (int index = 0; index < node_count; ++index) {
    scenario.get_node(index).crash(CrashKind::kPowerLoss);
    scenario.get_node(index).get_disk().restore_image({});
    scenario.get_node(index).start();
  }
}

TEST(RecoveryTest, WipedNodesThatAreCutOffFoundNoSecondCluster) {
  Scenario scenario({.node_count = 8});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(1s);
  separate_nodes(cluster, /*first_side_count=*/7);
  restart_with_empty_disks(scenario, /*node_count=*/7);
  scenario.get_loop().run_for(5min);
  for (int index = 0; index < 7; ++index) EXPECT_FALSE(scenario.get_node(index).is_ready());
  cluster.get_network().unblock_all();
  cluster.wait_until_formed();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, SeedsThatAreAddedLaterAndNeverJoinBlockNoClient) {
  Scenario scenario({.node_count = 3});
  for (int index = 0; index < 4; ++index)
    scenario.get_cluster().add_node().crash(CrashKind::kPowerLoss);
  for (int restart_index = 0; restart_index < 2; ++restart_index) {
    scenario.get_loop().run_for(5s);
    for (int index = 0; index < 3; ++index) {
      scenario.get_node(index).crash(CrashKind::kPowerLoss);
      scenario.get_node(index).start();
    }
  }
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_cluster().execute_request(make_mode_request("n2", pb::NODE_MODE_REMOVED));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, NoClusterIsFoundedAlthoughEveryDiskIsEmpty) {
  Scenario scenario({.node_count = 20});
  scenario.get_loop().run_for(1s);
  restart_with_empty_disks(scenario, /*node_count=*/20);
  scenario.get_loop().run_for(100s);
  for (const SimulatedNode& node : scenario.get_cluster().get_nodes())
    EXPECT_FALSE(node.is_ready());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, WorkerThatAlwaysDiesFailsTheRunExplicitly) {
  Scenario scenario;
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    node.get_faults().worker_death_probability = 1;
  }
  scenario.submit_job();
  const auto response = scenario.get_cluster().wait_for_outcome(scenario.get_run_id(), 5min);
  EXPECT_EQ(response.run().state(), pb::RUN_STATE_FAILED);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecoveryTest, InputOfADeletedRunIsRemoved) {
  Scenario scenario({.has_input = true});
  scenario.submit_job();
  scenario.wait_until_complete();
  wait_for_cleanup(scenario.get_cluster());
  scenario.get_loop().run_for(11min);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    EXPECT_EQ(node.get_disk().get_image().blobs.size(), 0) << node.get_name();
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
