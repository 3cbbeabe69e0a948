#include "model_check/model_check.h"

#include <gmock/gmock.h>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"

namespace parareal::model_check {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Report check_test_problem(const PararealModel& model,
                          const std::vector<pb::ModelParameter>& parameters = {}) {
  return *check_model(model, make_incomplete_test_problem({.model_parameters = parameters}), {});
}

std::vector<std::string> list_failures(const Report& report) {
  std::vector<std::string> names;
  for (const Finding& finding : report.findings) {
    if (finding.verdict == Verdict::kFailed) names.push_back(finding.name);
  }
  return names;
}

TEST(ModelCheckTest, CorrectModelPassesWithTheWorkRatioOfItsRun) {
  const Report report = check_test_problem(get_test_model());
  EXPECT_THAT(list_failures(report), IsEmpty());
  const pb::Problem problem = make_test_problem();
  ASSERT_TRUE(report.prediction);
  EXPECT_EQ(report.prediction->work_ratio,
            compute_work_ratio(problem, run_in_process(get_test_model(), problem)->certificates));
  ASSERT_EQ(report.coarse_solvers.size(), 2);
  EXPECT_NEAR(report.coarse_solvers[0].cost_ratio, 0.1, 1e-12);
  EXPECT_GT(report.coarse_solvers[0].max_defect, 0);
}

TEST(ModelCheckTest, UsesOnlyTheRequestedSlices) {
  const Report report =
      *check_model(get_test_model(), make_incomplete_test_problem(), {}, {.slice_count = 3});
  EXPECT_EQ(report.prediction.value().slice_count, 3);
}

TEST(ModelCheckTest, DetectsAClockInGlobalState) {
  static int64_t step_index = 0;
  PararealModel model = get_test_model();
  model.advance_fine = [](void* instance, double* state, int64_t, int64_t step_count) {
    step_index += step_count;
    return get_test_model().advance_fine(instance, state, step_index - step_count, step_count);
  };
  EXPECT_THAT(list_failures(check_test_problem(model)), testing::Contains("repeatability"));
}

TEST(ModelCheckTest, DetectsASolverThatDiffersInOneOfSeveralInstances) {
  static int instance_count = 0;
  PararealModel fine_model = get_test_model();
  fine_model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    ++instance_count;
    return get_test_model().create(config, info, instance);
  };
  PararealModel coarse_model = fine_model;
  fine_model.advance_fine = [](void* instance, double* state, auto... arguments) {
    if (instance_count == 7) state[0] += 1e-9;
    return get_test_model().advance_fine(instance, state, arguments...);
  };
  coarse_model.advance_coarse = [](void* instance, int32_t index, double* state,
                                   auto... arguments) {
    if (instance_count == 7) state[0] += 1e-9;
    return get_test_model().advance_coarse(instance, index, state, arguments...);
  };
  for (const PararealModel& model : {fine_model, coarse_model}) {
    instance_count = 0;
    EXPECT_THAT(list_failures(check_test_problem(model)), ElementsAre("processes"));
  }
}

TEST(ModelCheckTest, DetectsAnIncompleteInitialState) {
  PararealModel model = get_test_model();
  model.write_initial_state = [](void*, double* state) {
    state[0] = 0.5;
    return 0;
  };
  EXPECT_THAT(list_failures(check_test_problem(model)), ElementsAre("repeatability"));
}

TEST(ModelCheckTest, DetectsARestartInSinglePrecision) {
  PararealModel model = get_test_model();
  model.advance_fine = [](void* instance, double* state, int64_t first_step_index,
                          int64_t step_count) {
    state[0] = static_cast<float>(state[0]);
    return get_test_model().advance_fine(instance, state, first_step_index, step_count);
  };
  EXPECT_THAT(list_failures(check_test_problem(model)), ElementsAre("split"));
}

TEST(ModelCheckTest, DetectsAFalseLipschitzBound) {
  const Report report =
      check_test_problem(get_test_model(), {make_number_parameter("growth", 1.0021)});
  EXPECT_THAT(list_failures(report), ElementsAre("error_bounds"));
  EXPECT_GT(report.max_growth, 1);
  EXPECT_FALSE(report.prediction);
}

TEST(ModelCheckTest, DetectsATrajectoryOutsideTheDeclaredRange) {
  PararealModel model = get_test_model();
  model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
    const int32_t status = get_test_model().create(config, info, instance);
    info->minimum_value = -1e-9;
    info->maximum_value = 1e-9;
    return status;
  };
  EXPECT_THAT(list_failures(check_test_problem(model)), testing::Contains("value_range"));
}

TEST(ModelCheckTest, DetectsAFailingCoarseSolver) {
  for (const char* behavior : {"nan", "error"}) {
    const Report report =
        check_test_problem(get_test_model(), {make_text_parameter("coarse_behavior", behavior)});
    EXPECT_THAT(list_failures(report), ElementsAre("coarse_solvers")) << behavior;
  }
}

TEST(ModelCheckTest, ModelWithoutBoundsPassesWithNoSpeedup) {
  const Report report =
      check_test_problem(get_test_model(), {make_boolean_parameter("bounds", false)});
  EXPECT_THAT(list_failures(report), IsEmpty());
  EXPECT_THAT(report.warnings, ElementsAre(testing::HasSubstr("serial time")));
  EXPECT_NEAR(report.prediction.value().ideal_speedup, 1, 1e-9);
}

}  // namespace
}  // namespace parareal::model_check
