#include "protocol/scheduling/launch_limit.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

class LaunchLimitTest : public testing::Test {
 protected:
  // Starts as many of kSlotCount tasks as the limit allows. All fail unless `fitting_count` fit.
  // Returns the number that succeed.
  int run_tasks(int fitting_count) {
    const int count = std::min(limit_.get_limit(), kSlotCount);
    for (int index = 1; index <= count; ++index) limit_.record_start(index);
    for (int index = count; index > 0; --index) {
      count <= fitting_count ? limit_.record_success(kSlotCount)
                             : limit_.record_failure(runtime_, index, Duration(0));
    }
    return count <= fitting_count ? count : 0;
  }

  static constexpr int kSlotCount = 16;
  NullEnvironment environment_;
  Runtime runtime_{TestCluster::make_config(), environment_};
  LaunchLimit limit_;
};

TEST_F(LaunchLimitTest, TasksThatFitOneAtATimeRarelyFail) {
  int success_count = 0;
  for (int index = 0; index < 100; ++index) success_count += run_tasks(1);
  EXPECT_GT(success_count, 90);
}

TEST_F(LaunchLimitTest, AllSlotsAreUsedSoonAfterOneFailure) {
  run_tasks(0);
  for (int index = 0; index < 3; ++index) run_tasks(kSlotCount);
  EXPECT_EQ(run_tasks(kSlotCount), kSlotCount);
}

TEST_F(LaunchLimitTest, DirectoryThatIsFullAnywayLeavesNoLimit) {
  for (int index = 0; index < 5; ++index) run_tasks(0);
  EXPECT_EQ(run_tasks(kSlotCount), kSlotCount);
}

}  // namespace
}  // namespace parareal
