#include "protocol/queue/index_entry.h"

#include <gtest/gtest.h>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

pb::Register make_register(int64_t model_memory_bytes) {
  pb::Register value;
  value.mutable_summary()->set_version(1);
  pb::Problem& problem = *value.mutable_definition()->mutable_job()->mutable_problem();
  problem.set_state_size_bytes(1000);
  problem.set_model_memory_bytes(model_memory_bytes);
  update_index_entry(value);
  return value;
}

pb::Problem parse_requirements(const pb::Register& value) {
  pb::Problem problem;
  EXPECT_TRUE(problem.ParseFromString(value.summary().index_entry().requirements()));
  return problem;
}

TEST(IndexEntryTest, RequirementsNeedTheMemoryOfTheJob) {
  for (const int64_t model_memory_bytes : {0, 10, 1'000'000}) {
    const pb::Register value = make_register(model_memory_bytes);
    EXPECT_EQ(get_required_memory_bytes(parse_requirements(value)),
              get_required_memory_bytes(value.definition().job().problem()));
    EXPECT_FALSE(has_incomplete_index_entry(value));
  }
}

TEST(IndexEntryTest, SampleOfAnUpdateSetsTheNominalWork) {
  pb::Register value = make_register(0);
  value.mutable_definition()->mutable_job()->mutable_problem()->set_step_count(10);
  value.mutable_summary()->mutable_control()->set_sampled_step_s(2);
  update_index_entry(value);
  EXPECT_EQ(value.summary().index_entry().nominal_work(), 20e6);
}

TEST(IndexEntryTest, StoredEntryWithoutTheMemoryIsIncompleteUntilItsUpdate) {
  pb::Register value = make_register(10);
  *value.mutable_summary() = make_register(0).summary();
  EXPECT_TRUE(has_incomplete_index_entry(value));
  update_index_entry(value);
  EXPECT_FALSE(has_incomplete_index_entry(value));
}

TEST(IndexEntryTest, StoredFailureLacksItsCodeUntilItsUpdate) {
  pb::Register value = make_register(0);
  value.mutable_summary()->set_state(pb::RUN_STATE_FAILED);
  EXPECT_TRUE(lacks_failure_code(value.summary()));
  update_index_entry(value);
  EXPECT_FALSE(lacks_failure_code(value.summary()));
  value.mutable_summary()->set_is_deleted(true);
  update_index_entry(value);
  EXPECT_FALSE(lacks_failure_code(value.summary()));
}

}  // namespace
}  // namespace parareal
