#include "protocol/slots/slot_pools.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace parareal {
namespace {

using testing::ElementsAre;

RunRequests make_run(pb::Priority priority, std::vector<uint32_t> excluded_node_hashes = {},
                     int max_gang_size = 100) {
  return {.precedence = {priority},
          .fine_solve_us = 1e6,
          .chain = {100, max_gang_size},
          .excluded_node_hashes = std::move(excluded_node_hashes)};
}

class SlotPoolsTest : public testing::Test {
 protected:
  std::vector<int> allocate_chain_slots(const std::vector<RunRequests>& runs) const {
    std::vector<int> counts;
    for (const RunGrants& grants : allocate_pool_slots(runs, nodes_))
      counts.push_back(grants.chain_slot_count);
    return counts;
  }

  const NodeSlotCounts nodes_{{1, 6}, {2, 6}, {3, 6}};
  const RunRequests normal_run_ = make_run(pb::PRIORITY_NORMAL);
};

TEST_F(SlotPoolsTest, UrgentRunsShareTheirPoolAndLeaveTheOtherSlots) {
  const RunRequests urgent_run = make_run(pb::PRIORITY_URGENT, {3});
  EXPECT_THAT(allocate_chain_slots({urgent_run, normal_run_, urgent_run}), ElementsAre(6, 6, 6));
}

TEST_F(SlotPoolsTest, PrioritiesHoldAcrossNestedPools) {
  EXPECT_THAT(allocate_chain_slots(
                  {make_run(pb::PRIORITY_LOW, {2, 3}), make_run(pb::PRIORITY_URGENT, {3}, 10)}),
              ElementsAre(2, 10));
  EXPECT_THAT(allocate_chain_slots({make_run(pb::PRIORITY_LOW, {3}), normal_run_}),
              ElementsAre(0, 18));
}

TEST_F(SlotPoolsTest, WideSolvesLeaveTheRemainderOfEachNode) {
  const RunRequests wide_run{
      .precedence = {pb::PRIORITY_URGENT}, .slots_per_solve = 4, .tasks = {100, 100}};
  const RunGrants grants = allocate_pool_slots(std::vector{wide_run, normal_run_}, nodes_)[1];
  EXPECT_EQ(grants.chain_slot_count, 6);
  EXPECT_THAT(grants.slot_limits, testing::Pointee(NodeSlotCounts{{1, 2}, {2, 2}, {3, 2}}));
}

TEST_F(SlotPoolsTest, LowWideRunTakesNoSlotFromAnUrgentGang) {
  const RunRequests wide_run{
      .precedence = {pb::PRIORITY_LOW}, .slots_per_solve = 4, .tasks = {100, 100}};
  const std::vector<RunGrants> grants =
      allocate_pool_slots(std::vector{wide_run, make_run(pb::PRIORITY_URGENT, {2, 3}, 4)}, nodes_);
  EXPECT_NEAR(grants[0].share.task_slot_count, 8, 1e-3);
  EXPECT_EQ(grants[1].chain_slot_count, 4);
}

TEST_F(SlotPoolsTest, EqualRunsShareTheIntersectionOfTheirPools) {
  const std::vector<RunGrants> grants = allocate_pool_slots(
      std::vector{make_run(pb::PRIORITY_NORMAL, {3, 4}), make_run(pb::PRIORITY_NORMAL, {1, 4})},
      {{1, 1}, {2, 8}, {3, 1}, {4, 20}});
  EXPECT_EQ(grants[0].chain_slot_count, 5);
  EXPECT_EQ(grants[1].chain_slot_count, 5);
}

TEST_F(SlotPoolsTest, UrgentGrantIsIndependentOfLowerPrioritiesForAllPools) {
  const NodeSlotCounts nodes{{0, 2}, {1, 3}, {2, 3}, {3, 7}};
  const auto list_hashes = [](uint32_t mask) {
    std::vector<uint32_t> hashes{0, 1, 2, 3};
    std::erase_if(hashes, [&](uint32_t hash) { return (mask >> hash & 1) == 0; });
    return hashes;
  };
  for (uint32_t mask = 0; mask < 4096; ++mask) {
    for (const int max_gang_size : {1, 4, 9, 100}) {
      const std::vector<RunRequests> runs{
          make_run(pb::PRIORITY_URGENT, list_hashes(mask), max_gang_size),
          make_run(pb::PRIORITY_NORMAL, list_hashes(mask >> 4), 6),
          {.precedence = {pb::PRIORITY_LOW},
           .slots_per_solve = 2,
           .tasks = {100, 100},
           .excluded_node_hashes = list_hashes(mask >> 8)}};
      ASSERT_EQ(allocate_pool_slots(runs, nodes)[0].chain_slot_count,
                allocate_pool_slots(std::span(runs).first(1), nodes)[0].chain_slot_count)
          << "mask=" << mask << " max_gang_size=" << max_gang_size;
    }
  }
}

TEST_F(SlotPoolsTest, RunOfAnEmptyPoolTakesNoSlotFromOthers) {
  EXPECT_THAT(allocate_chain_slots({make_run(pb::PRIORITY_URGENT, {1, 2, 3}), normal_run_}),
              ElementsAre(1, 18));
}

TEST_F(SlotPoolsTest, ExcludedSlotsAreNotIdle) {
  const std::vector runs{make_run(pb::PRIORITY_NORMAL, {3}, 10)};
  EXPECT_NEAR(allocate_pool_slots(runs, nodes_)[0].idle_slot_count, 2, 1e-3);
  EXPECT_EQ(count_excluded_slots(runs, nodes_), 6);
  EXPECT_EQ(count_excluded_slots(std::vector{runs[0], normal_run_}, nodes_), 0);
}

}  // namespace
}  // namespace parareal
