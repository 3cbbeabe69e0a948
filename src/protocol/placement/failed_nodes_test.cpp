#include "protocol/placement/failed_nodes.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

// Only node0 can solve the problem.
class SoleSolverTest : public testing::Test {
 protected:
  void make_others_unequipped(int slot_count) {
    for (const char* name : {"node1", "node2"}) {
      pb::Member member = *test.context.membership.find(name);
      member.mutable_process()->set_incarnation(member.process().incarnation() + 1);
      member.mutable_process()->set_solve_slot_count(slot_count);
      member.mutable_process()->clear_models();
      test.context.membership.merge(member, /*is_rumor=*/false);
    }
  }

  bool is_failure_confirmed(std::string_view message = "the model died of signal 6 (Aborted)") {
    return confirm_own_failure(test.context.runtime, test.context.membership, {}, decline, message)
        .has_value();
  }

  TestCluster test{3, 3};
  pb::DeclinedSlice decline;
};

TEST_F(SoleSolverTest, FailureAwaitsTheTimeoutIfComputeNodesMayJoin) {
  make_others_unequipped(/*slot_count=*/0);
  EXPECT_FALSE(is_failure_confirmed());
  test.advance_time({kSoleFailureTimeout.count - 1});
  EXPECT_FALSE(is_failure_confirmed());
  test.advance_time({2});
  EXPECT_TRUE(is_failure_confirmed());
}

TEST_F(SoleSolverTest, SecondNodeConfirmsACrashAtOnceAndALackOfMemoryAfterTheTimeout) {
  constexpr std::string_view kKillMessage = "the model died of signal 9 (Killed)";
  make_others_unequipped(/*slot_count=*/0);
  test.add_node(3, "domain3", pb::NODE_ROLE_COMPUTE);
  pb::Member member = *test.context.membership.find("node3");
  member.mutable_process()->set_incarnation(member.process().incarnation() + 1);
  member.mutable_process()->add_declined_slices()->set_has_worker_died(true);
  test.context.membership.merge(member, /*is_rumor=*/false);
  EXPECT_TRUE(is_failure_confirmed());
  EXPECT_FALSE(is_failure_confirmed(kKillMessage));
  for (int count = 0; count <= kSoleFailureTimeout.count; ++count) test.advance_time({1});
  EXPECT_TRUE(is_failure_confirmed(kKillMessage));
}

TEST_F(SoleSolverTest, FailureNeedsAMajorityOfTheStorageNodes) {
  make_others_unequipped(/*slot_count=*/1);
  EXPECT_TRUE(is_failure_confirmed());
  for (const char* name : {"node1", "node2"}) test.kill_node(name);
  EXPECT_FALSE(is_failure_confirmed());
}

}  // namespace
}  // namespace parareal
