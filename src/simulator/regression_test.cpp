// Each test scripts a fault sequence that a random seed once found.
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kHiddenRunCount = 10;

TEST(RegressionTest, NodeThatMissedASubmissionListsIt) {
  Scenario scenario({.node_count = 8});
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 2);
  cluster.execute_request(scenario.get_node(0), make_submit_request("listed", scenario.get_job()));
  scenario.get_loop().run_for(100ms);
  cluster.get_network().unblock_all();
  EXPECT_EQ(cluster.execute_request(scenario.get_node(2), make_list_request()).runs_size(), 1);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, BlobThatReplacesACorruptCopyIsSynced) {
  Scenario scenario;
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices().at(7);
  SimulatedNode& holder = scenario.get_cluster().get_node(slice.output_copies(0).name());
  holder.get_disk().corrupt_blob(slice.certificate().output().digest());
  holder.receive_blob(slice.certificate().output());
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, LaterModeChangeWinsOnANodeThatMissedTheEarlierOne) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 1);
  cluster.execute_request(scenario.get_node(0), make_mode_request("n2", pb::NODE_MODE_DRAINING));
  cluster.execute_request(scenario.get_node(1), make_mode_request("n2", pb::NODE_MODE_ACTIVE));
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.execute_request(make_cluster_request()).cluster().members().at(2).mode(),
            pb::NODE_MODE_ACTIVE);
}

TEST(RegressionTest, DrainEndsAlthoughBothCopiesOfAStartStateAreCorrupt) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices().at(0);
  scenario.get_loop().run_for(1min);
  std::set<std::string> drained_names;
  for (const pb::NodeReference& copy : slice.start_state_copies()) {
    cluster.get_node(copy.name())
        .get_disk()
        .corrupt_blob(slice.certificate().start_state().digest());
    cluster.execute_request(make_mode_request(copy.name(), pb::NODE_MODE_DRAINING));
    drained_names.insert(copy.name());
  }
  scenario.get_loop().run_for(2s);
  wait_for_recovery(cluster, drained_names);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, NodesThatHaveNotJoinedDoNotFormAClusterByRestarting) {
  Scenario scenario({.node_count = 3});
  scenario.submit_job();
  for (const int index : {0, 1, 2}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_cluster().add_node();
  scenario.get_cluster().add_node();
  scenario.get_loop().run_for(5s);
  scenario.get_node(3).crash(CrashKind::kProcess);
  scenario.get_node(3).start();
  scenario.get_loop().run_for(5s);
  query_every_node(scenario.get_cluster());
  EXPECT_FALSE(scenario.get_node(4).is_ready());
  EXPECT_EQ(scenario.get_violation(), "");
}

void drop_messages(SimulatedCluster& cluster, pb::Envelope::BodyCase body_case) {
  cluster.get_network().set_filter([body_case](const NetworkMessage& message) {
    pb::Envelope envelope;
    return !envelope.ParseFromString(message.bytes) || envelope.body_case() != body_case;
  });
}

// Each run has other first holders.
void submit_hidden_runs(Scenario& scenario) {
  for (int index = 0; index < kHiddenRunCount; ++index) {
    const pb::ClientRequest request =
        make_submit_request(std::to_string(index), scenario.get_job());
    ASSERT_EQ(scenario.get_cluster().execute_request(request).error_code(), 0);
  }
}

// Submits runs to n0 and n1, stops both, and has nodes join through n2, which missed the runs.
void hide_runs_from_new_nodes(Scenario& scenario, int new_node_count = 3) {
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(2).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(10s);
  submit_hidden_runs(scenario);
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(1s);
  scenario.get_node(2).start();
  for (int count = 0; count < new_node_count; ++count) cluster.add_node();
  scenario.get_loop().run_for(10s);
}

// Returns how many of the hidden runs' request IDs the node accepts for the same job again.
int submit_hidden_runs_again(Scenario& scenario, int node_index = 3) {
  int accepted_count = 0;
  for (int index = 0; index < kHiddenRunCount; ++index) {
    const pb::ClientRequest request =
        make_submit_request(std::to_string(index), scenario.get_job());
    accepted_count += scenario.get_cluster()
                          .execute_request(scenario.get_node(node_index), request)
                          .error_code() == 0;
  }
  return accepted_count;
}

TEST(RegressionTest, NewNodesNeitherDenyNorRecreateARunWhoseHoldersAreDown) {
  // With 20 new nodes, not all nodes are neighbours.
  for (const int new_node_count : {3, 8, 20}) {
    Scenario scenario({.node_count = 3});
    hide_runs_from_new_nodes(scenario, new_node_count);
    for (const Duration delay : {0min, 5min}) {
      scenario.get_loop().run_for(delay);
      query_every_node(scenario.get_cluster());
      EXPECT_EQ(submit_hidden_runs_again(scenario), 0) << new_node_count;
    }
    for (const int index : {0, 1}) scenario.get_node(index).start();
    wait_for_recovery(scenario.get_cluster());
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RegressionTest, NodeWithAnOldDiskDoesNotRecreateARun) {
  Scenario scenario({.node_count = 3});
  const DiskImage image = scenario.get_node(0).get_disk().get_image();
  isolate_node(scenario.get_cluster(), 2);
  submit_hidden_runs(scenario);
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  scenario.get_node(0).get_disk().restore_image(image);
  scenario.get_loop().run_for(1s);
  scenario.get_node(0).start();
  scenario.get_cluster().get_network().unblock_all();
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(submit_hidden_runs_again(scenario, /*node_index=*/0), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, NodesThatMissedJoinsDoNotCreateARunUnderTheirRoster) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(2).pause();
  for (int count = 0; count < 12; ++count) cluster.add_node();
  for (int index = 3; index < 15; ++index) cluster.get_network().block_direction(index, 2);
  for (const int index : {0, 1}) cluster.get_network().block_direction(index, 2);
  scenario.get_loop().run_for(20s);
  // From here on, n0 and n1 hear nothing of the new nodes' runs.
  separate_nodes(cluster, /*first_side_count=*/3);
  scenario.get_loop().run_for(10s);
  ASSERT_GT(submit_hidden_runs_again(scenario), 0);
  // n2 can call n0 and n1, but learns no roster from them.
  drop_messages(cluster, pb::Envelope::kRumors);
  for (const int index : {0, 1}) cluster.get_network().unblock_direction(index, 2);
  scenario.get_node(2).resume();
  scenario.get_loop().run_for(1s);
  EXPECT_EQ(submit_hidden_runs_again(scenario, /*node_index=*/2), 0);
  query_every_node(cluster);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, HandoverCarriesARunThatIsInNoCatalog) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  // The runs are decided, but no holder can confirm and publish them.
  drop_messages(cluster, pb::Envelope::kRecordSync);
  ASSERT_EQ(submit_hidden_runs_again(scenario, /*node_index=*/0), 0);
  for (int count = 0; count < 12; ++count) cluster.add_node();
  cluster.wait_until_formed();
  scenario.get_loop().run_for(5s);
  separate_nodes(cluster, /*first_side_count=*/3);
  cluster.get_network().set_filter(nullptr);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(submit_hidden_runs_again(scenario, /*node_index=*/0), kHiddenRunCount);
  EXPECT_EQ(submit_hidden_runs_again(scenario), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, NewClusterAcceptsRunsWithoutItsFirstNodes) {
  for (const int node_count : {5, 40}) {
    Scenario scenario({.node_count = node_count});
    for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
    submit_hidden_runs(scenario);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RegressionTest, RemovalEndsTheRefusalOfSubmissionsAfterEveryNodeRestarts) {
  Scenario scenario({.node_count = 20});
  SimulatedCluster& cluster = scenario.get_cluster();
  constexpr int kLostNodeCount = 6;
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (int index = kLostNodeCount; index < 20; ++index) scenario.get_node(index).start();
  scenario.get_loop().run_for(1min);
  EXPECT_LT(submit_hidden_runs_again(scenario, kLostNodeCount), kHiddenRunCount);
  for (int index = 0; index < kLostNodeCount; ++index) {
    cluster.execute_request(
        make_mode_request(scenario.get_node(index).get_name(), pb::NODE_MODE_REMOVED));
  }
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(submit_hidden_runs_again(scenario, kLostNodeCount), kHiddenRunCount);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, RunThatWasCreatedTwiceStillEnds) {
  Scenario scenario({.node_count = 3, .solve_duration = 20s});
  scenario.get_cluster().get_checker().allow_record_loss();
  hide_runs_from_new_nodes(scenario);
  // The operator wrongly declares a majority of the holders lost, while they are only cut off.
  for (const char* name : {"n0", "n1"}) {
    scenario.get_cluster().execute_request(make_mode_request(name, pb::NODE_MODE_REMOVED));
  }
  scenario.get_loop().run_for(5s);
  ASSERT_EQ(submit_hidden_runs_again(scenario), kHiddenRunCount);
  for (const int index : {0, 1}) scenario.get_node(index).start();
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, RemovalDuringAPartitionDoesNotLetBothSidesCreateARun) {
  Scenario scenario({.node_count = 6});
  SimulatedCluster& cluster = scenario.get_cluster();
  separate_nodes(cluster, /*first_side_count=*/3);
  cluster.execute_request(scenario.get_node(3), make_mode_request("n2", pb::NODE_MODE_REMOVED));
  scenario.get_loop().run_for(5min);
  for (int index = 0; index < 10; ++index) {
    const pb::ClientRequest request =
        make_submit_request(std::to_string(index), scenario.get_job());
    EXPECT_FALSE(cluster.execute_request(scenario.get_node(0), request).error_code() == 0 &&
                 cluster.execute_request(scenario.get_node(3), request).error_code() == 0);
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, NodeWithAReplacedDiskIsNoMajorityForCreatingARun) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(2).crash(CrashKind::kPowerLoss);
  scenario.get_node(2).get_disk().restore_image({});
  // Only n0 could know of a run for which the lost disk had voted.
  isolate_node(cluster, 0);
  scenario.get_node(2).start();
  const pb::ClientRequest request = make_submit_request("again", scenario.get_job());
  for (const Duration delay : {10s, 300s}) {
    scenario.get_loop().run_for(delay);
    EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(1), request)));
  }
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(10s);
  isolate_node(cluster, 0);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.execute_request(scenario.get_node(1), request).error_code(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, InputsFollowTheRecordToNewHolders) {
  Scenario scenario({.node_count = 3, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_complete();
  for (int count = 0; count < 3; ++count) cluster.add_node();
  // The input now takes 4 s to reach a new holder.
  cluster.get_network().set_conditions({.blob_byte_duration_s = 0.25});
  const std::set<std::string> drained_names = {"n0", "n1", "n2"};
  for (const std::string& name : drained_names) {
    cluster.execute_request(make_mode_request(name, pb::NODE_MODE_DRAINING));
  }
  scenario.get_loop().run_for(2s);
  const auto holder_names = scenario.get_status().record_holder_names();
  EXPECT_TRUE(std::ranges::any_of(holder_names,
                                  [&](const auto& name) { return drained_names.contains(name); }));
  cluster.get_network().set_conditions({});
  wait_for_recovery(cluster, drained_names);
  EXPECT_EQ(scenario.get_violation(), "");
}

// The parameter tells whether the surviving holder has stored the run's first register.
class LostRecordTest : public testing::TestWithParam<bool> {};

TEST_P(LostRecordTest, RunFailsExplicitlyIfItsLatestRegisterIsOnNoDisk) {
  const ScenarioOptions options{.node_count = 6, .solve_duration = 10ms};
  Scenario rehearsal(options);
  rehearsal.submit_job();
  const auto holder_names = rehearsal.get_status().record_holder_names();

  Scenario scenario(options);
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_checker().allow_record_loss();
  SimulatedNode& survivor = cluster.get_node(holder_names.at(4));
  if (!GetParam()) survivor.crash(CrashKind::kProcess);
  scenario.submit_job();
  scenario.get_loop().run_for(10ms);
  survivor.crash(CrashKind::kProcess);
  cluster.execute_request(make_cancel_request(scenario.get_run_id()));
  scenario.get_loop().run_for(1s);
  for (const std::string& name : holder_names) {
    SimulatedNode& holder = cluster.get_node(name);
    holder.crash(CrashKind::kPowerLoss);
    if (&holder != &survivor) holder.get_disk().restore_image({});
    holder.start();
  }
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.wait_for_outcome(scenario.get_run_id(), 1min).run().failure().code(),
            "record_lost");
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRegister, LostRecordTest, testing::Bool());

}  // namespace
}  // namespace parareal::simulator
