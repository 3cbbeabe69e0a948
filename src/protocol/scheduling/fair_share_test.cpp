#include "protocol/scheduling/fair_share.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(FairShareTest, OwnerWhoIsAlwaysMoreUrgentGetsAtMostTwoThirds) {
  FairShare shares;
  int first_count = 0;
  for (int index = 0; index < 300; ++index) {
    shares.record_demand("second");
    const bool is_first = !shares.is_over_share("first");
    shares.record_solve(is_first ? "first" : "second");
    first_count += is_first;
  }
  EXPECT_GE(first_count, 150);
  EXPECT_LE(first_count, 200);
}

TEST(FairShareTest, OwnerIsOverShareOnlyWhileAnotherCompetes) {
  FairShare shares;
  shares.record_demand("departed");
  for (int index = 0; index < 50; ++index) shares.record_solve("busy");
  EXPECT_FALSE(shares.is_over_share("busy"));
  shares.record_demand("new");
  EXPECT_TRUE(shares.is_over_share("busy"));
  EXPECT_FALSE(shares.is_over_share("new"));
}

TEST(FairShareTest, ShortSolvesCountByTheirWeight) {
  FairShare shares;
  for (int index = 0; index < 50; ++index) {
    shares.record_solve("long");
    for (int count = 0; count < 10; ++count) shares.record_solve("short", /*weight=*/0.1);
  }
  EXPECT_FALSE(shares.is_over_share("short"));
  EXPECT_FALSE(shares.is_over_share("long"));
}

}  // namespace
}  // namespace parareal
