#include "protocol/gangs/usage_meter.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

using namespace std::chrono_literals;

pb::SlotDemand read_demand(UsageMeter& meter, float task_work = 0) {
  pb::SlotDemand demand;
  demand.set_fine_solve_us(10e6);
  demand.set_task_work(task_work);
  meter.write_demand(demand);
  return demand;
}

TEST(UsageMeterTest, WasteIsHeldSlotTimeWithoutComputationAndSurvivesATakeover) {
  UsageMeter meter({}, 0s);
  meter.set_slot_counts(4, 0, 1000s);
  meter.record_gang_task(1, {3s, std::vector<GangTiming::Member>(4, {0.25, 2500ms})}, 1003s);
  UsageMeter successor(read_demand(meter), 2000s);
  const pb::GangUsage usage = read_demand(successor).gang_usage();
  EXPECT_FLOAT_EQ(usage.wasted_slot_us(), 2e6);
  EXPECT_FLOAT_EQ(usage.slot_us_per_work(), 12e6);
  EXPECT_FLOAT_EQ(usage.mean_size(), 4);
}

TEST(UsageMeterTest, CostRatioExcludesTheFirstTaskAndTheWaitsBetweenTasks) {
  UsageMeter meter({}, 0s);
  meter.set_slot_counts(2, 0, 0s);
  meter.record_gang_task(1, {9s, {{0.5, 2s}, {0.5, 2s}}}, 9s);
  EXPECT_EQ(read_demand(meter).gang_usage().solve_cost_ratio(), 0);
  meter.record_gang_task(1, {3s, {{0.5, 2s}, {0.5, 2s}}}, 100s);
  EXPECT_FLOAT_EQ(read_demand(meter).gang_usage().solve_cost_ratio(), 1.5);
}

TEST(UsageMeterTest, OutageHardlyRaisesTheExpectedCostOfATask) {
  UsageMeter meter({}, 0s);
  meter.set_slot_counts(1, 0, 0s);
  for (int index = 1; index <= 20; ++index) meter.record_gang_task(1, {1s, {{1, 1s}}}, index * 1s);
  meter.record_gang_task(1, {1s, {{1, 1s}}}, 60s);
  EXPECT_LT(read_demand(meter).gang_usage().slot_us_per_work(), 1.15e6);
}

TEST(UsageMeterTest, UnsavedWorkGrowsOnlyWithSlotsAndShrinksAsSlicesAreSaved) {
  UsageMeter meter({}, 0s);
  meter.set_slot_counts(0, 8, 1000s);
  EXPECT_EQ(read_demand(meter, 100).unsaved_task_work(), 0);
  meter.set_slot_counts(0, 0, 1020s);
  EXPECT_FLOAT_EQ(read_demand(meter, 100).unsaved_task_work(), 16);
  meter.set_slot_counts(0, 0, 5000s);
  EXPECT_FLOAT_EQ(read_demand(meter, 90).unsaved_task_work(), 6);
}

}  // namespace
}  // namespace parareal
