#include "ocean_heat/coarse/stabilized_method.h"

#include <gtest/gtest.h>

#include <cmath>
#include <complex>

namespace parareal::ocean_heat {
namespace {

template <typename Value>
Value compute_growth(const StabilizedMethod& method, Value eigenvalue) {
  return method.integrate_scalar(Value(1), [&](size_t, Value value) { return eigenvalue * value; });
}

TEST(StabilizedMethodTest, MatchesRepeatedEulerStepsToSecondOrder) {
  for (const int step_count : {1, 2, 7, 200}) {
    for (const double diffusion_rate : {0.0, 0.1, 0.9}) {
      const StabilizedMethod method = choose_stabilized_method(step_count, 0.05, diffusion_rate);
      const double eigenvalue = -0.01 / step_count;
      EXPECT_NEAR(compute_growth(method, eigenvalue), std::pow(1 + eigenvalue, step_count), 2e-7);
      // The source f(t) = t tests the stage times.
      EXPECT_NEAR(method.integrate_scalar(
                      0.0, [&](size_t index, double) { return method.stages[index].time; }),
                  step_count * (step_count - 1) / 2.0, 1e-6);
    }
  }
}

TEST(StabilizedMethodTest, NoFourierModeGrows) {
  for (const double advection_rate : {0.0, 0.003, 0.08}) {
    for (const double diffusion_rate : {0.0, 0.005, 0.1}) {
      const StabilizedMethod method = choose_stabilized_method(130, advection_rate, diffusion_rate);
      for (int index = 0; index <= 1000; ++index) {
        const double angle = 0.00314 * index;
        const std::complex eigenvalue = advection_rate * (std::polar(1.0, angle) - 1.0) +
                                        diffusion_rate * (std::cos(angle) - 1);
        EXPECT_LE(std::abs(compute_growth(method, eigenvalue)), 1 + 1e-9);
      }
    }
  }
}

TEST(StabilizedMethodTest, StageCountGrowsWithSquareRootOfDiffusiveStep) {
  EXPECT_LE(choose_stabilized_method(400, 0, 0.1).stages.size(), 15);
  EXPECT_LE(choose_stabilized_method(1600, 0, 0.1).stages.size(), 30);
}

}  // namespace
}  // namespace parareal::ocean_heat
