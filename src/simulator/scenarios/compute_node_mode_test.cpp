// The order of drains and resumes of a compute node.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(ComputeNodeModeTest, DelayedDrainDoesNotUndoALaterResume) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  const std::string name = cluster.add_node({.role = pb::NODE_ROLE_COMPUTE}).get_name();
  scenario.get_loop().run_for(20s);
  const auto make_request = [&](pb::NodeMode mode) {
    return add_expected_versions(make_mode_request(name, mode),
                                 cluster.execute_request(make_cluster_request()).cluster());
  };
  const pb::ClientRequest drain = make_request(pb::NODE_MODE_DRAINING);
  const pb::ClientRequest resume = make_request(pb::NODE_MODE_ACTIVE);
  // n0 reads the drain before it has learned of the resume.
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return message.source_index != 0 && message.destination_index != 0;
  });
  ASSERT_EQ(cluster.execute_request(scenario.get_node(1), resume).error_message(), "");
  cluster.execute_request(scenario.get_node(0), drain);
  cluster.get_network().set_filter({});
  scenario.get_loop().run_for(20s);
  const pb::ClusterStatus status = cluster.execute_request(make_cluster_request()).cluster();
  const auto member = std::ranges::find(status.members(), name, &pb::MemberStatus::name);
  ASSERT_NE(member, status.members().end());
  EXPECT_EQ(member->mode(), pb::NODE_MODE_ACTIVE);
}

}  // namespace
}  // namespace parareal::simulator
