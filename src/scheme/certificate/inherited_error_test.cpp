#include "scheme/certificate/inherited_error.h"

#include <gmock/gmock.h>

#include <limits>

namespace parareal {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

TEST(InheritedErrorTest, InheritedErrorGrowsAsAnyOther) {
  pb::Problem problem;
  std::vector<pb::Certificate> certificates(3);
  for (int index = 0; index < 3; ++index) certificates[index].set_slice_index(index);
  certificates[1].set_jump(0.5);
  for (const double lipschitz_bound : {2, 3}) {
    problem.mutable_error_bounds()->add_lipschitz_bounds(lipschitz_bound);
    problem.mutable_error_bounds()->add_rounding_bounds(0.25);
  }
  EXPECT_THAT(compute_total_error_bounds(problem, 1, certificates),
              ElementsAre(DoubleNear(2.25, 1e-13), DoubleNear(8.5, 1e-13),
                          std::numeric_limits<double>::max()));
}

TEST(InheritedErrorTest, ConvertedBoundCoversEachVariable) {
  pb::Problem unscaled;
  unscaled.set_tolerance(1);
  pb::Problem scaled = unscaled;
  scaled.add_state_variables()->set_name("salinity");
  scaled.add_variable_tolerances()->set_name("salinity");
  scaled.mutable_variable_tolerances(0)->set_tolerance(0.125);
  EXPECT_EQ(convert_error_bound(1, unscaled, unscaled), 1);
  EXPECT_EQ(convert_error_bound(1, unscaled, scaled), 8);
  EXPECT_EQ(convert_error_bound(1, scaled, unscaled), 0.125);
  scaled.add_state_variables()->set_name("temperature");
  EXPECT_EQ(convert_error_bound(1, scaled, unscaled), 1);
  EXPECT_EQ(convert_error_bound(1, scaled, scaled), 1);
}

}  // namespace
}  // namespace parareal
