#include "protocol/record/reconfiguration.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"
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

// Returns the number of steps.
int reconfigure_fully(pb::Register& value, const Membership& membership) {
  int step_count = 0;
  for (pb::RunSummary previous = value.summary();
       step_count < 100 && reconfigure_replicas(value, membership); previous = value.summary()) {
    const auto removed_count = std::ranges::count_if(previous.holders(), [&](const auto& holder) {
      return !is_holder(value.summary(), holder);
    });
    // A catch-up may miss fewer than half of the holders.
    EXPECT_GE(previous.holders_size() / 2 + 1 - removed_count, value.summary().holders_size() / 2);
    ++step_count;
  }
  return step_count;
}

TEST(ReconfigurationTest, SuspectedNodesAreNotAdded) {
  TestCluster test(7, 7);
  pb::Register value = make_register(test, 5);
  for (const char* name : {"node5", "node6"}) test.context.membership.suspect(name);
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
}

TEST(ReconfigurationTest, SpareNodeReplacesASuspectedHolderInsteadOfJoiningIt) {
  TestCluster test(6, 6);
  pb::Register value = make_register(test, 5);
  test.context.membership.suspect("node4");
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
  test.kill_node("node4");
  EXPECT_EQ(reconfigure_fully(value, test.context.membership), 1);
  EXPECT_EQ(value.summary().holders(4).name(), "node5");
}

TEST(ReconfigurationTest, DeadHoldersAreReplacedOneAtATime) {
  TestCluster test(20, 20);
  pb::Register value = make_register(test, kMaxRecordHolderCount);
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
  test.kill_node("node1");
  test.kill_node("node2");
  EXPECT_TRUE(reconfigure_replicas(value, test.context.membership));
  EXPECT_NE(value.summary().holders(1).name(), "node1");
  EXPECT_EQ(value.summary().holders(2).name(), "node2");
  EXPECT_TRUE(reconfigure_replicas(value, test.context.membership));
  EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
}

TEST(ReconfigurationTest, FirstHoldersOfAHealthyClusterStay) {
  for (const int domain_count : {2, 3, 4, 5, 8, 16, 40}) {
    const TestCluster test(40, domain_count);
    pb::Register value;
    *value.mutable_summary() = choose_first_holders(test.context.membership, "0123456789abcdef");
    EXPECT_FALSE(reconfigure_replicas(value, test.context.membership)) << domain_count;
  }
}

TEST(ReconfigurationTest, SmallRecordGrowsToTheFullGroup) {
  for (const int domain_count : {3, 4, 12, 40}) {
    const TestCluster test(40, domain_count);
    pb::Register value = make_register(test, std::min(domain_count, 5));
    EXPECT_LE(reconfigure_fully(value, test.context.membership), 7);
    EXPECT_EQ(value.summary().holders_size(), kMaxRecordHolderCount);
  }
}

TEST(ReconfigurationTest, SingleHolderGetsOthers) {
  for (const auto& [domain_count, expected_count] : {std::pair(1, 2), {2, 4}, {4, 4}}) {
    const TestCluster test(4, domain_count);
    pb::Register value = make_register(test, 1);
    EXPECT_EQ(count_missing_holders(value.summary(), test.context.membership), expected_count - 1);
    EXPECT_EQ(reconfigure_fully(value, test.context.membership), expected_count - 1);
    EXPECT_EQ(value.summary().holders_size(), expected_count);
    EXPECT_EQ(count_missing_holders(value.summary(), test.context.membership), domain_count == 1);
  }
}

TEST(ReconfigurationTest, DeadThirdDomainStays) {
  for (const int node_count : {3, 30}) {
    TestCluster test(node_count, 3);
    pb::Register value = make_register(test, std::min(node_count, kMaxRecordHolderCount));
    for (int index = 1; index < node_count; index += 3)
      test.kill_node(fmt::format("node{}", index));
    EXPECT_FALSE(reconfigure_replicas(value, test.context.membership));
  }
}

TEST(ReconfigurationTest, RecordWithoutSpareNodesKeepsDeadHoldersUntilTheirRemoval) {
  TestCluster test(10, 10);
  Membership& membership = test.context.membership;
  pb::Register value = make_register(test, 10);
  for (int index = 1; index <= 6; ++index) test.kill_node(fmt::format("node{}", index));
  EXPECT_FALSE(reconfigure_replicas(value, membership));
  for (int index = 1; index <= 5; ++index) {
    membership.set_mode(fmt::format("node{}", index), pb::NODE_MODE_REMOVED);
  }
  EXPECT_EQ(reconfigure_fully(value, membership), 5);
  EXPECT_EQ(value.summary().holders_size(), 5);
}

TEST(ReconfigurationTest, DrainOfMostOfADomainDropsOnlyTheHoldersThatWouldBeAMajority) {
  TestCluster test(16, 3);
  pb::Register value = make_register(test, 16);
  for (const char* name : {"node5", "node8", "node11", "node14"}) {
    test.context.membership.set_mode(name, pb::NODE_MODE_DRAINING);
  }
  EXPECT_EQ(reconfigure_fully(value, test.context.membership), 5);
  EXPECT_EQ(value.summary().holders_size(), 11);
}

TEST(ReconfigurationTest, RetirementThatLeavesTheRosterHashUnchangedShrinksNoQuorum) {
  TestCluster test(3, 3);
  const pb::RunSummary summary = make_register(test, 3).summary();
  test.context.settled_roster.settle_current_roster({});
  for (const char* name : {"node1", "node2"}) {
    pb::Member member = *test.context.membership.find(name);
    member.add_retired_disk_ids(member.process().disk_id());
    test.context.membership.merge(member, /*is_rumor=*/false);
  }
  EXPECT_EQ(get_quorum_size(test.context, summary), 2);
}

TEST(ReconfigurationTest, DrainNeverLeavesARecordWithoutALiveMajority) {
  TestCluster test(3, 3);
  Membership& membership = test.context.membership;
  pb::Register value = make_register(test, 3);
  test.kill_node("node1");
  membership.set_mode("node2", pb::NODE_MODE_DRAINING);
  EXPECT_FALSE(reconfigure_replicas(value, membership));

  membership.set_mode("node1", pb::NODE_MODE_DRAINING);
  EXPECT_EQ(reconfigure_fully(value, membership), 1);
  EXPECT_EQ(value.summary().holders(1).name(), "node2");
}

TEST(ReconfigurationTest, QuorumShrinksOnlyOnceAMajorityIsRetired) {
  TestCluster test(5, 5);
  Membership& membership = test.context.membership;
  const pb::RunSummary summary = make_register(test, 5).summary();
  membership.set_mode("node1", pb::NODE_MODE_REMOVED);
  membership.set_mode("node2", pb::NODE_MODE_REMOVED);
  test.kill_node("node3");
  test.context.settled_roster.settle_current_roster({});
  EXPECT_EQ(get_quorum_size(test.context, summary), 3);
  membership.set_mode("node3", pb::NODE_MODE_REMOVED);
  EXPECT_EQ(get_quorum_size(test.context, summary), 3);
  test.context.settled_roster.settle_current_roster({});
  EXPECT_EQ(get_quorum_size(test.context, summary), 2);
}

}  // namespace
}  // namespace parareal
