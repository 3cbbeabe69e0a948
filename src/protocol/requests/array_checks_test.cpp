#include <gtest/gtest.h>

#include "protocol/requests/run_retry.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

TEST(ArrayChecksTest, RetryOfAnUncheckedRunChecksTheSlicesThatItSolves) {
  pb::Problem problem;
  problem.set_first_step_index(100);
  problem.set_step_count(40);
  problem.set_slice_count(4);
  problem.mutable_scheme();
  problem.mutable_model()->mutable_bundle();
  const Digest digest = compute_problem_digest(problem);
  // The second retry imports slices that the first has checked.
  for (const int reused_slice_count : {2, 3}) {
    enable_array_checks(reused_slice_count, problem);
    EXPECT_TRUE(problem.scheme().checks_model_arrays());
    EXPECT_EQ(problem.scheme().first_checked_step_index(), 120);
    EXPECT_EQ(compute_problem_digest(problem), digest);
  }
  enable_array_checks(0, problem);
  EXPECT_EQ(problem.scheme().first_checked_step_index(), 0);
}

}  // namespace
}  // namespace parareal
