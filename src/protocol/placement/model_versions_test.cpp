#include "protocol/placement/model_versions.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(ModelVersionsTest, DrainingNodeKeepsItsVersionUntilItStops) {
  TestCluster test(2, 2);
  Membership& membership = test.context.membership;
  membership.update_own_process(
      [](pb::Member::Process& process) { *process.mutable_models(0) += "-other"; });
  membership.set_mode("node1", pb::NODE_MODE_DRAINING);
  EXPECT_FALSE(find_version_failure(membership, pb::Problem()).has_value());
  test.kill_node("node1");
  EXPECT_TRUE(find_version_failure(membership, pb::Problem()).has_value());
}

}  // namespace
}  // namespace parareal
