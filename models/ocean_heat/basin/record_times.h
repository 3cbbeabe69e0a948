// The times of the records of a time-dependent input, in years of 365 days. They ascend. Those of
// an annual cycle lie in [0, 1), and a dated record has its year, at least 1, added.
#pragma once

#include <cstddef>
#include <span>

namespace parareal::ocean_heat {

inline constexpr double kDayDurationS = 86400;
inline constexpr double kYearDurationS = 365 * kDayDurationS;

// The input's value is earlier + later_weight * (later - earlier), with later_weight in [0, 1].
struct RecordPosition {
  size_t earlier_index;
  size_t later_index;
  double later_weight;
};

inline bool are_dated(std::span<const double> times) { return !times.empty() && times[0] >= 1; }

// `time_years` counts from 1 January of `start_year`. Empty `times` mean an annual cycle with
// record k at (k + 0.5) / record_count. Outside dated records, the nearest one applies.
RecordPosition locate_records(std::span<const double> times, size_t record_count, int start_year,
                              double time_years);

}  // namespace parareal::ocean_heat
