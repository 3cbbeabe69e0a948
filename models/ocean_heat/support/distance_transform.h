#pragma once

#include <cstdint>
#include <span>

namespace parareal::ocean_heat {

inline constexpr int kMaxDistance = 255;

// On entry `values`, a row-major array with rows of `width`, is 0 at the sources and nonzero
// elsewhere. On return it holds the squared Euclidean distance to the nearest source, limited to
// kMaxDistance squared. Takes linear time.
void transform_to_squared_distances(std::span<uint16_t> values, int width);

}  // namespace parareal::ocean_heat
