#include "protocol/record/register_changes.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"
#include "protocol/record/record_state.h"

namespace parareal {
namespace {

pb::Register make_register(const TestCluster& test, int holder_count) {
  pb::Register value;
  for (int index = 0; index < holder_count; ++index) {
    *value.mutable_summary()->add_holders() =
        make_reference(*test.context.membership.find(fmt::format("node{}", index)));
  }
  return value;
}

TEST(RegisterChangesTest, FirstOutcomeWins) {
  pb::Register value;
  EXPECT_TRUE(set_outcome(value, pb::RUN_STATE_COMPLETE, /*wall_time_ms=*/5));
  EXPECT_FALSE(set_outcome(value, pb::RUN_STATE_CANCELLED, 6));
  EXPECT_TRUE(set_deleted(value, 7));
  EXPECT_FALSE(set_deleted(value, 8));
  EXPECT_EQ(value.summary().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(value.finished_at_ms(), 5);
}

TEST(RegisterChangesTest, DeadHoldersAreReplacedOneAtATime) {
  TestCluster test(8, 8);
  pb::Register value = make_register(test, 5);
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
  test.kill_node("node1");
  test.kill_node("node2");
  EXPECT_TRUE(reconfigure_replicas(value, test.context.membership));
  EXPECT_NE(value.summary().holders(1).name(), "node1");
  EXPECT_EQ(value.summary().holders(2).name(), "node2");
  EXPECT_TRUE(reconfigure_replicas(value, test.context.membership));
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
}

TEST(RegisterChangesTest, DeadHolderStaysWithoutASpareNode) {
  TestCluster test(3, 3);
  pb::Register value = make_register(test, 3);
  test.kill_node("node1");
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
}

TEST(RegisterChangesTest, QuorumShrinksOnlyOnceAMajorityIsRetired) {
  TestCluster test(5, 5);
  Membership& membership = test.context.membership;
  const pb::RunSummary summary = make_register(test, 5).summary();
  membership.set_mode("node1", pb::NODE_MODE_REMOVED);
  membership.set_mode("node2", pb::NODE_MODE_REMOVED);
  test.kill_node("node3");
  EXPECT_EQ(get_quorum_size(membership, summary), 3);
  membership.set_mode("node3", pb::NODE_MODE_REMOVED);
  EXPECT_EQ(get_quorum_size(membership, summary), 2);
}

}  // namespace
}  // namespace parareal
