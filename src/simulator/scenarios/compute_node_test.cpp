// How compute nodes join, are forgotten and return.
#include <gtest/gtest.h>

#include "simulator/fleet_scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

class ComputeNodeTest : public testing::Test {
 protected:
  // The most compute nodes that any node lists, dead ones included.
  int64_t count_listed_nodes() {
    int64_t count = 0;
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (node.is_ready()) count = std::max(count, node.get_statistics().member_count);
    }
    return count - FleetScenario::kStorageNodeCount;
  }

  int count_table_requests(Duration duration) {
    int count = 0;
    cluster_.get_network().set_observer([&](const NetworkMessage& message) {
      count += parse_envelope(message).has_table_request();
    });
    loop_.run_for(duration);
    cluster_.get_network().set_observer([](const NetworkMessage&) {});
    return count;
  }

  FleetScenario scenario_{{.has_input = true}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  EventLoop& loop_ = scenario_.get_loop();
};

TEST_F(ComputeNodeTest, KilledNodesAreForgottenAfterAMinuteWithoutLastingPulls) {
  const std::vector<SimulatedNode*> nodes = scenario_.add_compute_nodes(30);
  cluster_.wait_until_formed();
  for (SimulatedNode* node : std::span(nodes).first(25)) node->crash(CrashKind::kPowerLoss);
  loop_.run_for(20s);
  // This node never learns of the dead ones.
  const SimulatedNode& newcomer = *scenario_.add_compute_nodes(1).front();
  loop_.run_for(5s);
  EXPECT_EQ(newcomer.get_statistics().member_count, 9);
  EXPECT_EQ(count_table_requests(30s), 0);
  EXPECT_EQ(count_listed_nodes(), 31);
  EXPECT_EQ(count_table_requests(20s), 0);
  EXPECT_EQ(count_listed_nodes(), 6);
}

TEST_F(ComputeNodeTest, NodeIsForgottenAtItsExitAndMayReturnAtOnce) {
  SimulatedNode& node = *scenario_.add_compute_nodes(30).front();
  cluster_.wait_until_formed();
  node.terminate();
  ASSERT_TRUE(loop_.run_until([&] { return !node.is_running(); }, 30s));
  loop_.run_for(1s);
  EXPECT_EQ(count_listed_nodes(), 29);
  node.start();
  loop_.run_for(3s);
  EXPECT_EQ(scenario_.sum_statistic(&NodeStatistics::live_member_count), 33 * 33);
}

TEST_F(ComputeNodeTest, AbsentNodesReturnWithoutRevivingForgottenOnes) {
  const std::vector<SimulatedNode*> nodes = scenario_.add_compute_nodes(30);
  cluster_.wait_until_formed();
  loop_.run_for(5s);
  nodes[0]->pause();
  scenario_.get_node(2).pause();
  isolate_node(cluster_, nodes[1]->get_index());
  // The rumors of these joins wait for the paused nodes.
  const std::vector<SimulatedNode*> later_nodes = scenario_.add_compute_nodes(3);
  loop_.run_for(2s);
  for (SimulatedNode* node : std::span(nodes).last(20)) node->crash(CrashKind::kPowerLoss);
  for (SimulatedNode* node : later_nodes) node->crash(CrashKind::kPowerLoss);
  loop_.run_for(10min);
  ASSERT_EQ(scenario_.get_node(0).get_statistics().member_count, 11);

  nodes[0]->resume();
  scenario_.get_node(2).resume();
  cluster_.get_network().unblock_all();
  EXPECT_FALSE(loop_.run_until(
      [&] { return scenario_.get_node(0).get_statistics().member_count > 13; }, 20s));
  EXPECT_EQ(scenario_.sum_statistic(&NodeStatistics::live_member_count), 13 * 13);
  EXPECT_EQ(count_listed_nodes(), 10);
}

TEST_F(ComputeNodeTest, MoreNamesJoinThanOneTableHolds) {
  SimulatedNode& node = *scenario_.add_compute_nodes(1).front();
  pb::Envelope request;
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == node.get_index()) request = parse_envelope(message);
  });
  ASSERT_TRUE(loop_.run_until([&] { return request.has_table_request(); }, 10s));
  cluster_.get_network().set_observer([](const NetworkMessage&) {});
  node.crash(CrashKind::kPowerLoss);
  loop_.run_for(80s);
  for (int night_index = 0; night_index < 10; ++night_index) {
    for (int index = 0; index < 1000; ++index) {
      const std::string name = fmt::format("night{}-{}", night_index, index);
      request.mutable_sender()->set_name(name);
      request.mutable_table_request()->mutable_sender()->set_name(name);
      scenario_.get_node(0).receive_message(request.SerializeAsString());
    }
    ASSERT_EQ(count_listed_nodes(), 1000);
    loop_.run_for(80s);
    ASSERT_EQ(count_listed_nodes(), 0);
  }
}

TEST_F(ComputeNodeTest, NodeJoinsAndServesAClientWhileAStorageNodeIsDown) {
  scenario_.get_node(0).crash(CrashKind::kPowerLoss);
  loop_.run_for(10s);
  SimulatedNode& node = *scenario_.add_compute_nodes(1).front();
  ASSERT_TRUE(loop_.run_until([&] { return node.is_ready(); }, 1s));
  const auto submission = make_submit_request("scenario", scenario_.get_job());
  ASSERT_EQ(cluster_.execute_request(node, submission).error_message(), "");
  EXPECT_TRUE(loop_.run_until([&] { return node.get_processor().get_task_count() > 0; }, 5s));
  const pb::RunStatus status = scenario_.wait_until_complete();
  loop_.run_for(2min);
  const Digest& digest = status.slices(0).certificate().output().digest();
  EXPECT_EQ(
      cluster_.execute_request(node, make_fetch_request(status.run_id(), digest)).error_message(),
      "");
  EXPECT_EQ(cluster_.execute_request(node, make_list_request()).runs_size(), 1);
}

TEST_F(ComputeNodeTest, NodesKeepNothingOfAnEndedRunEvenIfTheyMissItsEnd) {
  const std::vector<SimulatedNode*> nodes = scenario_.add_compute_nodes(30);
  cluster_.wait_until_formed();
  scenario_.submit_job();
  scenario_.wait_until_accepted(1);
  ASSERT_EQ(nodes[0]->get_statistics().known_run_count, 1);
  nodes[0]->pause();
  isolate_node(cluster_, nodes[1]->get_index());
  scenario_.wait_until_complete();
  const SimulatedNode& newcomer = *scenario_.add_compute_nodes(1).front();
  loop_.run_for(5s);
  EXPECT_EQ(newcomer.get_statistics().known_run_count, 0);
  loop_.run_for(10min);  // An upload is kept for that long.
  nodes[0]->resume();
  cluster_.get_network().unblock_all();
  loop_.run_for(2min);
  for (SimulatedNode* node : nodes) {
    EXPECT_EQ(node->get_statistics().known_run_count, 0) << node->get_name();
    EXPECT_TRUE(node->get_disk().get_image().blobs.empty()) << node->get_name();
  }
  EXPECT_EQ(count_table_requests(10s), 0);
}

}  // namespace
}  // namespace parareal::simulator
