#include "scheme/oracles/in_process_executor.h"

#include <gtest/gtest.h>

#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

TEST(InProcessExecutorTest, CertificatesDoNotDependOnThreadCount) {
  const pb::Problem problem = make_test_problem({.step_count = 6400, .slice_count = 64});
  const InProcessRun expected = *run_in_process(get_test_model(), problem);
  const InProcessRun actual =
      *run_in_process(get_test_model(), problem, {}, {.thread_count = 4, .on_accepted = {}});
  ASSERT_EQ(expected.certificates.size(), 64);
  ASSERT_EQ(actual.certificates.size(), 64);
  for (size_t index = 0; index < 64; ++index) {
    EXPECT_EQ(actual.certificates[index].SerializeAsString(),
              expected.certificates[index].SerializeAsString());
  }
}

}  // namespace
}  // namespace parareal
