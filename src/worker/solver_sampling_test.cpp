#include "worker/solver_sampling.h"

#include <gtest/gtest.h>

#include <thread>

#include "scheme/model/model_instance.h"
#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

TEST(SolverSamplingTest, BlockingModelIsTimedOnAFewStepsOfALongSlice) {
  static int64_t total_step_count = 0;
  PararealModel model = get_test_model();
  model.advance_fine = [](void*, double*, int64_t, int64_t step_count) -> int32_t {
    total_step_count += step_count;
    std::this_thread::sleep_for(step_count * std::chrono::milliseconds(10));
    return 0;
  };
  const pb::Problem problem = make_test_problem({.step_count = 80000, .slice_count = 8});
  const Result<SolverSample> sample =
      sample_solvers(**ModelInstance::create(model, problem, {}), problem);
  ASSERT_TRUE(sample);
  // The CPU time is a thousandth of this.
  EXPECT_GT(sample->fine_step_s, 0.001);
  EXPECT_GT(sample->coarse_work_s, 0);
  EXPECT_LT(total_step_count, 1000);
}

}  // namespace
}  // namespace parareal
