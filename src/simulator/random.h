// The simulator's only source of randomness. The standard distributions are avoided because their
// output differs between libraries, and a seed must replay everywhere.
#pragma once

#include <cmath>
#include <cstdint>
#include <random>

#include "protocol/core/environment.h"

namespace parareal::simulator {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }
  // Uniform in [minimum, maximum].
  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(engine_() % static_cast<uint64_t>(maximum - minimum + 1));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }
  // At most `maximum`, with each of the top `octave_count` powers of two equally likely.
  Duration draw_skewed_duration(Duration maximum, int octave_count) {
    const Duration bound = maximum / (int64_t{1} << draw_integer(0, octave_count - 1));
    return draw_duration(bound / 2, bound);
  }
  // `container` is not empty.
  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(std::begin(container), draw_integer(0, std::ssize(container) - 1));
  }

 private:
  std::mt19937_64 engine_;
};

inline double to_seconds(Duration duration) { return static_cast<double>(duration.count()) * 1e-6; }
inline Duration from_seconds(double seconds) { return Duration(std::llround(seconds * 1e6)); }

}  // namespace parareal::simulator
