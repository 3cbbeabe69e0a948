#include "scheme/problem/state_algebra.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <vector>

namespace parareal {
namespace {

TEST(StateAlgebraTest, DistanceIsLargestAbsoluteDifference) {
  EXPECT_EQ(compute_distance(std::vector{1.0, -2.0, 3.0}, std::vector{1.5, 2.0, 3.0}), 4);
}

TEST(StateAlgebraTest, NanAtAnyIndexPropagates) {
  const std::vector<double> ones(19, 1.0);
  for (size_t index = 0; index < ones.size(); ++index) {
    std::vector<double> state(ones.size(), 5.0);
    state[index] = -std::nan("");
    EXPECT_TRUE(std::isnan(compute_distance(state, ones)));
    EXPECT_FALSE(is_within_range(state));
  }
}

TEST(StateAlgebraTest, DefaultRangeExcludesInfinity) {
  EXPECT_TRUE(is_within_range(std::vector{-1e308, 1e308}));
  EXPECT_FALSE(is_within_range(std::vector{std::numeric_limits<double>::infinity()}));
}

TEST(StateAlgebraTest, EqualCoarseValuesKeepEveryBitOfFineValue) {
  std::vector state = {-0.0, 0.1, 1.0};
  add_difference(state, std::vector{7.0, 1e20, 3.0}, std::vector{7.0, 1e20, 1.0});
  EXPECT_TRUE(std::signbit(state[0]));
  EXPECT_EQ(state, (std::vector{0.0, 0.1, 3.0}));
}

TEST(StateAlgebraTest, RangeCheckFindsAnOutlierAtEveryIndex) {
  for (size_t value_count = 0; value_count < 8; ++value_count) {
    const std::vector<double> values(value_count, value_count % 4 < 2 ? -1 : 1);
    EXPECT_TRUE(is_within_range(values, {-1, 1}));
    for (size_t index = 0; index < value_count; ++index) {
      for (const double outlier : {-1.5, 1.5, std::nan("")}) {
        std::vector<double> state = values;
        state[index] = outlier;
        EXPECT_FALSE(is_within_range(state, {-1, 1})) << value_count << " " << index;
      }
    }
  }
}

}  // namespace
}  // namespace parareal
