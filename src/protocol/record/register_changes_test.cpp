#include "protocol/record/register_changes.h"

#include <gtest/gtest.h>

#include <array>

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

TEST(RegisterChangesTest, RunInAnUnexpectedStateStaysUnchanged) {
  std::array<pb::ClientRequest, 3> requests;
  requests[0].mutable_delete_run()->add_expected_states("queued");
  requests[1].mutable_cancel_run()->add_expected_states("queued");
  requests[2].mutable_update_run()->add_expected_states("queued");
  requests[2].mutable_update_run()->mutable_control()->set_retention_days(1);
  for (const pb::ClientRequest& request : requests) {
    pb::Register value;
    EXPECT_FALSE(apply_run_request(value, request, /*wall_time_ms=*/5));
    EXPECT_EQ(check_run_request(value, request).error().code, ErrorCode::kConflict);
    value.mutable_summary()->set_awaits_start(true);
    EXPECT_TRUE(apply_run_request(value, request, 6));
    // A repetition succeeds, although the first attempt may have changed the state.
    EXPECT_FALSE(apply_run_request(value, request, 7));
    EXPECT_TRUE(value.summary().is_deleted() || check_run_request(value, request));
  }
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
