#include "job/job_conditions.h"

#include <gtest/gtest.h>

#include "scheme/model/state_description.h"
#include "scheme/output/interval.h"
#include "scheme/output/output_plan.h"

namespace parareal {
namespace {

// One year of daily steps from the year 1 on, with means of five years.
pb::Job make_yearly_job(int64_t year_index) {
  const std::vector<ModelField> fields{{PARAREAL_FIELD_STATE, "heat", "", "", {"x"}, {2}, {}}};
  pb::Job job;
  pb::Problem& problem = *job.mutable_problem();
  problem.set_first_step_index(365 * year_index);
  problem.set_step_count(365);
  problem.set_slice_count(1);
  problem.mutable_output_request()->mutable_means()->set_unit(pb::OutputInterval::UNIT_YEAR);
  problem.mutable_output_request()->mutable_means()->set_count(5);
  problem.mutable_output_request()->mutable_sampling()->set_count(1);
  EXPECT_TRUE(complete_output_plan(fields, 86400, problem));
  *job.mutable_state_description() = describe_state(fields, 86400);
  return job;
}

int64_t get_first_boundary(const pb::Job& job) {
  return PeriodGrid(job.problem().output_request().means(), job.problem().output_plan().clock())
      .get_boundary(1);
}

TEST(JobConditionsTest, ChainKeepsThePeriodsOfItsFirstRun) {
  for (const bool is_from_earlier_release : {false, true}) {
    pb::Job earlier_job = make_yearly_job(0);
    if (is_from_earlier_release) {
      earlier_job.clear_state_description();
      earlier_job.mutable_problem()->mutable_output_plan()->mutable_clock()->clear_origin_year();
    }
    for (const int year_index : {1, 2}) {
      pb::Job job = make_yearly_job(year_index);
      *job.mutable_initial_state_description() = get_state_description(earlier_job);
      ASSERT_TRUE(consume_job_conditions(job));
      EXPECT_EQ(get_first_boundary(job), (is_from_earlier_release ? 4 : 5) * 365);
      earlier_job = job;
    }
  }
}

TEST(JobConditionsTest, OnlyPluginChainOfEarlierReleaseInheritsThreadVariables) {
  pb::Job job;
  job.mutable_problem()->mutable_model()->set_name("ocean-heat");
  EXPECT_FALSE(inherits_thread_variables(job));
  job.mutable_problem()->mutable_model()->set_name("slab");
  EXPECT_TRUE(inherits_thread_variables(job));
  job.mutable_state_description()->mutable_fingerprint();
  EXPECT_FALSE(inherits_thread_variables(job));
  job.mutable_problem()->set_inherits_thread_variables(true);
  EXPECT_TRUE(inherits_thread_variables(job));
}

TEST(JobConditionsTest, StoredUnitsOfAnOnlyVariableAreCompared) {
  const pb::StateDescription description =
      describe_state({{PARAREAL_FIELD_STATE, "heat", "K", "", {"x"}, {2}, {}}}, 86400);
  for (const pb::StateDescription& derived : {description, pb::StateDescription()}) {
    for (const std::string units : {"", "K", "degC"}) {
      pb::Problem stored_problem;
      stored_problem.set_state_units(units);
      pb::Job job;
      *job.mutable_state_description() = description;
      *job.mutable_initial_state_description() = describe_stored_state(stored_problem, derived);
      EXPECT_EQ(static_cast<bool>(consume_job_conditions(job)), units != "degC") << units;
    }
  }
}

}  // namespace
}  // namespace parareal
