#include "scheme/oracles/serial.h"

#include <gtest/gtest.h>

#include "scheme/oracles/test_model.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

class SerialTest : public testing::Test {
 protected:
  const pb::Problem problem_ = make_test_problem({.step_count = 1003, .slice_count = 7});
  std::unique_ptr<ModelInstance> model_ = *ModelInstance::create(get_test_model(), problem_, {});
};

TEST_F(SerialTest, SliceEndsEqualUnsplitSolve) {
  int callback_count = 0;
  const auto compare = [&](int slice_index, std::span<const double> state) -> Result<void> {
    EXPECT_EQ(slice_index, callback_count++);
    EXPECT_EQ(std::vector(state.begin(), state.end()),
              *solve_to_step(*model_, problem_, 1003 * (slice_index + 1) / 7));
    return {};
  };
  EXPECT_TRUE(solve_serially(*model_, problem_, compare));
  EXPECT_EQ(callback_count, 7);
}

TEST_F(SerialTest, AnyStepFollowsFromItsSliceStart) {
  for (const int64_t step_index : {0, 142, 143, 144, 1003}) {
    const StepRange range = get_step_range(problem_, find_slice_index(problem_, step_index));
    std::vector<double> state = *solve_to_step(*model_, problem_, range.first_step_index);
    ASSERT_TRUE(advance_within_slice(*model_, problem_, state, step_index));
    EXPECT_EQ(state, *solve_to_step(*model_, problem_, step_index));
  }
  EXPECT_EQ(solve_to_step(*model_, problem_, 1004).error().message,
            "step=1004 is invalid; expected 0 to 1003");
}

TEST_F(SerialTest, ContinuedRunEqualsOneLongRun) {
  const std::vector<double> state = *solve_to_step(*model_, problem_, 400);
  pb::Problem continuation = make_incomplete_test_problem({.step_count = 603});
  continuation.set_first_step_index(400);
  pb::ModelInput& input = *continuation.mutable_model()->add_inputs();
  input.set_name(kInitialStateInputName);
  input.add_shape(std::ssize(state));
  const std::vector<std::span<const double>> inputs = {state};
  const auto model = ModelInstance::create(get_test_model(), continuation, inputs);
  EXPECT_EQ(*solve_to_step(**model, continuation, 1003), *solve_to_step(*model_, problem_, 1003));
}

}  // namespace
}  // namespace parareal
