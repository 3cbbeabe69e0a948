// The time until every survivor knows of a mass failure, and what a node that was cut off tells
// others.
#include <gtest/gtest.h>

#include "simulator/fleet_scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDetectionTimeout = 15s;

void form_cluster(FleetScenario& scenario, int node_count, pb::NodeRole role) {
  for (int index = FleetScenario::kStorageNodeCount; index < node_count; ++index) {
    scenario.get_cluster().add_node({.role = role});
  }
  scenario.get_cluster().wait_until_formed();
  scenario.get_loop().run_for(3s);
}

// Kills random nodes of both roles.
void expect_detection(FleetScenario& scenario, int64_t survivor_count) {
  EventLoop& loop = scenario.get_loop();
  auto& nodes = scenario.get_cluster().get_nodes();
  while (std::ranges::count_if(nodes, &SimulatedNode::is_running) > survivor_count) {
    loop.get_random().draw_element(nodes).crash(CrashKind::kPowerLoss);
  }
  const Instant killed_at = loop.get_time();
  const auto is_informed = [&](const SimulatedNode& node) {
    return !node.is_running() || node.get_statistics().live_member_count == survivor_count;
  };
  while (!std::ranges::all_of(nodes, is_informed) && loop.get_time() - killed_at < 60s) {
    loop.run_for(250ms);
  }
  const double detection_time_s = to_seconds(loop.get_time() - killed_at);
  fmt::print("node_count={} survivor_count={} detection_time_s={}\n", nodes.size(), survivor_count,
             detection_time_s);
  EXPECT_LE(detection_time_s, to_seconds(kDetectionTimeout));
}

// The node count, the survivor count, and the role of all but three nodes.
using MassFailureTest = testing::TestWithParam<std::tuple<int, int, pb::NodeRole>>;
INSTANTIATE_TEST_SUITE_P(HundredNodes, MassFailureTest,
                         testing::Combine(testing::Values(100), testing::Values(1, 2, 5, 20, 67),
                                          testing::Values(pb::NODE_ROLE_STORAGE,
                                                          pb::NODE_ROLE_COMPUTE)));
// Each takes about 40 s.
INSTANTIATE_TEST_SUITE_P(DISABLED_ThousandNodes, MassFailureTest,
                         testing::Combine(testing::Values(1000),
                                          testing::Values(1, 2, 5, 10, 20, 30, 50, 70, 100, 200,
                                                          333, 667),
                                          testing::Values(pb::NODE_ROLE_COMPUTE)));

TEST_P(MassFailureTest, EverySurvivorKnowsAllDeathsWithinFifteenSeconds) {
  const auto [node_count, survivor_count, role] = GetParam();
  FleetScenario scenario({});
  form_cluster(scenario, node_count, role);
  expect_detection(scenario, survivor_count);
}

TEST(IsolationTest, NodeThatWasCutOffSuspectsOnlyItsNeighbours) {
  constexpr int kNodeCount = 100;
  FleetScenario scenario({});
  SimulatedCluster& cluster = scenario.get_cluster();
  form_cluster(scenario, kNodeCount, pb::NODE_ROLE_COMPUTE);
  isolate_node(cluster, kNodeCount - 1);
  scenario.get_loop().run_for(kDetectionTimeout);
  EXPECT_EQ(scenario.get_node(kNodeCount - 1).get_statistics().live_member_count, 1);

  std::set<std::string> suspected_names;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    for (const pb::Member& member : envelope.rumors().members()) {
      if (member.process().is_suspected()) suspected_names.insert(member.name());
    }
  });
  cluster.get_network().unblock_all();
  cluster.wait_until_formed();
  EXPECT_LE(suspected_names.size(), 17);
}

}  // namespace
}  // namespace parareal::simulator
