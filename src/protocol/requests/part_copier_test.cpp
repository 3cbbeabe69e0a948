#include "protocol/requests/part_copier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

using testing::UnorderedElementsAre;

TEST(PartCopierTest, NodeWithBadLinksIsTheLastResortForARequiredCopy) {
  TestCluster test(3, 3);
  Membership& membership = test.context.membership;
  pb::Member member = *membership.find("node2");
  member.mutable_process()->set_incarnation(member.process().incarnation() + 1);
  member.mutable_process()->set_has_bad_links(true);
  membership.merge(member, /*is_rumor=*/false);
  EXPECT_THAT(choose_copy_nodes(membership, "digest", 3, {}),
              UnorderedElementsAre("node0", "node1"));
  EXPECT_THAT(choose_copy_nodes(membership, "digest", 3, {}, {"node0"}),
              UnorderedElementsAre("node1", "node2"));
  EXPECT_THAT(choose_copy_nodes(membership, "digest", 3, {}, {"node0", "node2"}),
              UnorderedElementsAre("node1"));
}

}  // namespace
}  // namespace parareal
