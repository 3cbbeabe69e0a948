#include "protocol/slices/slice_replicator.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

TEST(SliceReplicatorTest, SliceIsDegradedUntilItsCopiesAreInTwoFailureDomains) {
  const TestCluster test(4, 2);
  const Membership& membership = test.context.membership;
  pb::SavedSlice slice;
  const auto add_copies = [&](const std::string& name) {
    pb::NodeReference copy = make_reference(*membership.find(name));
    copy.set_boot_id(membership.get_boot_id(name));
    for (const BlobRole role : list_blob_roles(slice))
      *get_mutable_copies(slice, role).Add() = copy;
  };
  add_copies("node0");
  add_copies("node2");
  EXPECT_TRUE(is_degraded(membership, slice));
  add_copies("node1");
  EXPECT_FALSE(is_degraded(membership, slice));
}

}  // namespace
}  // namespace parareal
