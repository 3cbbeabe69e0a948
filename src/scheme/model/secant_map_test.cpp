#include "scheme/model/secant_map.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "scheme/model/task_execution.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

using State = std::vector<double>;

// Odd, and longer than a sketch.
constexpr size_t kValueCount = 5001;

State draw_state(uint64_t seed) {
  std::mt19937_64 random(seed);
  State state(kValueCount);
  for (double& value : state) value = std::ldexp(static_cast<double>(random()), -64);
  return state;
}

// Half of the sum of each value and its left neighbour.
State apply_operator(const State& change) {
  State response(kValueCount);
  for (size_t index = 1; index < kValueCount; ++index)
    response[index] = (change[index] + change[index - 1]) / 2;
  return response;
}

class SecantMapTest : public testing::Test {
 protected:
  SecantProjection project_change(const State& change) {
    return {problem_, compute_sketch(problem_, change, State(kValueCount)), pair_spans_};
  }

  SecantFit add_pair(const State& change, State response) {
    const SecantProjection projection = project_change(change);
    projection.add_response(response, -1);
    SecantFit fit = projection.fit_pair(response);
    if (!fit.pair.empty()) pair_spans_.emplace_back(pairs_.emplace_back(fit.pair));
    return fit;
  }

  pb::Problem problem_;
  std::vector<State> pairs_;
  std::vector<std::span<const double>> pair_spans_;
};

TEST_F(SecantMapTest, MapReproducesLinearOperatorInTheSpanOfItsPairs) {
  State change(kValueCount);
  for (const int seed : {1, 2, 3}) {
    const State state = draw_state(seed);
    const SecantFit fit = add_pair(state, apply_operator(state));
    EXPECT_EQ(fit.pair.size(), get_pair_length(kValueCount));
    EXPECT_TRUE(is_within_range(fit.pair));
    for (size_t index = 0; index < kValueCount; ++index) change[index] += seed * state[index];
  }
  const SecantProjection projection = project_change(change);
  EXPECT_LT(projection.get_residual_norm(), 1e-10);
  State response(kValueCount);
  projection.add_response(response, 1);
  EXPECT_LT(compute_distance(response, apply_operator(change)), 1e-5);
  EXPECT_GT(project_change(draw_state(4)).get_residual_norm(), 10);
}

TEST_F(SecantMapTest, SketchPreservesNormOfSmoothChange) {
  EXPECT_NEAR(project_change(State(kValueCount, 1)).get_residual_norm() / std::sqrt(kValueCount), 1,
              0.1);
}

TEST_F(SecantMapTest, ErrorInsideTheSpanGivesLargeFactorAndNoPair) {
  const State change = draw_state(1);
  add_pair(change, apply_operator(change));
  const SecantFit fit = add_pair(change, draw_state(2));
  EXPECT_GT(fit.error_factor, 1e6);
  EXPECT_TRUE(fit.pair.empty());
}

TEST_F(SecantMapTest, VariableScalesKeepResponsesWithinTheRangeOfFloats) {
  problem_.set_tolerance(1);
  pb::VariableTolerance& tolerance = *problem_.add_variable_tolerances();
  tolerance.set_name("small");
  tolerance.set_tolerance(0x1p-200);
  for (const auto& [name, value_count] : {std::pair("large", 2001), std::pair("small", 3000)}) {
    problem_.add_state_variables()->set_name(name);
    problem_.mutable_state_variables()->rbegin()->add_shape(value_count);
  }
  State change = draw_state(1);
  for (double& value : std::span(change).subspan(2001)) value *= 0x1p-200;
  add_pair(change, change);
  State response(kValueCount);
  project_change(change).add_response(response, 1);
  for (size_t index = 0; index < kValueCount; ++index)
    ASSERT_NEAR(response[index] / change[index], 1, 1e-6) << "index=" << index;
}

TEST(SecantTaskTest, InputOfAnotherLengthIsAFailedValue) {
  const pb::Problem problem = make_test_problem();
  const std::unique_ptr<ModelInstance> model =
      *ModelInstance::create(get_test_model(), problem, {});
  const State state{1, 2, 3, 4};
  for (const pb::TaskKind kind :
       {pb::TASK_KIND_SKETCH, pb::TASK_KIND_SECANT_STEP, pb::TASK_KIND_SECANT_FIT}) {
    for (const size_t input_count : {1, 4}) {
      const std::vector<std::span<const double>> inputs(input_count, state);
      EXPECT_THAT(
          execute_task(*model, problem, make_chain_task(kind, 0, {}), inputs).result.failure(),
          testing::HasSubstr("do not fit"));
    }
  }
}

}  // namespace
}  // namespace parareal
