// One request ID creates one run, and is refused only while too many of its voters are missing.
#include <gtest/gtest.h>

#include <algorithm>

#include "common/limits.h"
#include "common/run_id.h"
#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kHiddenRunCount = 10;

using MessagePredicate =
    std::function<bool(const pb::Envelope&, const std::string& recipient_name)>;

void drop_messages(SimulatedCluster& cluster, MessagePredicate should_drop) {
  cluster.get_network().set_filter(
      [&cluster, should_drop = std::move(should_drop)](const NetworkMessage& message) {
        return !should_drop(parse_envelope(message),
                            cluster.get_nodes()[message.destination_index].get_name());
      });
}

void drop_messages(SimulatedCluster& cluster, pb::Envelope::BodyCase body_case) {
  drop_messages(cluster, [body_case](const pb::Envelope& envelope, const std::string& /*name*/) {
    return envelope.body_case() == body_case;
  });
}

// Each run has other voters and holders.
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

TEST(CreationTest, NewNodesNeitherDenyNorRecreateARunWhoseHoldersAreDown) {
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

TEST(CreationTest, NodeWithAnOldDiskDoesNotRecreateARun) {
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

TEST(CreationTest, NodesThatMissedJoinsDoNotCreateARunUnderTheirRoster) {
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

TEST(CreationTest, HandoverCarriesARunThatIsInNoCatalog) {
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

TEST(CreationTest, NewClusterAcceptsRunsWithoutItsFirstNodes) {
  for (const int node_count : {5, 40}) {
    Scenario scenario({.node_count = node_count});
    for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
    submit_hidden_runs(scenario);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

// Cuts the power of all nodes. The first `lost_count` stay down.
void restart_cluster(Scenario& scenario, int lost_count) {
  auto& nodes = scenario.get_cluster().get_nodes();
  for (SimulatedNode& node : nodes) node.crash(CrashKind::kPowerLoss);
  for (int index = lost_count; index < std::ssize(nodes); ++index) nodes[index].start();
  scenario.get_loop().run_for(1min);
}

TEST(CreationTest, LostMachinesAndARestartOfAllOthersBlockNoRequestId) {
  // With the wiped disk, these are the most losses that each size tolerates.
  for (const auto& [node_count, lost_count] : {std::pair(6, 1), {10, 3}, {16, 6}, {32, 6}}) {
    Scenario scenario({.node_count = node_count, .solve_duration = 10ms});
    SimulatedCluster& cluster = scenario.get_cluster();
    SimulatedNode& wiped_node = cluster.get_nodes().back();
    wiped_node.crash(CrashKind::kPowerLoss);
    wiped_node.get_disk().restore_image({});
    wiped_node.add_seed_address(scenario.get_node(lost_count).get_config().address);
    restart_cluster(scenario, lost_count);
    for (int index = 0; index < 50; ++index) {
      const std::string request_id = std::to_string(index);
      SimulatedNode& node = scenario.get_node(lost_count + index % (node_count - lost_count));
      ASSERT_TRUE(
          has_error(cluster.execute_request(node, make_get_request(compute_run_id(request_id))),
                    ErrorCode::kNotFound));
      ASSERT_EQ(cluster.execute_request(node, make_submit_request(request_id, scenario.get_job()))
                    .error_message(),
                "");
      cluster.wait_for_outcome(compute_run_id(request_id), 5min);
    }
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(CreationTest, SubmissionBeforeFailuresAreDetectedDoesNotBlockItsRequestId) {
  for (const bool should_restart : {false, true}) {
    Scenario scenario({.node_count = 10, .solve_duration = 10ms});
    SimulatedCluster& cluster = scenario.get_cluster();
    for (int index = should_restart ? 0 : 6; index < 10; ++index) {
      scenario.get_node(index).crash(CrashKind::kPowerLoss);
      if (index < 6) scenario.get_node(index).start();
    }
    scenario.get_loop().run_for(1500ms);
    for (int index = 0; index < kHiddenRunCount; ++index) {
      cluster.send_request(scenario.get_node(0),
                           make_submit_request(std::to_string(index), scenario.get_job()),
                           [](const pb::ClientResponse& /*response*/) {});
    }
    scenario.get_loop().run_for(20s);
    EXPECT_EQ(submit_hidden_runs_again(scenario), kHiddenRunCount) << should_restart;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(CreationTest, PausedHolderDelaysOnlyTheSubmissionsThatItWouldAnswer) {
  Scenario scenario({.node_count = 16});
  SimulatedNode& paused_node = scenario.get_node(15);
  paused_node.pause();
  const Instant start_time = scenario.get_loop().get_time();
  int prompt_count = 0;
  for (int index = 0; index < kHiddenRunCount; ++index) {
    scenario.get_cluster().send_request(
        scenario.get_node(0), make_submit_request(std::to_string(index), scenario.get_job()),
        [&](const pb::ClientResponse& response) {
          const auto& names = response.run().record_holder_names();
          if (!names.empty() && names[0] == paused_node.get_name()) return;
          EXPECT_EQ(response.error_message(), "");
          EXPECT_LT(to_seconds(scenario.get_loop().get_time() - start_time), 1);
          ++prompt_count;
        });
  }
  scenario.get_loop().run_for(20s);
  EXPECT_GT(prompt_count, 0);
}

TEST(CreationTest, RemovalEndsTheRefusalOfSubmissionsAfterEveryNodeRestarts) {
  Scenario scenario({.node_count = 20});
  SimulatedCluster& cluster = scenario.get_cluster();
  constexpr int kLostNodeCount = 10;
  restart_cluster(scenario, kLostNodeCount);
  EXPECT_LT(submit_hidden_runs_again(scenario, kLostNodeCount), kHiddenRunCount);
  std::vector<std::string> lost_names(kLostNodeCount);
  for (int index = 0; index < kLostNodeCount; ++index) {
    lost_names[index] = scenario.get_node(index).get_name();
  }
  SimulatedNode& remover = scenario.get_node(kLostNodeCount);
  EXPECT_TRUE(is_retryable(cluster.execute_request(remover, make_removal_request(lost_names))));
  // Half of a group can create no run, so that many can be removed.
  for (; lost_names.size() > kMaxRecordHolderCount / 2; lost_names.pop_back()) {
    cluster.get_node(lost_names.back()).start();
  }
  scenario.get_loop().run_for(20s);
  EXPECT_LT(submit_hidden_runs_again(scenario, kLostNodeCount), kHiddenRunCount);
  cluster.execute_request(make_removal_request(lost_names));
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(submit_hidden_runs_again(scenario, kLostNodeCount), kHiddenRunCount);
  EXPECT_EQ(scenario.get_violation(), "");
}

// Leaves a value with three holders accepted by n0 alone, and grows the cluster to 20 nodes. Most
// voters on the next submission are then no holders. The handover does not include the value.
void grow_cluster_after_interrupted_creation(Scenario& scenario, const pb::ClientRequest& request) {
  SimulatedCluster& cluster = scenario.get_cluster();
  drop_messages(cluster, [](const pb::Envelope& envelope, const std::string& /*name*/) {
    return envelope.vote_request().has_value();
  });
  EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(0), request)));
  cluster.get_network().set_filter(nullptr);
  scenario.get_node(0).pause();
  while (cluster.get_nodes().size() < 20) cluster.add_node();
  scenario.get_loop().run_for(30s);
  scenario.get_node(0).resume();
  scenario.get_loop().run_for(30s);
}

TEST(CreationTest, VotersThatMissedTheDecisionNeitherDenyNorRecreateTheRun) {
  Scenario scenario({.node_count = 3, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::ClientRequest request = make_submit_request("hidden", scenario.get_job());
  grow_cluster_after_interrupted_creation(scenario, request);
  // Only the first holders learn of the run.
  drop_messages(cluster, [](const pb::Envelope& envelope, const std::string& /*name*/) {
    return envelope.has_rumors() || envelope.has_resume_slice_request() ||
           envelope.has_slice_push() || envelope.vote_request().base().summary().version() > 0;
  });
  const pb::RunStatus status = cluster.execute_request(scenario.get_node(0), request).run();
  ASSERT_EQ(status.record_holder_names_size(), 3);
  for (const std::string& name : status.record_holder_names()) cluster.get_node(name).pause();
  scenario.get_loop().run_for(2s);
  cluster.get_network().set_filter(nullptr);
  scenario.get_loop().run_for(10s);
  query_every_node(cluster);
  for (SimulatedNode& node : cluster.get_nodes()) {
    EXPECT_TRUE(is_retryable(cluster.execute_request(node, request)));
  }
  for (SimulatedNode& node : cluster.get_nodes()) node.resume();
  EXPECT_EQ(cluster.execute_request(request).run().submitted_at_ms(), status.submitted_at_ms());
  EXPECT_EQ(scenario.get_violation(), "");
}

// Leaves the run accepted by its voters but by only one of its holders, whose names it returns.
std::set<std::string> interrupt_creation(Scenario& scenario, const pb::ClientRequest& request) {
  SimulatedCluster& cluster = scenario.get_cluster();
  grow_cluster_after_interrupted_creation(scenario, request);
  std::set<std::string> holder_names;
  drop_messages(cluster, [&](const pb::Envelope& envelope, const std::string& recipient_name) {
    for (const auto& holder : envelope.vote_request().value().summary().holders()) {
      holder_names.insert(holder.name());
    }
    return envelope.vote_request().has_value() && holder_names.contains(recipient_name);
  });
  EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(0), request)));
  scenario.get_loop().run_for(10s);
  cluster.get_network().set_filter(nullptr);
  EXPECT_EQ(holder_names.size(), 3);
  return holder_names;
}

TEST(CreationTest, RunThatMostHoldersMissedIsUnknownUntilItIsSubmittedAgain) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::ClientRequest request = make_submit_request("interrupted", scenario.get_job());
  interrupt_creation(scenario, request);
  EXPECT_TRUE(has_error(cluster.execute_request(make_get_request(compute_run_id("interrupted"))),
                        ErrorCode::kNotFound));
  EXPECT_EQ(cluster.execute_request(request).error_message(), "");
  wait_for_recovery(cluster);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationTest, InterruptedCreationFailsExplicitlyOnceAllItsHoldersAreRemoved) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_checker().allow_record_loss();
  const pb::ClientRequest request = make_submit_request("interrupted", scenario.get_job());
  const std::set<std::string> holder_names = interrupt_creation(scenario, request);
  for (const std::string& name : holder_names) cluster.get_node(name).crash(CrashKind::kPowerLoss);
  cluster.execute_request(make_removal_request({holder_names.begin(), holder_names.end()}));
  EXPECT_EQ(cluster.execute_request(request).run().failure().code(), "record_lost");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationTest, RunThatWasCreatedTwiceStillEnds) {
  Scenario scenario({.node_count = 3, .solve_duration = 20s});
  scenario.get_cluster().get_checker().allow_record_loss();
  hide_runs_from_new_nodes(scenario);
  // These holders are only cut off. They are a minority of the roster, but not of the settled one.
  const std::vector<std::string> names{"n0", "n1"};
  EXPECT_TRUE(is_retryable(
      scenario.get_cluster().execute_request(scenario.get_node(3), make_removal_request(names))));
  inject_removals(scenario.get_cluster(), scenario.get_node(3), names);
  scenario.get_loop().run_for(5s);
  ASSERT_EQ(submit_hidden_runs_again(scenario), kHiddenRunCount);
  for (const int index : {0, 1}) scenario.get_node(index).start();
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationTest, NodesWithTwoPlacementsOfOneJobCompleteItsRun) {
  Scenario scenario({.node_count = 6});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  // Half of the nodes first learn the definition of another creation of the same job.
  std::set<int> misinformed_indexes;
  network.set_filter([&](NetworkMessage message) {
    pb::Envelope envelope = parse_envelope(message);
    if (!envelope.run_information().has_definition() || message.destination_index % 2 == 0 ||
        !misinformed_indexes.insert(message.destination_index).second) {
      return true;
    }
    pb::RunDefinition& definition = *envelope.mutable_run_information()->mutable_definition();
    std::reverse(definition.mutable_placement()->begin(), definition.mutable_placement()->end());
    definition.set_submitted_at_ms(definition.submitted_at_ms() + 1);
    message.bytes = envelope.SerializeAsString();
    scenario.get_loop().schedule(1ms, [&network, message] { network.deliver_message(message); });
    return false;
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_GE(misinformed_indexes.size(), 2);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationTest, RemovalDuringAPartitionDoesNotLetBothSidesCreateARun) {
  // The last three nodes remove all but two of the others, and are then a majority of their roster.
  for (const int first_side_count : {3, 4, 5}) {
    Scenario scenario({.node_count = first_side_count + 3});
    SimulatedCluster& cluster = scenario.get_cluster();
    SimulatedNode& remover = scenario.get_node(first_side_count);
    separate_nodes(cluster, first_side_count);
    std::vector<std::string> names;
    for (int index = 2; index < first_side_count; ++index) {
      names.push_back(scenario.get_node(index).get_name());
    }
    scenario.get_loop().run_for(20s);
    EXPECT_TRUE(is_retryable(cluster.execute_request(remover, make_removal_request(names))));
    inject_removals(cluster, remover, names);
    scenario.get_loop().run_for(5min);
    for (int index = 0; index < 10; ++index) {
      const pb::ClientRequest request =
          make_submit_request(std::to_string(index), scenario.get_job());
      EXPECT_FALSE(cluster.execute_request(scenario.get_node(0), request).error_code() == 0 &&
                   cluster.execute_request(remover, request).error_code() == 0);
    }
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(CreationTest, NodeWithAReplacedDiskIsNoMajorityForCreatingARun) {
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

}  // namespace
}  // namespace parareal::simulator
