#include "protocol/slices/slice_log.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

bool has_conflict(const std::string& first_failure, const std::string& second_failure) {
  SliceLog log({});
  pb::TaskRecord record;
  for (const std::string& failure : {first_failure, second_failure}) {
    record.mutable_result()->set_failure(failure);
    log.add_result(record);
    log.add_predecessor_result(record);
  }
  return log.has_conflict();
}

TEST(SliceLogTest, FailuresWithDifferentModelOutputDoNotConflict) {
  EXPECT_FALSE(has_conflict("status=1; its output ends with \"12:00:01\"", "status=1"));
}

TEST(SliceLogTest, EvidenceOfTheSplitCheckDoesNotConflict) {
  pb::StoredSlice stored;
  stored.set_slice_index(1);
  SliceLog log(stored);
  pb::SliceMessage message;
  pb::TaskRecord record;
  for (const char* evidence : {"", "compared"}) {
    message.set_restart_evidence(evidence);
    record.mutable_result()->set_restart_evidence(evidence);
    log.add_input(0, message);
    log.add_result(record);
  }
  EXPECT_FALSE(log.has_conflict());
  message.set_error_bound(1);
  log.add_input(0, message);
  EXPECT_TRUE(log.has_conflict());
}

TEST(SliceLogTest, FailureConflictsWithSuccess) {
  EXPECT_TRUE(has_conflict("status=1", ""));
  EXPECT_TRUE(has_conflict("", "status=1"));
}

}  // namespace
}  // namespace parareal
