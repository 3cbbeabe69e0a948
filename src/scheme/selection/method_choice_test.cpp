#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/scheme_description.h"

namespace parareal {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST(FallbackTest, OneStepPerSliceIsSolvedSeriallyWithWarning) {
  for (const pb::Schedule schedule : {pb::SCHEDULE_THROUGHPUT, pb::SCHEDULE_LATENCY}) {
    const pb::Problem problem =
        make_test_problem({.step_count = 256, .slice_count = 256, .schedule = schedule});
    EXPECT_THAT(get_problem_warnings(problem),
                ElementsAre(AllOf(HasSubstr("steps=256"), HasSubstr("serial time"))));
    const InProcessRun run = *run_in_process(get_test_model(), problem);
    EXPECT_EQ(compute_work_ratio(problem, run.certificates), 1);
    EXPECT_EQ(run.certificates.back().error_bound(), 0);
  }
}

TEST(FallbackTest, LatencyScheduleOnTwoSlicesIsReplacedWithWarning) {
  const pb::Problem problem =
      make_test_problem({.slice_count = 2, .schedule = pb::SCHEDULE_LATENCY});
  EXPECT_FALSE(problem.scheme().has_latency());
  EXPECT_EQ(problem.scheme().coarse_solver_index(), 0);
  EXPECT_THAT(get_problem_warnings(problem), ElementsAre(HasSubstr("slices=2")));
}

TEST(FallbackTest, MiddleSolverRunsOnlyOnEnoughSlices) {
  for (const int slice_count : {4, 8}) {
    const pb::Problem problem =
        make_test_problem({.slice_count = slice_count,
                           .model_parameters = {make_boolean_parameter("middle_solver", true)}});
    EXPECT_EQ(problem.scheme().has_first_visit_solver_index(), slice_count == 8);
    EXPECT_THAT(get_problem_warnings(problem), IsEmpty());
  }
}

TEST(FallbackTest, SchemeTableDisablesFallback) {
  const pb::Problem problem =
      make_test_problem({.step_count = 8,
                         .schedule = pb::SCHEDULE_LATENCY,
                         .scheme_options = {make_text_parameter("method", "windowed")}});
  EXPECT_TRUE(problem.scheme().has_latency());
  EXPECT_EQ(problem.scheme().coarse_solver_index(), 0);
  EXPECT_THAT(get_problem_warnings(problem), IsEmpty());
}

}  // namespace
}  // namespace parareal
