#include "protocol/membership/membership.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

pb::Member generate_member(std::mt19937& random) {
  pb::Member member;
  member.mutable_process()->set_incarnation(random() % 3);
  member.mutable_process()->set_is_suspected(random() % 2);
  member.mutable_process()->set_boot_id(random() % 2);
  member.set_mode(pb::NodeMode(random() % 3));
  member.set_mode_version(random() % 3);
  member.add_known_disk_ids(random() % 3);
  member.add_retired_disk_ids(random() % 3);
  return member;
}

TEST(MembershipTest, MergeOrderDoesNotMatter) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const pb::Member first = generate_member(random);
    const pb::Member second = generate_member(random);
    const pb::Member third = generate_member(random);
    EXPECT_EQ(merge_members(merge_members(first, second), third).SerializeAsString(),
              merge_members(merge_members(third, first), merge_members(second, first))
                  .SerializeAsString());
  }
}

TEST(MembershipTest, SuspectDiesOnlyAfterTheTimeoutAndOwnPausesDoNotCount) {
  TestCluster test(3, 3);
  Membership& membership = test.context.membership;
  membership.suspect("node1");
  test.advance_time(kRepairDelay, /*pause=*/test.context.runtime.get_duration(kRepairDelay));
  EXPECT_TRUE(membership.is_alive("node1"));
  test.advance_time(kRefutationTimeout);
  EXPECT_FALSE(membership.is_alive("node1"));
  EXPECT_FALSE(membership.needs_replacement(make_reference(*membership.find("node1"))));
  test.advance_time(kRepairDelay);
  EXPECT_TRUE(membership.needs_replacement(make_reference(*membership.find("node1"))));
}

TEST(MembershipTest, NodeRefutesASuspicionAndRetiresItsEarlierDisk) {
  TestCluster test(3, 3);
  Membership& membership = test.context.membership;
  pb::Member earlier;
  earlier.set_name("node0");
  earlier.mutable_process()->set_incarnation(9);
  earlier.mutable_process()->set_is_suspected(true);
  earlier.mutable_process()->set_disk_id(42);
  earlier.add_known_disk_ids(42);
  membership.merge(earlier, /*is_rumor=*/false);
  EXPECT_EQ(membership.get_self().process().incarnation(), 10);
  EXPECT_TRUE(membership.is_alive(membership.get_self_reference()));
  EXPECT_TRUE(membership.is_retired(make_reference(earlier)));
}

TEST(MembershipTest, ForgottenComputeNodeReturnsWithTheModeThatItHasMissed) {
  for (const pb::NodeMode mode : {pb::NODE_MODE_DRAINING, pb::NODE_MODE_REMOVED}) {
    TestCluster test(3, 3);
    Membership& membership = test.context.membership;
    test.add_node(3, "domain3", pb::NODE_ROLE_COMPUTE);
    pb::Member member = *membership.find("node3");
    test.kill_node("node3");
    membership.set_mode("node3", mode);
    for (int count = 0; count <= kComputeNodeExpiry.count; ++count) test.advance_time({1});
    ASSERT_EQ(membership.find("node3"), nullptr);
    membership.merge(member, /*is_rumor=*/false);
    EXPECT_EQ(membership.find("node3")->mode(), mode);

    member.mutable_process()->set_disk_id(99);
    member.mutable_process()->set_incarnation(member.process().incarnation() + 1);
    membership.merge(member, /*is_rumor=*/false);
    EXPECT_EQ(membership.find("node3")->mode(), pb::NODE_MODE_ACTIVE);
  }
}

TEST(MembershipTest, NodeWithARetiredDiskStops) {
  TestCluster test(3, 3);
  pb::Member self = test.context.membership.get_self();
  self.add_retired_disk_ids(self.process().disk_id());
  test.context.membership.merge(self, /*is_rumor=*/false);
  EXPECT_THAT(test.environment.stop_reason, testing::HasSubstr("another data directory"));
}

}  // namespace
}  // namespace parareal
