#include "protocol/placement/compute_placement.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 4096;

void add_compute_node(TestCluster& test, int index, int slot_count) {
  test.add_node(index, "fleet", pb::NODE_ROLE_COMPUTE);
  pb::Member member = *test.context.membership.find(fmt::format("node{}", index));
  member.mutable_process()->set_incarnation(member.process().incarnation() + 1);
  member.mutable_process()->set_solve_slot_count(slot_count);
  test.context.membership.merge(member, /*is_rumor=*/false);
}

// Empty for a slice of the storage nodes.
std::vector<std::string> list_owner_names(const TestCluster& test, const pb::Job& job = {}) {
  std::vector<std::string> names(kSliceCount);
  for (int index = 0; index < kSliceCount; ++index) {
    if (const pb::Member* owner = find_compute_owner(test.context.membership, "run", job, index))
      names[index] = owner->name();
  }
  return names;
}

TEST(ComputePlacementTest, NodesOwnSlicesInProportionToTheirSlots) {
  TestCluster test(3, 3);
  for (const int slot_count : {4, 12, 48}) add_compute_node(test, slot_count, slot_count);
  const std::vector<std::string> names = list_owner_names(test);
  EXPECT_EQ(std::ranges::count(names, ""), 0);
  for (const int slot_count : {4, 12, 48}) {
    EXPECT_NEAR(std::ranges::count(names, fmt::format("node{}", slot_count)),
                kSliceCount * slot_count / 64.0, 100);
  }
}

TEST(ComputePlacementTest, OneComputeNodeOfALargeClusterOwnsTwiceItsShareOfTheSlots) {
  TestCluster test(31, 31);
  add_compute_node(test, 31, 1);
  EXPECT_NEAR(std::ranges::count(list_owner_names(test), "node31"), kSliceCount / 16.0, 50);
}

TEST(ComputePlacementTest, SlicesOfOneGangHaveOneOwner) {
  TestCluster test(3, 3);
  for (int index = 3; index < 40; ++index) add_compute_node(test, index, 1);
  pb::Job job;
  job.mutable_problem()->set_max_tile_count(64);
  job.mutable_problem()->mutable_scheme()->set_coarse_solver_index(-1);
  ASSERT_EQ(get_method(job.problem()), Method::kSequential);
  const std::vector<std::string> names = list_owner_names(test, job);
  EXPECT_NE(names.front(), "");
  EXPECT_EQ(std::ranges::count(names, names.front()), kSliceCount);

  job.set_max_gang_size(1);
  EXPECT_LT(std::ranges::count(list_owner_names(test, job), names.front()), kSliceCount / 20);
}

TEST(ComputePlacementTest, JoinOrDeathMovesOnlyTheSlicesOfThatNode) {
  TestCluster test(3, 3);
  for (int index = 3; index < 40; ++index) add_compute_node(test, index, 1 + index % 4);
  const std::vector<std::string> former_names = list_owner_names(test);
  add_compute_node(test, 40, 8);
  const std::vector<std::string> names = list_owner_names(test);
  EXPECT_NE(names, former_names);
  for (int index = 0; index < kSliceCount; ++index)
    EXPECT_TRUE(names[index] == former_names[index] || names[index] == "node40") << index;
  test.kill_node("node40");
  EXPECT_EQ(list_owner_names(test), former_names);
}

}  // namespace
}  // namespace parareal
