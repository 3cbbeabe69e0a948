#include "common/cost_model.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

constexpr int64_t kSizeBytes = 16'000'000;

TEST(CostModelTest, TransferTimeFollowsTheLatestTransfers) {
  TransferRateEstimator estimator;
  for (const double time_s : {2.0, 0.01}) {
    for (int index = 0; index < 10; ++index) estimator.record_transfer(kSizeBytes, time_s);
    EXPECT_DOUBLE_EQ(estimate_transfer_time_s(kSizeBytes, estimator.get_bytes_per_s()), time_s);
  }
}

TEST(CostModelTest, TransferThatSpansAnOutageIsIgnored) {
  TransferRateEstimator estimator;
  estimator.record_transfer(kSizeBytes, 600);
  EXPECT_EQ(estimator.get_bytes_per_s(), kDefaultTransferBytesPerS);
  for (int index = 0; index < 2; ++index) estimator.record_transfer(kSizeBytes, 0.5);
  EXPECT_DOUBLE_EQ(estimate_transfer_time_s(kSizeBytes, estimator.get_bytes_per_s()), 0.5);
}

TEST(CostModelTest, ShortStepsLimitTheGang) {
  EXPECT_EQ(estimate_gang_efficiency(1, 1e-6, /*is_coarse=*/false), 1);
  EXPECT_EQ(estimate_useful_gang_size(256, 1e-6, /*is_coarse=*/false), 1);
  EXPECT_EQ(estimate_useful_gang_size(256, 1, /*is_coarse=*/false), 256);
  EXPECT_EQ(estimate_useful_gang_size(0, 1, /*is_coarse=*/false), 1);
}

}  // namespace
}  // namespace parareal
