#include "ocean_heat/support/portable_math.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

namespace parareal::ocean_heat {
namespace {

TEST(PortableMathTest, SineAndCosineMatchExtendedPrecision) {
  for (int index = -40000; index <= 40000; ++index) {
    const double turns = index / 9973.0;
    const long double angle = 2 * std::numbers::pi_v<long double> * turns;
    ASSERT_NEAR(compute_sine(turns), std::sin(angle), 1e-15) << turns;
    ASSERT_NEAR(compute_cosine(turns), std::cos(angle), 1e-15) << turns;
  }
}

TEST(PortableMathTest, SineReducesLargeArgumentsExactly) {
  EXPECT_EQ(compute_sine(1e12 + 0.125), compute_sine(0.125));
  EXPECT_EQ(compute_sine(1e12 + 0.5), 0);
}

TEST(PortableMathTest, ExponentialAndTangentMatchExtendedPrecision) {
  for (int index = -70000; index <= 70000; ++index) {
    const double value = index / 100.0;
    ASSERT_NEAR(compute_exponential(value) / std::exp(static_cast<long double>(value)), 1, 1e-15);
    ASSERT_NEAR(compute_hyperbolic_tangent(value / 50), std::tanh(value / 50.0L), 1e-15);
  }
  EXPECT_EQ(compute_exponential(-1e300), 0);
}

}  // namespace
}  // namespace parareal::ocean_heat
