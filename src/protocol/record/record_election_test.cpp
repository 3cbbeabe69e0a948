#include "protocol/record/record_election.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

RecordContent make_record(const std::string& name, double error_bound) {
  RecordContent record;
  record.value.mutable_summary()->set_version(2);
  record.value.mutable_definition()->mutable_job()->set_name(name);
  record.slices[0].mutable_certificate()->set_error_bound(error_bound);
  return record;
}

TEST(RecordElectionTest, EachPartIsOutvotedByItself) {
  std::vector records{make_record("c", 1), make_record("a", 3), make_record("a", 1)};
  for (int count = 0; count < 3; ++count) {
    std::ranges::rotate(records, records.begin() + 1);
    RecordContent own = records[0];
    EXPECT_EQ(elect_record(own, std::span(records).subspan(1)), ElectionOutcome::kConfirmed);
    EXPECT_EQ(own.value.definition().job().name(), "a");
    EXPECT_EQ(own.slices[0].certificate().error_bound(), 1);
  }
}

TEST(RecordElectionTest, OnlyAVerifiedReplicaOutvotesAlone) {
  RecordContent own = make_record("c", 1);
  std::vector others{make_record("a", 1)};
  EXPECT_EQ(elect_record(own, others), ElectionOutcome::kTied);
  EXPECT_EQ(own.value.definition().job().name(), "c");
  others[0].is_verified = true;
  EXPECT_EQ(elect_record(own, others), ElectionOutcome::kConfirmed);
  EXPECT_EQ(own.value.definition().job().name(), "a");
}

TEST(RecordElectionTest, OlderReplicasOutvoteNoLaterVersionOrSlice) {
  RecordContent own = make_record("a", 1);
  const std::vector others{own, own};
  own.value.mutable_summary()->set_version(3);
  own.slices[1].set_revision(1);
  EXPECT_EQ(elect_record(own, others), ElectionOutcome::kUncontested);
  EXPECT_EQ(own.value.summary().version(), 3);
  EXPECT_EQ(own.slices.size(), 2);
}

}  // namespace
}  // namespace parareal
