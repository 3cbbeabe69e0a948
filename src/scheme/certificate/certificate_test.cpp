#include "scheme/certificate/certificate.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <limits>
#include <vector>

namespace parareal {
namespace {

using Rational = boost::multiprecision::cpp_rational;

// A full 53-bit mantissa at any of 70 binary magnitudes up to 1.
double generate_positive() {
  const auto mantissa = *rc::gen::resize(
      rc::kNominalSize, rc::gen::inRange<int64_t>(int64_t{1} << 52, int64_t{1} << 53));
  return std::ldexp(static_cast<double>(mantissa), -53 - *rc::gen::inRange(0, 70));
}

GrowthBound generate_growth_bound() { return {1 + generate_positive(), generate_positive() / 1e4}; }

TEST(CertificateTest, BoundIsNeverBelowExactValue) {
  EXPECT_TRUE(rc::check([] {
    const GrowthBound growth = generate_growth_bound();
    const double predecessor_bound = generate_positive();
    const double left = generate_positive();
    const double right = generate_positive();
    const Rational exact_distance = abs(Rational(left) - Rational(right));
    const Rational exact_bound =
        Rational(growth.lipschitz_bound) * (Rational(predecessor_bound) + exact_distance) +
        Rational(growth.rounding_bound);
    const double jump = compute_jump(std::fabs(left - right));
    RC_ASSERT(bool(Rational(jump) >= exact_distance));
    RC_ASSERT(bool(Rational(compute_error_bound(growth, predecessor_bound, jump)) >= exact_bound));
  }));
}

TEST(CertificateTest, SliceThatStartsFromAcceptedOutputAlwaysPasses) {
  EXPECT_TRUE(rc::check([] {
    std::vector<GrowthBound> growth_bounds(20);
    for (GrowthBound& growth : growth_bounds) growth = generate_growth_bound();
    const std::vector<double> cumulative_tolerances(growth_bounds.size(), generate_positive());
    const std::vector<double> budgets = compute_budgets(growth_bounds, cumulative_tolerances);
    RC_ASSERT(budgets.back() == cumulative_tolerances.back());
    for (size_t index = 1; index < budgets.size(); ++index) {
      RC_ASSERT(budgets[index - 1] >= 0.0);
      RC_ASSERT(compute_error_bound(growth_bounds[index], budgets[index - 1], 0) <= budgets[index]);
    }
  }));
}

TEST(CertificateTest, BoundIsZeroOnlyForIdenticalStates) {
  EXPECT_EQ(compute_error_bound({1, 1e-12}, 0, 0), 0);
  // States that differ in the sign of a zero have distance 0 and different digests.
  EXPECT_GT(compute_error_bound({1, 0}, 0, compute_jump(0)), 0);
}

TEST(CertificateTest, NanFailsTheBudget) {
  EXPECT_FALSE(compute_error_bound({1, 0}, 0, compute_jump(std::nan(""))) <= 1e300);
}

TEST(CertificateTest, InfiniteGrowthLeavesNoBudgetToItsLeft) {
  const double infinity = std::numeric_limits<double>::infinity();
  const std::vector<GrowthBound> growth_bounds = {{1, 0}, {1, 0}, {infinity, infinity}};
  EXPECT_EQ(compute_budgets(growth_bounds, std::vector{1.0, 1.0, 1.0}),
            (std::vector{0.0, 0.0, 1.0}));
}

TEST(CertificateTest, OnlyDistanceAboveBoundIsContradiction) {
  EXPECT_FALSE(contradicts_growth_bound({2, 0.5}, compute_jump(1), 2.5));
  EXPECT_TRUE(contradicts_growth_bound({2, 0.5}, compute_jump(1), 2.500001));
}

}  // namespace
}  // namespace parareal
