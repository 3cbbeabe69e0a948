#include "scheme/model/task_execution.h"

#include <gmock/gmock.h>

#include <vector>

#include "common/digest.h"
#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using State = std::vector<double>;

constexpr int kPairedSolverIndex = 1;

TaskOutput execute(pb::TaskKind kind, const std::vector<State>& inputs, int solver_index = 0,
                   int slice_index = 0) {
  const pb::Problem problem = make_test_problem();
  const std::vector<std::span<const double>> spans(inputs.begin(), inputs.end());
  return execute_task(**ModelInstance::create(get_test_model(), problem, {}), problem,
                      make_chain_task(kind, slice_index, {}, solver_index), spans);
}

TEST(TaskExecutionTest, ResultDescribesItsArraysAndWork) {
  const TaskOutput output = execute(pb::TASK_KIND_FINE, {{1, 2, 3, 4}});
  ASSERT_EQ(output.arrays.size(), 1);
  EXPECT_EQ(output.result.outputs(0).digest(), compute_digest(output.arrays[0]));
  EXPECT_EQ(output.result.outputs(0).size_bytes(), 32);
  EXPECT_EQ(output.result.work(), 100);
}

TEST(TaskExecutionTest, CorrectionIsClampedToRangeAndCostsThreePasses) {
  const TaskOutput output =
      execute(pb::TASK_KIND_CORRECTION, {{1, 60, -60, 0}, {5, 9, 0, 0}, {3, 0, 9, 0}});
  EXPECT_THAT(output.arrays, ElementsAre(State{3, 64, -64, 0}));
  EXPECT_DOUBLE_EQ(output.result.work(), 3 * 3.0 / 270);
}

TEST(TaskExecutionTest, LiftKeepsDetailOfEstimate) {
  EXPECT_THAT(execute(pb::TASK_KIND_LIFT, {{10, 20}, {1, 3, 4, 8}}, kPairedSolverIndex).arrays,
              ElementsAre(State{9, 11, 18, 22}));
}

TEST(TaskExecutionTest, ReducedStepWithDefectReproducesEstimate) {
  const State defect =
      execute(pb::TASK_KIND_REDUCED_DEFECT, {{1, 3, 4, 8}, {5, 7, 8, 10}}, kPairedSolverIndex)
          .arrays.at(0);
  EXPECT_THAT(
      execute(pb::TASK_KIND_REDUCED_STEP, {{2, 6}, defect}, kPairedSolverIndex).arrays.at(0),
      ElementsAre(testing::DoubleEq(6), testing::DoubleEq(9)));
}

TEST(TaskExecutionTest, BadInputIsFailedValue) {
  const auto get_failure = [](const TaskOutput& output) {
    EXPECT_TRUE(output.arrays.empty() && output.result.outputs().empty());
    return output.result.failure();
  };
  const State state = {1, 2, 3, 4};
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_FINE, {{1, 2, 3, 65}})), HasSubstr("[-64, 64]"));
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_FINE, {{1, 2}})), HasSubstr("of 4 values"));
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_FINE, {state}, 0, 8)), HasSubstr("slice_index=8"));
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_COARSE, {state}, 7)), HasSubstr("solver_index=7"));
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_RESTRICT, {state})), HasSubstr("reduced state"));
  EXPECT_THAT(get_failure(execute(pb::TASK_KIND_LIFT, {state}, kPairedSolverIndex)),
              HasSubstr("reduced state"));
  EXPECT_THAT(get_failure(execute(static_cast<pb::TaskKind>(99), {})), HasSubstr("kind=99"));
}

}  // namespace
}  // namespace parareal
