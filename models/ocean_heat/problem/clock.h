// The model's dates. Step index n lies at start_date + time_offset_s + n * dt_s.
#pragma once

#include <string>

#include "common/calendar.h"
#include "common/result.h"

namespace parareal::ocean_heat {

struct Clock {
  Date start_date;
  double time_offset_s = 0;

  // The time of step index 0 since 1 January of the year of `start_date`.
  double compute_forcing_offset_s() const;
};

// Returns a date of the noleap calendar, in UTC and in whole seconds.
Result<Date> parse_start_date(const std::string& text);

}  // namespace parareal::ocean_heat
