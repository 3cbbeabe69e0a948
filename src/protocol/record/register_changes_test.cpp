#include "protocol/record/register_changes.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(RegisterChangesTest, FirstOutcomeWins) {
  pb::Register value;
  EXPECT_TRUE(set_outcome(value, pb::RUN_STATE_COMPLETE, /*wall_time_ms=*/5));
  EXPECT_FALSE(set_outcome(value, pb::RUN_STATE_CANCELLED, 6));
  EXPECT_TRUE(set_deleted(value, 7));
  EXPECT_FALSE(set_deleted(value, 8));
  EXPECT_EQ(value.summary().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(value.finished_at_ms(), 5);
}

}  // namespace
}  // namespace parareal
