#include "protocol/demands/slot_allocation.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

pb::RunDemand make_demand(float gang_work, int max_gang_size = 1000) {
  pb::RunDemand demand;
  demand.set_fine_solve_us(1e6);
  demand.set_gang_work(gang_work);
  demand.set_max_gang_size(max_gang_size);
  return demand;
}

std::vector<SlotShare> allocate_two_runs(const pb::RunDemand& first, const pb::RunDemand& second) {
  return allocate_slots(std::vector{&first, &second}, 40);
}

TEST(SlotAllocationTest, RunsOfOneOwnerEndTogether) {
  const auto shares = allocate_two_runs(make_demand(100), make_demand(300));
  EXPECT_NEAR(shares[0].gang_slot_count, 10, 0.01);
  EXPECT_NEAR(shares[1].gang_slot_count, 30, 0.01);
}

TEST(SlotAllocationTest, OwnerWithLittleWorkEndsAtMostTwiceAsSoon) {
  pb::RunDemand small = make_demand(50);
  small.set_owner_hash(1);
  EXPECT_NEAR(allocate_two_runs(small, make_demand(900))[0].gang_slot_count, 4, 0.01);
}

TEST(SlotAllocationTest, RunWithoutATimingCountsAsTheMean) {
  pb::RunDemand unmeasured = make_demand(100);
  unmeasured.set_fine_solve_us(0);
  EXPECT_NEAR(allocate_two_runs(unmeasured, make_demand(100))[0].gang_slot_count, 20, 0.01);
}

TEST(SlotAllocationTest, UrgentRunGetsItsLargestUsefulGang) {
  pb::RunDemand urgent = make_demand(1, /*max_gang_size=*/32);
  urgent.set_priority(pb::PRIORITY_URGENT);
  const auto shares = allocate_two_runs(make_demand(500), urgent);
  EXPECT_NEAR(shares[0].gang_slot_count, 8, 0.01);
  EXPECT_NEAR(shares[1].gang_slot_count, 32, 0.01);
}

TEST(SlotAllocationTest, GangsUseTheSlotsOfFineSolvesUntilTheseExist) {
  pb::RunDemand iterated = make_demand(1000);
  iterated.set_task_work(5000);
  auto shares = allocate_two_runs(iterated, make_demand(4000));
  EXPECT_NEAR(shares[0].gang_slot_count + shares[1].gang_slot_count, 40, 0.01);
  iterated.set_open_slice_count(100);
  shares = allocate_two_runs(iterated, make_demand(4000));
  EXPECT_NEAR(shares[0].task_slot_count, 20, 0.1);
  EXPECT_NEAR(shares[0].gang_slot_count, 4, 0.1);
}

}  // namespace
}  // namespace parareal
