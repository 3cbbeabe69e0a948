#include "protocol/gangs/activity_monitor.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

using namespace std::chrono_literals;

class ActivityMonitorTest : public testing::Test {
 protected:
  // Reports `count` intervals of 1 s, in each of which the members were busy for `busy_times`.
  void report_intervals(int count, const std::vector<Duration>& busy_times, int exchange_count) {
    for (; count > 0; --count) {
      for (size_t index = 0; index < busy_times.size(); ++index)
        activity_.busy_times[index] += busy_times[index];
      activity_.exchange_count += exchange_count;
      monitor_.record_activity(activity_, now_ += 1s);
    }
  }

  Instant now_{};
  GangActivity activity_{std::vector<Duration>(4)};
  ActivityMonitor monitor_{4, now_};
};

TEST_F(ActivityMonitorTest, HungMemberIsAwaitedHoweverLongTheGangWasBalanced) {
  report_intervals(1000, {900ms, 500ms, 700ms, 300ms}, /*exchange_count=*/8);
  EXPECT_EQ(monitor_.find_awaited_member(6s), std::nullopt);
  report_intervals(5, {0s, 0s, 1s, 0s}, /*exchange_count=*/0);
  EXPECT_EQ(monitor_.find_awaited_member(6s), std::nullopt);
  report_intervals(1, {0s, 0s, 1s, 0s}, /*exchange_count=*/0);
  EXPECT_EQ(monitor_.find_awaited_member(6s), 2);
  EXPECT_EQ(monitor_.get_progress_time(), 1000s);
  EXPECT_EQ(monitor_.get_report_time(), 1006s);
}

TEST_F(ActivityMonitorTest, NoMemberIsAwaitedDuringALongStepOfAll) {
  report_intervals(100, {1s, 1s, 1s, 1s}, /*exchange_count=*/0);
  EXPECT_EQ(monitor_.find_awaited_member(6s), std::nullopt);
}

TEST_F(ActivityMonitorTest, ImbalanceOfAnEarlierTaskDoesNotCount) {
  report_intervals(10, {1s, 1s, 100ms, 100ms}, /*exchange_count=*/1);
  EXPECT_EQ(monitor_.find_awaited_member(6s), 0);
  monitor_.record_task_start(now_);
  EXPECT_EQ(monitor_.find_awaited_member(6s), std::nullopt);
}

}  // namespace
}  // namespace parareal
