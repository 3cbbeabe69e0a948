#include "ocean_heat/basin/record_times.h"

#include <algorithm>
#include <cmath>

namespace parareal::ocean_heat {
namespace {

// Returns the number of records up to `fraction` of the year, plus the weight of the next one.
double find_cycle_position(std::span<const double> times, size_t record_count, double fraction) {
  if (times.empty()) return fraction * static_cast<double>(record_count) + 0.5;
  const auto later = std::ranges::upper_bound(times, fraction);
  const double earlier_time = later == times.begin() ? times.back() - 1 : *(later - 1);
  const double later_time = later == times.end() ? times.front() + 1 : *later;
  return static_cast<double>(later - times.begin()) +
         (fraction - earlier_time) / (later_time - earlier_time);
}

RecordPosition locate_dated_records(std::span<const double> times, double year) {
  const auto index = static_cast<size_t>(std::ranges::upper_bound(times, year) - times.begin());
  if (index == 0) return {0, 0, 0};
  if (index == times.size()) return {index - 1, index - 1, 0};
  return {index - 1, index, (year - times[index - 1]) / (times[index] - times[index - 1])};
}

}  // namespace

RecordPosition locate_records(std::span<const double> times, size_t record_count, int start_year,
                              double time_years) {
  if (are_dated(times)) return locate_dated_records(times, start_year + time_years);
  const double position =
      find_cycle_position(times, record_count, time_years - std::floor(time_years));
  const auto index = static_cast<size_t>(position);
  return {(index + record_count - 1) % record_count, index % record_count,
          position - static_cast<double>(index)};
}

}  // namespace parareal::ocean_heat
