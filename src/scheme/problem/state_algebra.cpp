#include "scheme/problem/state_algebra.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "common/check.h"
#include "common/digest.h"
#include "common/resident_pages.h"

namespace parareal {

namespace {

// max|get_value(index)|. Non-negative doubles are ordered as their bit patterns, with NaN above
// infinity, so an integer maximum keeps a NaN that a floating-point one would drop.
double find_max_magnitude(size_t value_count, const auto& get_value) {
  uint64_t maximum_bits = 0;
  visit_value_ranges(value_count, [&](size_t first_index, size_t count) {
    uint64_t bits = maximum_bits;
    for (size_t index = first_index; index < first_index + count; ++index)
      bits = std::max(bits, std::bit_cast<uint64_t>(std::fabs(get_value(index))));
    maximum_bits = bits;
  });
  return std::bit_cast<double>(maximum_bits);
}

}  // namespace

double compute_distance(std::span<const double> left, std::span<const double> right) {
  CHECK(left.size() == right.size(), "states have {} and {} values", left.size(), right.size());
  return find_max_magnitude(left.size(), [=](size_t index) { return left[index] - right[index]; });
}

double compute_max_magnitude(std::span<const double> values) {
  return find_max_magnitude(values.size(), [=](size_t index) { return values[index]; });
}

// g++ 12 vectorizes neither an early exit nor a reduction of comparisons, even of vector types.
static bool contains_values(ValueRange range, std::span<const double> values) {
  const __m128d minimum = _mm_set1_pd(range.minimum);
  const __m128d maximum = _mm_set1_pd(range.maximum);
  const auto contains = [=](__m128d pair) {
    return _mm_and_pd(_mm_cmple_pd(minimum, pair), _mm_cmple_pd(pair, maximum));
  };
  if (values.empty()) return true;
  __m128d mask = contains(_mm_set1_pd(values.back()));
  for (size_t index = 0; index + 1 < values.size(); index += 2)
    mask = _mm_and_pd(mask, contains(_mm_loadu_pd(&values[index])));
  return _mm_movemask_pd(mask) == 0b11;
}

bool is_within_range(std::span<const double> state, ValueRange range) {
  bool is_within = true;
  visit_value_ranges(state.size(), [&](size_t first_index, size_t count) {
    is_within = is_within && contains_values(range, state.subspan(first_index, count));
  });
  return is_within;
}

void clamp_state(std::span<double> state, ValueRange range) {
  for (double& value : state) value = std::min(std::max(value, range.minimum), range.maximum);
}

void add_difference(std::span<double> state, std::span<const double> current,
                    std::span<const double> previous) {
  // x - (p - c) equals x + (c - p), and subtracting the +0.0 of equal values keeps the sign of x.
  visit_value_ranges(state.size(), [=](size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index)
      state[index] -= previous[index] - current[index];
  });
}

pb::Blob describe_blob(std::span<const double> values) {
  pb::Blob blob;
  blob.set_digest(compute_digest(values));
  blob.set_size_bytes(static_cast<int64_t>(values.size_bytes()));
  return blob;
}

}  // namespace parareal
