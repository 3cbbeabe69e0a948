#include "restart/step_calendar.h"

namespace parareal::restart {

Date StepCalendar::compute_date(int64_t step) const {
  return calendar.get_date(calendar.get_day_number(origin.value()) +
                           static_cast<double>(step) * step_duration_s / kSecondsPerDay);
}

// Slices store the bits, so their order is fixed.
uint32_t StepCalendar::list_starting_periods(int64_t step) const {
  if (!origin) return 0;
  const Date date = compute_date(step);
  const bool is_midnight = date.time_of_day_s == 0;
  const bool starts_month = is_midnight && date.day == 1;
  const bool has_origin_day =
      date.day == origin->day && date.time_of_day_s == origin->time_of_day_s;
  uint32_t periods = 0;
  for (uint32_t bit = kMonth; const bool is_start : {
                                  starts_month,
                                  starts_month && date.month % 3 == 1,  // A quarter.
                                  starts_month && date.month % 3 == 0,  // A season.
                                  starts_month && date.month % 6 == 1,
                                  starts_month && date.month == 1,
                                  is_midnight && date.day <= 16 && date.day % 15 == 1,
                                  is_midnight && date.day <= 21 && date.day % 10 == 1,
                                  is_midnight && date.day <= 26 && date.day % 5 == 1,
                                  has_origin_day,
                                  has_origin_day && date.month == origin->month,
                              }) {
    if (is_start) periods |= bit;
    bit <<= 1;
  }
  return periods;
}

}  // namespace parareal::restart
