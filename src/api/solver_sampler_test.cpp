#include "api/solver_sampler.h"

#include <gtest/gtest.h>

namespace parareal::api {
namespace {

TEST(SampleSelectionTest, BundledJobsWithMuchLongerSlicesGetTheirOwnSample) {
  pb::Job job;
  job.mutable_problem()->mutable_model()->mutable_bundle()->set_digest("bundle");
  job.mutable_problem()->set_slice_count(1);
  job.mutable_problem()->set_step_count(1);
  SampleSelection selection;
  for (int index = 0; index < 64; ++index) selection.add_job(job);
  EXPECT_FALSE(selection.add_job(job));
  job.mutable_problem()->set_step_count(100'000);
  EXPECT_TRUE(selection.add_job(job));
}

}  // namespace
}  // namespace parareal::api
