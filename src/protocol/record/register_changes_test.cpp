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

TEST(RegisterChangesTest, OnlyQueuedRunIsDequeued) {
  pb::Register value;
  value.mutable_definition()->mutable_job()->set_awaits_predecessor(true);
  pb::Register cancelled_value = value;
  ASSERT_TRUE(set_outcome(cancelled_value, pb::RUN_STATE_CANCELLED, /*wall_time_ms=*/5));
  pb::ClientRequest::DequeueRun request;
  request.mutable_problem()->set_tolerance(1);
  EXPECT_FALSE(dequeue_run(cancelled_value, request, 6));

  EXPECT_TRUE(dequeue_run(value, request, 6));
  request.mutable_problem()->set_tolerance(2);
  EXPECT_FALSE(dequeue_run(value, request, 7));
  request.mutable_failure();
  EXPECT_FALSE(dequeue_run(value, request, 8));
  EXPECT_EQ(value.summary().state(), pb::RUN_STATE_RUNNING);
  EXPECT_EQ(value.definition().job().problem().tolerance(), 1);
}

}  // namespace
}  // namespace parareal
