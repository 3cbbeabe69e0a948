// The check that precedes the removal of a node.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace parareal::simulator
