#include "scheme/selection/method_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/method.h"
#include "scheme/selection/problem_completion.h"
#include "scheme/selection/scheme_description.h"

namespace parareal {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST(MethodChoiceTest, OneStepPerSliceIsSolvedSeriallyWithWarning) {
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

// Chooses as if the test model could split its fine solver and `split_solver_indexes`.
pb::Problem make_split_problem(const TestProblemOptions& options, int max_tile_count = 1024,
                               const std::vector<int>& split_solver_indexes = {0, 2},
                               const PararealModel& base_model = get_test_model()) {
  pb::Problem problem = make_test_problem(options);
  problem.set_max_tile_count(max_tile_count);
  problem.mutable_split_solver_indexes()->Assign(split_solver_indexes.begin(),
                                                 split_solver_indexes.end());
  PararealModel model = base_model;
  model.estimate_coarse = [](void*, int32_t solver_index, int64_t, int64_t step_count, double* work,
                             double* defect) {
    *work = 20 + (solver_index == 2 ? 0.165 : 0.05) * static_cast<double>(step_count);
    *defect = solver_index == 2 ? 1e-6 : 1e-2;
    return 0;
  };
  *problem.mutable_scheme() =
      *choose_scheme_parameters(**ModelInstance::create(model, problem, {}), problem);
  return problem;
}

TestProblemOptions make_options(int slice_step_count, double tolerance) {
  return {.step_count = int64_t{256} * slice_step_count,
          .slice_count = 256,
          .tolerance = tolerance,
          .model_parameters = {make_boolean_parameter("middle_solver", true)}};
}

TEST(MethodChoiceTest, SplitModelUsesPararealWithinWorkLimit) {
  const pb::Problem problem = make_split_problem(make_options(100, 1e-3));
  EXPECT_EQ(get_method(problem), Method::kSingleSweep);
  EXPECT_NEAR(problem.scheme().predicted_work_ratio(), 1.19, 1e-3);
  EXPECT_NEAR(problem.scheme().predicted_chain_ratio(), 0.19, 1e-3);
  EXPECT_THAT(describe_reason(problem), HasSubstr("1.19 times the serial work, within"));
  EXPECT_EQ(describe_solvers(problem).front().name, "small-step");
}

TEST(MethodChoiceTest, SplitModelIsOtherwiseSequential) {
  for (const auto& [problem, expected_reason] :
       {std::pair(make_split_problem(make_options(50, 1e-3)), "1.22 times the serial work, above"),
        std::pair(make_split_problem(make_options(100, 1e-5)), "above the limit"),
        std::pair(make_split_problem(make_options(100, 0)), "tolerance=0"),
        std::pair(make_split_problem(make_options(100, 1e-3), 1024, {}),
                  "not its coarse solver")}) {
    EXPECT_EQ(get_method(problem), Method::kSequential);
    EXPECT_EQ(problem.scheme().predicted_work_ratio(), 1);
    EXPECT_THAT(describe_reason(problem), HasSubstr(expected_reason));
    EXPECT_EQ(get_problem_warnings(problem).size(), problem.tolerance() == 0 ? 1 : 0);
  }
}

TEST(MethodChoiceTest, DeclaredTimeFactorEntersWorkLimit) {
  PararealModel model = get_test_model();
  model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    info->coarse_time_factor = 1.1;
    return get_test_model().create(config, info, instance);
  };
  const pb::Problem costly = make_split_problem(make_options(100, 1e-3), 1024, {0, 2}, model);
  EXPECT_EQ(get_method(costly), Method::kSequential);
  EXPECT_THAT(describe_reason(costly),
              HasSubstr("1.19 times the serial work and 1.21 times its CPU time, above"));
  const pb::Problem cheap = make_split_problem(make_options(1000, 1e-3), 1024, {0, 2}, model);
  EXPECT_EQ(get_method(cheap), Method::kSingleSweep);
  EXPECT_EQ(cheap.scheme().coarse_time_factor(), 1.1);
}

TEST(MethodChoiceTest, SplitModelIsSequentialIfOneMissWouldExceedWorkLimit) {
  TestProblemOptions options = make_options(1000, 1e-3);
  options.slice_count = 6;
  EXPECT_EQ(get_method(make_split_problem(options)), Method::kSequential);
  EXPECT_THAT(describe_reason(make_split_problem(options)), HasSubstr("with slices=6"));
  options.slice_count = 7;
  EXPECT_EQ(get_method(make_split_problem(options)), Method::kSingleSweep);
}

TEST(MethodChoiceTest, LatencyScheduleIsSequentialOnlyOnLargeGang) {
  TestProblemOptions options = make_options(1000, 1e-3);
  options.schedule = pb::SCHEDULE_LATENCY;
  EXPECT_EQ(get_method(make_split_problem(options, 1024)), Method::kSequential);
  EXPECT_NE(get_method(make_split_problem(options, 4)), Method::kSequential);
}

TEST(MethodChoiceTest, TwoSlicesAreTooFewForTwoFineSolvesEach) {
  EXPECT_THAT(get_problem_warnings(make_test_problem({.slice_count = 2})),
              ElementsAre(HasSubstr("slices=2")));
  EXPECT_EQ(get_method(make_test_problem({.slice_count = 4})), Method::kWindowed);
}

TEST(MethodChoiceTest, CostlyCoarseSolverSelectsSecantMethod) {
  PararealModel model = get_test_model();
  model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    const int32_t status = get_test_model().create(config, info, instance);
    info->coarse_solvers[0].relative_cost = config->get_number(config, "cost", 0, 0, 1);
    return status;
  };
  const auto choose_method = [&](double cost, int slice_count) {
    pb::Problem problem =
        make_incomplete_test_problem({.step_count = int64_t{400} * slice_count,
                                      .slice_count = slice_count,
                                      .model_parameters = {make_number_parameter("cost", cost)}});
    EXPECT_TRUE(complete_problem(**ModelInstance::create(model, problem, {}), problem));
    return get_method(problem);
  };
  EXPECT_EQ(choose_method(0.5, 512), Method::kSecant);
  EXPECT_EQ(choose_method(0.2, 32), Method::kSecant);
  EXPECT_EQ(choose_method(0.05, 512), Method::kMultilevel);
  EXPECT_EQ(choose_method(0.2, 8), Method::kWindowed);
}

TEST(MethodChoiceTest, SchemeTableSelectsEachMethod) {
  for (int index = 0; index < kMethodCount; ++index) {
    const auto method = static_cast<Method>(index);
    const pb::Problem problem = make_test_problem(
        {.scheme_options = {make_text_parameter("method", get_method_name(method))}});
    EXPECT_EQ(get_method(problem), method);
    EXPECT_THAT(get_problem_warnings(problem), IsEmpty());
  }
}

TEST(MethodChoiceTest, SchemeTableOverridesPrediction) {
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
