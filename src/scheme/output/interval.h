// The calendar and step intervals of a job's [output] table.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "scheme/scheme.pb.h"

namespace parareal {

// A step that ends on a boundary, except for the rounding of step_duration_s, is that boundary.
inline constexpr double kBoundaryToleranceSteps = 1e-6;

// Parses a unit with an optional count, such as "month", "6 hours" or "100 steps".
std::optional<pb::OutputInterval> parse_interval(const std::string& text);
std::string format_interval(const pb::OutputInterval& interval);

// The length in steps, with months of 28 days. A calendar unit requires step_duration_s > 0.
double get_min_step_count(const pb::OutputInterval& interval, const pb::OutputClock& clock);

// Sets origin_year and has_exact_midpoints where they may affect the valid `request`.
void set_period_rules(const pb::OutputRequest& request, pb::OutputClock& clock);

// Divides the step indexes into the periods (get_boundary(k), get_boundary(k + 1)]. Steps count
// from step 0, hours and days from the clock's midnight, and months from January.
class PeriodGrid {
 public:
  // Both outlive the grid. Requires get_min_step_count(interval, clock) >= 1.
  PeriodGrid(const pb::OutputInterval& interval, const pb::OutputClock& clock)
      : interval_(interval), clock_(clock) {}

  // The first step index at or after the start of the period.
  int64_t get_boundary(int64_t period_index) const;
  // Rounded up, so that it lies in the period.
  int64_t get_midpoint(int64_t period_index) const;
  int64_t find_period_index(int64_t step_index) const;
  // The first period whose midpoint is after `step_index`.
  int64_t find_next_midpoint_index(int64_t step_index) const;

 private:
  // Times count from the midnight of the clock. Both functions require a calendar interval.
  double get_boundary_time_s(int64_t period_index) const;
  int64_t round_up_to_step(double time_s) const;

  const pb::OutputInterval& interval_;
  const pb::OutputClock& clock_;
};

}  // namespace parareal
