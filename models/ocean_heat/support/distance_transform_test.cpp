#include "ocean_heat/support/distance_transform.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace parareal::ocean_heat {
namespace {

std::vector<uint16_t> search_exhaustively(const std::vector<uint16_t>& values, int width) {
  std::vector<uint16_t> distances(values.size(), kMaxDistance * kMaxDistance);
  for (int source = 0; source < std::ssize(values); ++source) {
    if (values[source] != 0) continue;
    for (int index = 0; index < std::ssize(values); ++index) {
      const int x = index % width - source % width;
      const int y = index / width - source / width;
      distances[index] = std::min<int>(distances[index], x * x + y * y);
    }
  }
  return distances;
}

TEST(DistanceTransformTest, MatchesExhaustiveSearch) {
  std::mt19937 engine(1);
  for (const auto& [width, height] : {std::pair(1, 1), {1, 600}, {600, 1}, {37, 23}, {500, 400}}) {
    for (const int source_count : {0, 1, 3, 40}) {
      std::vector<uint16_t> values(static_cast<size_t>(width) * height, 1);
      for (int index = 0; index < source_count; ++index) values[engine() % values.size()] = 0;
      const std::vector<uint16_t> expected = search_exhaustively(values, width);
      transform_to_squared_distances(values, width);
      ASSERT_EQ(values, expected) << width << " x " << height;
    }
  }
}

}  // namespace
}  // namespace parareal::ocean_heat
