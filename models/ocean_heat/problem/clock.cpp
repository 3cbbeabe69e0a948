#include "ocean_heat/problem/clock.h"

namespace parareal::ocean_heat {
namespace {

constexpr Calendar kCalendar(Calendar::kNoLeap);

}  // namespace

double Clock::compute_forcing_offset_s() const {
  const double day_count = kCalendar.get_day_number({0, start_date.month, start_date.day}) -
                           kCalendar.get_day_number({0});
  return day_count * kSecondsPerDay + start_date.time_of_day_s + time_offset_s;
}

Result<Date> parse_start_date(const std::string& text) {
  if (const std::optional<Date> date = parse_date(text); date && kCalendar.has_date(*date)) {
    const Date utc_date = kCalendar.get_date(kCalendar.get_day_number(*date));
    if (utc_date.year >= 1 && utc_date.year <= 9999) return utc_date;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.start_date={:?} is invalid; expected a date such as \"2021-07-16\" or "
                    "\"2021-07-16 12:00:00\" in the years 1 to 9999, which have no 29 February",
                    text);
}

}  // namespace parareal::ocean_heat
