// The vector type of the instruction set being compiled. Arithmetic acts on each lane separately,
// so results do not depend on the lane count.
#pragma once

#include <immintrin.h>

#include <cstdint>
#include <cstring>

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// shift_in_west returns the last lane of `west` followed by `centre`; shift_in_east returns
// `centre` without its first lane, followed by the first lane of `east`.
#if defined(__AVX512F__)

using Vector = __m512d;
// The zero-masking forms avoid false -Wmaybe-uninitialized warnings in g++ 12's intrinsics.
inline Vector load_vector(const float* values) {
  return _mm512_maskz_cvtps_pd(0xff, _mm256_loadu_ps(values));
}
inline Vector select_max(Vector left, Vector right) {
  return _mm512_maskz_max_pd(0xff, left, right);
}
inline bool has_positive_lane(Vector vector) {
  return _mm512_cmp_pd_mask(vector, Vector{}, _CMP_GT_OQ) != 0;
}
inline bool are_lanes_equal(Vector left, Vector right) {
  return _mm512_cmp_pd_mask(left, right, _CMP_NEQ_UQ) == 0;
}
inline Vector shift_in_west(Vector west, Vector centre) {
  return __builtin_shufflevector(west, centre, 7, 8, 9, 10, 11, 12, 13, 14);
}
inline Vector shift_in_east(Vector centre, Vector east) {
  return __builtin_shufflevector(centre, east, 1, 2, 3, 4, 5, 6, 7, 8);
}

#elif defined(__AVX2__)

using Vector = __m256d;
inline Vector load_vector(const float* values) { return _mm256_cvtps_pd(_mm_loadu_ps(values)); }
inline Vector select_max(Vector left, Vector right) { return _mm256_max_pd(left, right); }
inline bool has_positive_lane(Vector vector) {
  return _mm256_movemask_pd(_mm256_cmp_pd(vector, Vector{}, _CMP_GT_OQ)) != 0;
}
inline bool are_lanes_equal(Vector left, Vector right) {
  return _mm256_movemask_pd(_mm256_cmp_pd(left, right, _CMP_NEQ_UQ)) == 0;
}
inline Vector shift_in_west(Vector west, Vector centre) {
  return __builtin_shufflevector(west, centre, 3, 4, 5, 6);
}
inline Vector shift_in_east(Vector centre, Vector east) {
  return __builtin_shufflevector(centre, east, 1, 2, 3, 4);
}

#else

using Vector = __m128d;
inline Vector load_vector(const float* values) {
  return _mm_cvtps_pd(_mm_castsi128_ps(_mm_loadu_si64(values)));
}
inline Vector select_max(Vector left, Vector right) { return _mm_max_pd(left, right); }
inline bool has_positive_lane(Vector vector) {
  return _mm_movemask_pd(_mm_cmpgt_pd(vector, Vector{})) != 0;
}
inline bool are_lanes_equal(Vector left, Vector right) {
  return _mm_movemask_pd(_mm_cmpneq_pd(left, right)) == 0;
}
inline Vector shift_in_west(Vector west, Vector centre) {
  return __builtin_shufflevector(west, centre, 1, 2);
}
inline Vector shift_in_east(Vector centre, Vector east) {
  return __builtin_shufflevector(centre, east, 1, 2);
}

#endif

inline constexpr int kLaneCount = sizeof(Vector) / sizeof(double);

inline Vector load_vector(const double* values) {
  Vector vector;
  std::memcpy(&vector, values, sizeof(vector));
  return vector;
}

inline void store_vector(double* values, Vector vector) {
  std::memcpy(values, &vector, sizeof(vector));
}

// Into the second-level cache.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, /*rw=*/0, /*locality=*/2);
}

inline Vector broadcast_value(double value) { return value - Vector{}; }

// The lanes [begin, end) of a vector. Either bound may lie outside it.
class LaneRange {
 public:
  LaneRange(int begin, int end) {
    if (begin > 0) [[unlikely]]
      mask_ &= kFullMask << begin;
    if (end < kLaneCount) [[unlikely]]
      mask_ &= kFullMask >> (kLaneCount - end);
  }

  bool is_full() const { return mask_ == kFullMask; }

  // Returns `inside` in the lanes of the range, and `outside` in the others.
  Vector select_lanes(Vector inside, Vector outside) const {
#if defined(__AVX512F__)
    return _mm512_mask_blend_pd(mask_, outside, inside);
#else
    decltype(inside < outside) lane_bits{};
    for (int lane = 0; lane < kLaneCount; ++lane) lane_bits[lane] = 1 << lane;
    return (lane_bits & mask_) != 0 ? inside : outside;
#endif
  }

  void store_lanes(double* values, Vector vector) const {
#if defined(__AVX512F__)
    _mm512_mask_storeu_pd(values, mask_, vector);
#else
    if (!is_full()) [[unlikely]]
      vector = select_lanes(vector, load_vector(values));
    store_vector(values, vector);
#endif
  }

 private:
  static constexpr int kFullMask = (1 << kLaneCount) - 1;

  uint8_t mask_ = kFullMask;
};

inline Vector select_min(Vector left, Vector right) { return left < right ? left : right; }

inline double sum_lanes(Vector vector) {
  double sum = 0;
  for (int lane = 0; lane < kLaneCount; ++lane) sum += vector[lane];
  return sum;
}

inline double find_max_lane(Vector vector) {
  double maximum = vector[0];
  for (int lane = 1; lane < kLaneCount; ++lane) {
    if (vector[lane] > maximum) maximum = vector[lane];
  }
  return maximum;
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
