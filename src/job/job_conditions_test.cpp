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

pb::Job make_job_of_earlier_release(int64_t year_index) {
  pb::Job job = make_yearly_job(year_index);
  job.clear_state_description();
  job.mutable_problem()->mutable_output_plan()->mutable_clock()->clear_origin_year();
  return job;
}

// Continues `earlier_job` for four years, one at a time.
void expect_first_boundary(pb::Job earlier_job, int64_t expected_step_index) {
  for (int run_index = 0; run_index < 4; ++run_index) {
    pb::Job job = make_yearly_job(earlier_job.problem().first_step_index() / 365 + 1);
    *job.mutable_initial_state_description() = get_state_description(earlier_job);
    ASSERT_TRUE(consume_job_conditions(job));
    EXPECT_EQ(get_first_boundary(job), expected_step_index);
    earlier_job = job;
  }
}

TEST(JobConditionsTest, ChainKeepsThePeriodsOfItsFirstRun) {
  expect_first_boundary(make_yearly_job(0), 5 * 365L);
}

TEST(JobConditionsTest, PeriodsThatCountFromTheYearZeroAreNotExtended) {
  pb::Job job = make_yearly_job(4);
  *job.mutable_initial_state_description() = get_state_description(make_job_of_earlier_release(3));
  const Result<void> checked = consume_job_conditions(job);
  ASSERT_FALSE(checked);
  EXPECT_NE(checked.error().message.find("year 0"), std::string::npos);
}

TEST(JobConditionsTest, PeriodsCountFromTheStartYearUnlessAStoredPeriodHasEnded) {
  expect_first_boundary(make_job_of_earlier_release(2), 5 * 365L);
  pb::Job monthly_job = make_job_of_earlier_release(3);
  *monthly_job.mutable_problem()->mutable_output_request()->mutable_means() =
      parse_interval("month").value_or(pb::OutputInterval());
  expect_first_boundary(monthly_job, 5 * 365L);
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

TEST(JobConditionsTest, LargeCoordinatesMayDifferOnlyByRounding) {
  const auto describe_grid = [](double origin) {
    return describe_state(
        {{PARAREAL_FIELD_STATE, "heat", "K", "", {"y"}, {2}, {}},
         {PARAREAL_FIELD_COORDINATE, "y", "m", "", {"y"}, {2}, {origin, origin + 0.05}}},
        86400);
  };
  for (const double shift : {0.0, 1e-8, 0.1}) {
    pb::Job job;
    *job.mutable_initial_state_description() = describe_grid(5.4e6);
    *job.mutable_state_description() = describe_grid(5.4e6 + shift);
    EXPECT_EQ(static_cast<bool>(consume_job_conditions(job)), shift < 0.1) << shift;
  }
  // Release 0.5.0 stored no ranges.
  for (const double origin : {5.4e6, 0.0}) {
    for (const bool requires_ranges : {false, true}) {
      pb::Job job;
      *job.mutable_state_description() = describe_grid(origin);
      pb::StateDescription& earlier = *job.mutable_initial_state_description();
      earlier = describe_grid(origin);
      earlier.clear_coordinate_ranges();
      earlier.set_requires_coordinate_ranges(requires_ranges);
      EXPECT_EQ(static_cast<bool>(consume_job_conditions(job)), origin == 0 || !requires_ranges);
    }
  }
}

}  // namespace
}  // namespace parareal
