#include "protocol/runs/space_backoff.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

// A state has one byte, and the empty disk 24.
class SpaceBackoffTest : public testing::Test {
 protected:
  static constexpr int64_t kDiskBytes = 24;

  void exhaust_disk(int64_t slice_bytes) {
    backoff.record_attempt(test.context.runtime, 0, kDiskBytes);
    backoff.record_exhaustion(test.context.runtime, 0, slice_bytes);
  }
  bool must_wait(int64_t free_bytes) const {
    return backoff.must_wait(test.context.runtime, 0, free_bytes, 1);
  }

  TestCluster test{1, 1};
  SpaceBackoff backoff;
};

TEST_F(SpaceBackoffTest, SliceThatFillsTheDiskWaitsForMoreSpaceOrTheDelay) {
  exhaust_disk(22);
  EXPECT_FALSE(must_wait(kDiskBytes));
  exhaust_disk(22);
  EXPECT_TRUE(must_wait(kDiskBytes));
  EXPECT_FALSE(must_wait(2 * kDiskBytes));
  test.advance_time({601});
  EXPECT_FALSE(must_wait(kDiskBytes));
}

TEST_F(SpaceBackoffTest, SliceThatAdvancesInEachAttemptDoesNotWait) {
  for (const int64_t slice_bytes : {12, 21, 22}) {
    exhaust_disk(slice_bytes);
    EXPECT_FALSE(must_wait(4));
  }
  exhaust_disk(21);
  EXPECT_TRUE(must_wait(4));
}

TEST_F(SpaceBackoffTest, SliceThatSharedTheDiskResumesOnceItFitsButNotForEver) {
  for (int count = 0; count < 2; ++count) exhaust_disk(8);
  EXPECT_TRUE(must_wait(8));
  EXPECT_FALSE(must_wait(kDiskBytes));
  for (int count = 0; count < 8; ++count) exhaust_disk(8);
  EXPECT_TRUE(must_wait(kDiskBytes));
}

TEST_F(SpaceBackoffTest, SliceIsRetriedThreeTimesOnceOtherRunsHaveLeft) {
  exhaust_disk(22);
  for (int count = 0; count < 4; ++count) {
    exhaust_disk(22);
    test.advance_time({20});
    backoff.record_sharing(test.context.runtime, /*is_shared=*/true);
    backoff.record_sharing(test.context.runtime, /*is_shared=*/false);
    EXPECT_TRUE(must_wait(kDiskBytes)) << "their blobs are still on the disk";
    test.advance_time({12});
    backoff.record_sharing(test.context.runtime, /*is_shared=*/false);
    EXPECT_EQ(must_wait(kDiskBytes), count == 3);
  }
}

TEST_F(SpaceBackoffTest, SliceThatNeverSharedTheDiskIsNotRetriedEarly) {
  for (int count = 0; count < 2; ++count) exhaust_disk(22);
  test.advance_time({20});
  backoff.record_sharing(test.context.runtime, /*is_shared=*/false);
  EXPECT_TRUE(must_wait(kDiskBytes));
}

}  // namespace
}  // namespace parareal
