#include "job/initial_error.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(InitialErrorTest, BoundIsInheritableUnlessTheFailureOfItsRunDisprovesIt) {
  for (const char* code : {"", "model_failure", "version_changed"})
    EXPECT_TRUE(check_inheritable_bound({}, code, 1e-4)) << code;
  for (const char* code : {"nondeterministic_model", "split_changes_result"})
    EXPECT_FALSE(check_inheritable_bound({}, code, 0)) << code;
  EXPECT_TRUE(check_inheritable_bound({}, "error_bound_contradicted", 0));
  EXPECT_FALSE(check_inheritable_bound({}, "error_bound_contradicted", 1e-4));
}

}  // namespace
}  // namespace parareal
