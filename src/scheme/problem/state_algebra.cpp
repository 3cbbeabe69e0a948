#include "scheme/problem/state_algebra.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "common/check.h"
#include "common/digest.h"

namespace parareal {

double compute_distance(std::span<const double> left, std::span<const double> right) {
  CHECK(left.size() == right.size(), "states have {} and {} values", left.size(), right.size());
  // Non-negative doubles are ordered as their bit patterns, with NaN above infinity, so an integer
  // maximum keeps a NaN that a floating-point one would drop.
  uint64_t maximum_bits = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    const double difference = std::fabs(left[index] - right[index]);
    maximum_bits = std::max(maximum_bits, std::bit_cast<uint64_t>(difference));
  }
  return std::bit_cast<double>(maximum_bits);
}

bool is_within_range(std::span<const double> state, ValueRange range) {
  return std::ranges::all_of(
      state, [range](double value) { return value >= range.minimum && value <= range.maximum; });
}

void clamp_state(std::span<double> state, ValueRange range) {
  for (double& value : state) value = std::min(std::max(value, range.minimum), range.maximum);
}

void add_difference(std::span<double> state, std::span<const double> current,
                    std::span<const double> previous) {
  // x - (p - c) equals x + (c - p), and subtracting the +0.0 of equal values keeps the sign of x.
  for (size_t index = 0; index < state.size(); ++index) {
    state[index] -= previous[index] - current[index];
  }
}

pb::Blob describe_blob(std::span<const double> values) {
  pb::Blob blob;
  blob.set_digest(compute_digest(values));
  blob.set_size_bytes(static_cast<int64_t>(values.size_bytes()));
  return blob;
}

}  // namespace parareal
