// The check that precedes the removal of a node.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/client/mode_outcome.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Returns the error message of node 0.
std::string remove_nodes(Scenario& scenario, const std::vector<std::string>& names) {
  return scenario.get_cluster()
      .execute_request(scenario.get_node(0), make_removal_request(names))
      .error_message();
}

TEST(RemovalTest, ThirdOfFiveHoldersIsRemovedOnlyOnceTheOthersAreReplaced) {
  Scenario scenario({.solve_duration = 60s});
  scenario.submit_job();
  ASSERT_EQ(remove_nodes(scenario, {"n1", "n2"}), "");
  EXPECT_THAT(remove_nodes(scenario, {"n3"}), HasSubstr("only 2 of its 5 holders"));
  scenario.get_cluster().wait_until_clear([&] { return remove_nodes(scenario, {"n3"}); }, 30s);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, NodeThatMissedASubmissionKeepsItsHolders) {
  Scenario scenario({.solve_duration = 60s});
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 0);
  cluster.execute_request(scenario.get_node(1), make_submit_request("missed", scenario.get_job()));
  scenario.get_loop().run_for(100ms);
  cluster.get_network().unblock_all();
  EXPECT_THAT(remove_nodes(scenario, {"n1", "n2", "n3"}), HasSubstr("only 2 of its 5 holders"));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, LiveNodeIsRemovedOnlyAfterTheLostOnesThatWouldBlockSubmissions) {
  Scenario scenario({.node_count = 7});
  for (const int index : {5, 6}) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(20s);
  EXPECT_THAT(remove_nodes(scenario, {"n1"}), testing::EndsWith(": n5 n6"));
  ASSERT_EQ(remove_nodes(scenario, {"n5", "n6"}), "");
  scenario.get_cluster().wait_until_clear([&] { return remove_nodes(scenario, {"n1"}); }, 30s);
  scenario.get_loop().run_for(10s);
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

// Returns once the run is complete, and its unsaved blobs have expired.
void store_run(Scenario& scenario) {
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
}

void block_transfers(Scenario& scenario) {
  scenario.get_cluster().get_network().set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_blob_request(); });
}

void remove_after_transfers(Scenario& scenario, const std::string& name) {
  scenario.get_cluster().get_network().set_filter([](const NetworkMessage&) { return true; });
  scenario.get_cluster().wait_until_clear([&] { return remove_nodes(scenario, {name}); }, 2min);
  EXPECT_EQ(scenario.get_violation(), "");
}

const Digest& get_input_digest(const Scenario& scenario) {
  return scenario.get_job().problem().model().inputs(0).blob().digest();
}

void corrupt_input(Scenario& scenario, SimulatedNode& node) {
  if (!node.get_disk().has_durable_blob(get_input_digest(scenario))) return;
  node.get_disk().corrupt_blob(get_input_digest(scenario));
  node.scrub_blobs();
}

TEST(RemovalTest, LastHolderWithAnInputIsRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 1h});
  scenario.submit_job();
  scenario.get_loop().run_for(10s);
  block_transfers(scenario);
  corrupt_input(scenario, scenario.get_node(0));
  for (int count = 0; count < 2; ++count) scenario.get_cluster().add_node();
  scenario.get_loop().run_for(20s);
  EXPECT_THAT(remove_nodes(scenario, {"n1", "n2"}), HasSubstr("model.inputs."));
  ASSERT_EQ(remove_nodes(scenario, {"n1"}), "");
  EXPECT_THAT(remove_nodes(scenario, {"n2"}), HasSubstr(scenario.get_run_id()));
  scenario.get_loop().run_for(20s);
  EXPECT_THAT(remove_nodes(scenario, {"n2"}), HasSubstr("model.inputs."));
  remove_after_transfers(scenario, "n2");
  scenario.get_loop().run_for(1min);
  EXPECT_TRUE(scenario.get_node(0).get_disk().has_durable_blob(get_input_digest(scenario)));
}

TEST(RemovalTest, FormerHolderWithTheLastCopyOfAnInputIsRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.has_input = true});
  store_run(scenario);
  scenario.get_cluster().execute_request(make_mode_request("n4", pb::NODE_MODE_DRAINING));
  scenario.get_loop().run_for(1min);
  ASSERT_THAT(scenario.get_status().record_holder_names(), testing::Not(testing::Contains("n4")));
  block_transfers(scenario);
  for (int index = 0; index < 4; ++index) corrupt_input(scenario, scenario.get_node(index));
  scenario.get_loop().run_for(5s);
  EXPECT_THAT(remove_nodes(scenario, {"n4"}), HasSubstr("model.inputs."));
  remove_after_transfers(scenario, "n4");
}

TEST(RemovalTest, LastNodeWithASavedBlobIsRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.problem = {.step_count = 4000, .slice_count = 40}});
  store_run(scenario);
  block_transfers(scenario);
  const pb::RunStatus status = scenario.get_status();
  const auto slice = std::ranges::find_if(status.slices(), [](const pb::SavedSlice& candidate) {
    return std::ranges::count(candidate.output_copies(), "n0", &pb::NodeReference::name) == 0;
  });
  ASSERT_NE(slice, status.slices().end());
  const std::vector names{slice->output_copies(0).name(), slice->output_copies(1).name()};
  EXPECT_THAT(remove_nodes(scenario, names), HasSubstr("an array of slice"));
  ASSERT_EQ(remove_nodes(scenario, {names[0]}), "");
  const std::string refusal = remove_nodes(scenario, {names[1]});
  EXPECT_THAT(refusal, HasSubstr("an array of slice"));
  EXPECT_THAT(refusal, HasSubstr("--retry-timeout"));
  EXPECT_THAT(refusal, testing::Not(HasSubstr("delete")));
  remove_after_transfers(scenario, names[1]);
}

TEST(RemovalTest, HolderThatMissedARunIsLeftAloneOnlyOnceItHasTheRecord) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(0).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(20s);
  store_run(scenario);
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return message.destination_index != 0 || !parse_envelope(message).has_record_sync();
  });
  scenario.get_node(0).start();
  cluster.wait_until_formed();
  ASSERT_EQ(cluster.execute_request(make_removal_request({"n1"})).error_message(), "");
  EXPECT_THAT(remove_nodes(scenario, {"n2"}), HasSubstr(scenario.get_run_id()));
  remove_after_transfers(scenario, "n2");
  EXPECT_EQ(scenario.wait_until_complete().state(), pb::RUN_STATE_COMPLETE);
}

TEST(RemovalTest, RefusalOfTheOnlyHolderIsRetryableDuringARepair) {
  Scenario scenario({.node_count = 2});
  SimulatedCluster& cluster = scenario.get_cluster();
  store_run(scenario);
  ASSERT_EQ(remove_nodes(scenario, {"n1"}), "");
  SimulatedNode& node =
      cluster.add_node({.failure_domain = scenario.get_node(0).get_config().failure_domain});
  scenario.get_loop().run_for(20s);
  pb::ClientRequest request = make_removal_request({"n0"});
  request.mutable_set_node_mode()->set_are_nodes_lost(false);
  EXPECT_TRUE(has_error(cluster.execute_request(node, request), ErrorCode::kConflict));
  cluster.get_network().set_filter(
      [](const NetworkMessage& message) { return parse_envelope(message).run_id().empty(); });
  cluster.add_node();
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse response = cluster.execute_request(node, request);
  EXPECT_THAT(response.error_message(), HasSubstr("only record"));
  EXPECT_TRUE(is_retryable(response));
  cluster.get_network().set_filter([](const NetworkMessage&) { return true; });
  EXPECT_EQ(cluster.execute_request(request).error_message(), "");
}

TEST(RemovalTest, ConcurrentRemovalsOnDifferentNodesKeepACopyOfEachBlob) {
  Scenario scenario({.node_count = 7});
  SimulatedCluster& cluster = scenario.get_cluster();
  store_run(scenario);
  const pb::SavedSlice slice = scenario.get_status().slices(0);
  const std::vector names{slice.output_copies(0).name(), slice.output_copies(1).name()};
  // Only gossip spreads a removal, so both checks end before either node learns of the other's.
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return std::ranges::count(parse_envelope(message).mode_exchange().members(),
                              pb::NODE_MODE_REMOVED, &pb::Member::mode) == 0;
  });
  size_t request_count = 0;
  int change_count = 0;
  const auto count_change = [&](const pb::ClientResponse& response) {
    change_count += !response.error_message().starts_with(kUnchangedModePrefix);
  };
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (request_count == names.size() || std::ranges::count(names, node.get_name()) > 0) continue;
    cluster.send_request(node, make_removal_request({names[request_count++]}), count_change);
  }
  scenario.get_loop().run_for(20s);
  ASSERT_LE(change_count, 1);
  for (const std::string& name : names) remove_after_transfers(scenario, name);
}

// The voters' first leases start at different times, so they never expire together.
TEST(RemovalTest, RetriesOfOneRemovalDoNotExcludeEachOther) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return message.destination_index != 1 || !envelope.has_mode_exchange() ||
           !envelope.mode_exchange().members().empty();
  });
  ASSERT_THAT(remove_nodes(scenario, {"n2"}), testing::StartsWith(kUnchangedModePrefix));
  cluster.get_network().set_filter([](const NetworkMessage&) { return true; });
  scenario.get_loop().run_for(100ms);
  EXPECT_EQ(remove_nodes(scenario, {"n2"}), "");
}

TEST(RemovalTest, LostInputPreventsNoRemoval) {
  Scenario scenario({.has_input = true});
  store_run(scenario);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) corrupt_input(scenario, node);
  scenario.get_cluster().add_node();
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(remove_nodes(scenario, {"n5"}), "");  // It is no holder.
  EXPECT_EQ(remove_nodes(scenario, {"n1"}), "");
}

TEST(RemovalTest, ModeChangeDuringTheCheckCancelsTheRemoval) {
  for (const pb::NodeMode mode : {pb::NODE_MODE_ACTIVE, pb::NODE_MODE_DRAINING}) {
    Scenario scenario;
    SimulatedCluster& cluster = scenario.get_cluster();
    store_run(scenario);
    bool is_checking = false;
    // Only the replies to its own ModeExchange inform n0 of the mode change.
    bool has_requested_modes = false;
    cluster.get_network().set_filter([&](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      if (message.source_index == 0) {
        has_requested_modes |= is_checking && !envelope.mode_exchange().members().empty();
        is_checking |= std::ranges::count(envelope.record_sync().revisions(), UINT32_MAX) > 0;
      }
      return !is_checking || has_requested_modes || message.destination_index != 0 ||
             envelope.has_record_sync() ||
             (envelope.has_mode_exchange() && envelope.mode_exchange().members().empty());
    });
    pb::ClientResponse response;
    cluster.send_request(scenario.get_node(0), make_removal_request({"n4"}),
                         [&](const pb::ClientResponse& result) { response = result; });
    for (int count = 0; count < 100'000 && !is_checking; ++count) scenario.get_loop().run_for(10us);
    scenario.get_node(0).pause();
    ASSERT_EQ(
        cluster.execute_request(scenario.get_node(1), make_mode_request("n4", mode)).error_code(),
        0);
    scenario.get_node(0).resume();
    scenario.get_loop().run_for(20s);
    EXPECT_TRUE(has_error(response, ErrorCode::kConflict)) << response.error_message();
    EXPECT_EQ(cluster.execute_request(scenario.get_node(0), make_mode_request("n4", mode))
                  .error_message(),
              "");
    remove_after_transfers(scenario, "n4");
  }
}

}  // namespace
}  // namespace parareal::simulator
