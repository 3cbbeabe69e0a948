#pragma once

#include <span>

namespace parareal {

// The largest difference of coordinates that counts as rounding, as a fraction of their spacing.
inline constexpr double kMaxCoordinateError = 0.1;

// The least positive distance of two consecutive values, or infinity if there is none.
double compute_min_spacing(std::span<const double> values);

}  // namespace parareal
