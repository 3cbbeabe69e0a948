// Decodes the values of a time coordinate.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/calendar.h"
#include "common/result.h"

namespace parareal::netcdf {

// The coordinate variable's name, length and attributes.
struct TimeEncoding {
  std::string units;
  std::string calendar = {};  // Empty for "standard".
  std::string name = "time";
  size_t length = 0;
  double cycle_length = 0;                 // Of a ROMS climatology, in `units`; else 0.
  std::vector<double> month_lengths = {};  // They define the calendar (CF 1.9 section 4.4.1).
  std::optional<double> leap_year = {};
};

struct DecodedTimes {
  Calendar calendar;
  std::vector<double> day_numbers;
  bool are_times_of_year = false;
  bool are_centres = false;  // Of the months or days that the values name.
  double unit_days = 0;      // 0 unless the values count a fixed unit from an origin.
  double zone_days = 0;      // The origin's local time minus UTC. The day numbers are in UTC.
};

// Accepts "UNIT since DATE", dates as YYYYMMDD or YYYYMM, month numbers, days of the year and
// positions in an annual cycle. The last three lie in year 1, and a month or day of the year is at
// its centre.
Result<DecodedTimes> decode_times(std::span<const double> times, const TimeEncoding& encoding);

// Returns the length of a unit such as "hours", if it is fixed.
std::optional<double> parse_duration_days(const std::string& units);

}  // namespace parareal::netcdf
