#include "scheme/problem/coordinate_spacing.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal {

double compute_min_spacing(std::span<const double> values) {
  double spacing = std::numeric_limits<double>::infinity();
  for (size_t index = 1; index < values.size(); ++index) {
    if (const double distance = std::abs(values[index] - values[index - 1]); distance > 0)
      spacing = std::min(spacing, distance);
  }
  return spacing;
}

}  // namespace parareal
