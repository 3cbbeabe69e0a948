#include "protocol/gangs/gang_sizer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace parareal {
namespace {

constexpr int64_t kSlotTimeUs = 1'000'000;

// Each member beyond the first adds `overhead_us` to a task.
int find_size(int64_t overhead_us, int64_t latency_us = 0) {
  GangSizer sizer;
  for (int task_index = 0; task_index < 20; ++task_index) {
    const int size = std::min(sizer.get_max_size(), 1000);
    GangTiming timing;
    timing.solve_time =
        std::chrono::microseconds(kSlotTimeUs / size + (size - 1) * overhead_us + latency_us);
    timing.members.assign(size, {1.0 / size, std::chrono::microseconds(kSlotTimeUs / size)});
    sizer.record_task(timing, /*work=*/100);
  }
  return sizer.get_max_size();
}

TEST(GangSizerTest, FindsASizeNearTheFastest) {
  EXPECT_GE(find_size(/*overhead_us=*/0), 1000);
  EXPECT_NEAR(find_size(/*overhead_us=*/100), 100, 40);
  EXPECT_NEAR(find_size(/*overhead_us=*/40'000), 5, 3);
}

TEST(GangSizerTest, GangThatMostlyWaitsGrowsWhileThatGains) {
  EXPECT_EQ(find_size(/*overhead_us=*/0, /*latency_us=*/6000), 512);
}

TEST(GangSizerTest, CostThatVariesInSpaceAndTimeDoesNotShrinkTheGang) {
  GangSizer sizer;
  for (int task_index = 0; task_index < 40; ++task_index) {
    const std::chrono::microseconds time(kSlotTimeUs * (task_index / 5 % 2 == 0 ? 1 : 66));
    GangTiming timing{time, std::vector<GangTiming::Member>(8, {0.125, time / 16})};
    timing.members[task_index % 8].busy_time = time;
    sizer.record_task(timing, /*work=*/100);
    ASSERT_GE(sizer.get_max_size(), GangSizer::kUnmeasuredSize) << "task_index=" << task_index;
  }
}

TEST(GangSizerTest, GrowthInSmallStepsThatGainsNothingIsUndone) {
  GangSizer sizer(64);
  for (int size = 30; size <= 46; size += 4) {
    const std::chrono::microseconds time(kSlotTimeUs + 10'000 * size);
    const GangTiming timing{time, std::vector<GangTiming::Member>(size, {1.0 / size, time / 2})};
    for (int count = 0; count < 2; ++count) sizer.record_task(timing, /*work=*/100);
  }
  EXPECT_EQ(sizer.get_max_size(), 30);
}

TEST(GangSizerTest, UsesOneSlotIfExchangesCostMoreThanTheyGain) {
  EXPECT_EQ(find_size(/*overhead_us=*/600'000), 1);
}

TEST(GrowthLimitTest, GangGrowsInStepsAndOnlyWithEnoughWork) {
  EXPECT_EQ(compute_growth_limit(1e12, 0), 64);
  EXPECT_EQ(compute_growth_limit(1e12, 64), 96);
  EXPECT_EQ(compute_growth_limit(211e6, 64), 64);
  EXPECT_EQ(compute_growth_limit(16 * 211e6, 192), 192);
}

TEST(FirstGangSizeTest, FollowsTheMeasuredStepTime) {
  EXPECT_EQ(choose_first_gang_size(0), 16);
  EXPECT_EQ(choose_first_gang_size(240e3), 30);
  EXPECT_EQ(choose_first_gang_size(1e15), 64);
}

}  // namespace
}  // namespace parareal
