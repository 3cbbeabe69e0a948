#include "scheme/problem/state_variables.h"

#include <gtest/gtest.h>

#include <cmath>

namespace parareal {
namespace {

pb::Problem make_two_variable_problem(double tolerance, double salinity_tolerance) {
  pb::Problem problem;
  problem.set_tolerance(tolerance);
  pb::VariableTolerance& salinity = *problem.add_variable_tolerances();
  salinity.set_name("salinity");
  salinity.set_tolerance(salinity_tolerance);
  for (const char* name : {"temperature", "salinity"}) {
    pb::StateVariable& variable = *problem.add_state_variables();
    variable.set_name(name);
    variable.add_shape(2);
  }
  return problem;
}

TEST(StateVariablesTest, ScaleIsLargestPowerOfTwoWithinVariableTolerance) {
  const auto get_scale = [](double tolerance, double salinity_tolerance) {
    return get_variable_scale(make_two_variable_problem(tolerance, salinity_tolerance), "salinity");
  };
  EXPECT_EQ(get_scale(1e-3, 1e-3), 1);
  EXPECT_EQ(get_scale(1e-3, 1e-3 / 8), 0.125);
  EXPECT_EQ(get_scale(1e-3, std::nextafter(1e-3 / 8, 0)), 0.0625);
  EXPECT_EQ(get_scale(1e-3, 1), 512);
  EXPECT_EQ(get_scale(0, 1), 1);
}

TEST(StateVariablesTest, DistanceDividesEachVariableByItsScaleAndKeepsNan) {
  const auto measure_norm = [](const std::vector<double>& state) {
    return compute_weighted_distance(make_two_variable_problem(1, 0.125), state,
                                     std::vector<double>(4));
  };
  EXPECT_EQ(measure_norm({0, -3, 0.25, 0}), 3);
  EXPECT_EQ(measure_norm({0, -3, -1, 0}), 8);
  EXPECT_TRUE(std::isnan(measure_norm({1, 1, 1, NAN})));
}

}  // namespace
}  // namespace parareal
