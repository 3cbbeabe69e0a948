#include "scheme/problem/problem.h"

#include <gmock/gmock.h>

#include <cmath>
#include <string>

#include "scheme/certificate/certificate.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/test_model.h"
#include "scheme/selection/problem_completion.h"
#include "scheme/selection/scheme_description.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string get_refusal(pb::Problem problem, std::span<const std::span<const double>> inputs = {}) {
  const auto model = ModelInstance::create(get_test_model(), problem, inputs);
  if (!model) return model.error().message;
  const Result<void> status = complete_problem(**model, problem);
  return status ? "accepted" : status.error().message;
}

std::string get_refusal(const TestProblemOptions& options) {
  return get_refusal(make_incomplete_test_problem(options));
}

std::string get_model_refusal(const pb::ModelParameter& parameter) {
  return get_refusal({.model_parameters = {parameter}});
}

Digest get_digest(const TestProblemOptions& options) {
  return compute_problem_digest(make_test_problem(options));
}

TEST(ProblemTest, UnevenSlicesCoverEveryStepOnce) {
  pb::Problem problem = make_test_problem({.step_count = 2003, .slice_count = 17});
  problem.set_first_step_index(50);
  int64_t step_index = 50;
  for (int slice_index = 0; slice_index < 17; ++slice_index) {
    const StepRange range = get_step_range(problem, slice_index);
    EXPECT_EQ(range.first_step_index, step_index);
    EXPECT_EQ(find_slice_index(problem, step_index), slice_index);
    step_index += range.step_count;
    EXPECT_EQ(find_slice_index(problem, step_index - 1), slice_index);
  }
  EXPECT_EQ(step_index, 2053);
  EXPECT_EQ(find_slice_index(problem, 2053), 16);
}

TEST(ProblemTest, RefusalNamesKeyValueAndRange) {
  EXPECT_EQ(get_refusal({.step_count = 0}), "steps=0 is invalid; expected 1 to 1000000000000");
  EXPECT_EQ(get_refusal({.step_count = 7}),
            "slices=8 is invalid; expected 1 to 4096, and at most steps=7");
  EXPECT_THAT(get_refusal({.step_count = 9000, .slice_count = 4097}), HasSubstr("slices=4097"));
  EXPECT_THAT(get_refusal({.tolerance = -1}), HasSubstr("tolerance=-1"));
  EXPECT_THAT(get_refusal({.tolerance = std::nan("")}), HasSubstr("tolerance=nan"));
  EXPECT_EQ(get_model_refusal(make_number_parameter("rate", 2)),
            "model.rate=2 is invalid; expected a finite number in [0, 0.01]");
  EXPECT_THAT(get_model_refusal(make_text_parameter("rate", "0")), HasSubstr("model.rate=\"0\""));
  EXPECT_THAT(get_model_refusal(make_number_parameter("seed", 1.5)), HasSubstr("an integer"));
  EXPECT_THAT(get_model_refusal(make_number_parameter("seed", 0x1p53)), HasSubstr("an integer"));
  EXPECT_THAT(get_model_refusal(make_number_parameter("bounds", 1)), HasSubstr("true or false"));
  EXPECT_THAT(get_model_refusal(make_number_parameter("value_count", 3)), HasSubstr("is odd"));
  EXPECT_THAT(get_model_refusal(make_number_parameter("value_count", 1 << 29)),
              HasSubstr("at most 2 GiB"));
  EXPECT_THAT(get_model_refusal(make_number_parameter("Rate", 0)),
              HasSubstr("unknown key model.Rate=0; expected one of: bounds,"));
  EXPECT_THAT(get_refusal({.scheme_options = {make_text_parameter("coarse_solver", "exact")}}),
              HasSubstr("expected one of: large-step, paired"));
  EXPECT_THAT(get_refusal({.scheme_options = {make_number_parameter("windows", 4)}}),
              HasSubstr("unknown key scheme.windows"));
}

TEST(ProblemTest, UnreadOrMisshapenInputIsRefused) {
  pb::Problem problem = make_incomplete_test_problem();
  pb::ModelInput& input = *problem.mutable_model()->add_inputs();
  input.set_name("salinity");
  input.add_shape(3);
  const std::vector<double> values(3);
  const std::vector<std::span<const double>> inputs = {values};
  EXPECT_THAT(get_refusal(problem, inputs), HasSubstr("unknown input model.inputs.salinity"));
  input.set_name(kInitialStateInputName);
  EXPECT_EQ(get_refusal(problem, inputs), "model.inputs.initial_state has 3 values; expected 4");
  input.add_shape(2);
  EXPECT_THAT(get_refusal(problem, inputs), HasSubstr("expected shape=[3, 2]"));
  input.add_shape(int64_t{1} << 62);
  EXPECT_THAT(get_refusal(problem, inputs), HasSubstr("at most 16384 MiB"));
}

TEST(ProblemTest, OtherModelVersionIsRefused) {
  pb::Problem problem = make_test_problem();
  problem.mutable_model()->set_version("0");
  EXPECT_THAT(get_refusal(problem), HasSubstr("the job requires version=0"));
}

TEST(ProblemTest, DigestDependsOnlyOnValuesInEffect) {
  const pb::ModelParameter seed = make_number_parameter("seed", -0.0);
  const pb::ModelParameter rate = make_number_parameter("rate", 0.002);
  EXPECT_EQ(get_digest({.model_parameters = {seed, rate}}), get_digest({}));
  EXPECT_EQ(get_digest({.model_parameters = {rate, seed}}), get_digest({}));
  EXPECT_EQ(get_digest({.scheme_options = {make_boolean_parameter("adaptive_window", true)}}),
            get_digest({}));
  EXPECT_EQ(get_digest({.tolerance = -0.0}), get_digest({.tolerance = 0}));
  EXPECT_NE(get_digest({.model_parameters = {make_number_parameter("seed", 1)}}), get_digest({}));
  EXPECT_NE(get_digest({.scheme_options = {make_number_parameter("window", 3)}}), get_digest({}));
}

TEST(ProblemTest, CompletionIsIdempotent) {
  const pb::Problem expected = make_test_problem();
  pb::Problem problem = expected;
  ASSERT_TRUE(complete_problem(**ModelInstance::create(get_test_model(), problem, {}), problem));
  EXPECT_EQ(problem.SerializeAsString(), expected.SerializeAsString());
}

TEST(ProblemTest, BudgetIsRationedAndEndsAtTolerance) {
  const pb::Problem problem = make_test_problem(
      {.slice_count = 10, .scheme_options = {make_number_parameter("upfront_budget", 0.1)}});
  EXPECT_NEAR(get_budget(problem, 0), 1.9e-4, 1e-15);
  EXPECT_EQ(get_budget(problem, 9), 1e-3);
}

TEST(ProblemTest, ClientIsToldWhyRunIsSerial) {
  const auto get_warnings = [](const TestProblemOptions& options) {
    return get_problem_warnings(make_test_problem(options));
  };
  EXPECT_THAT(get_warnings({}), IsEmpty());
  EXPECT_THAT(get_warnings({.tolerance = 0}), ElementsAre(HasSubstr("tolerance=0")));
  EXPECT_THAT(get_warnings({.tolerance = 1e-13}), ElementsAre(HasSubstr("first 7 of 8 slices")));
  EXPECT_THAT(
      get_warnings({.model_parameters = {make_text_parameter("coarse_behavior", "absent")}}),
      ElementsAre(HasSubstr("no coarse solver")));
}

}  // namespace
}  // namespace parareal
