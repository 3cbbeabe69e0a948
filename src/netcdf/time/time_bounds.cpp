#include "netcdf/time/time_bounds.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "netcdf/time/record_intervals.h"

namespace parareal::netcdf {
namespace {

// Covers the shift of a time of year by a leap day.
constexpr double kLeapToleranceDays = 1.5;
// Covers intervals that end at 23:59.
constexpr double kAdjacencyToleranceDays = 61 / kSecondsPerDay;

// The bounds of a climatology run from the start of the interval in the first year to its end in
// the last year (CF 1.9 section 7.4). Returns its end in the first year.
double find_first_interval_end(const Calendar& calendar, const Interval& bounds) {
  Date date = calendar.get_date(bounds.last);
  const Date start = calendar.get_date(bounds.first);
  // In a climatology of 365 days, 28 February ends on 1 March even if the first year is a leap
  // year.
  if (start.month == 2 && start.day == 28 && start.time_of_day_s == 0 && date.month == 3 &&
      date.day == 1 && date.time_of_day_s == 0) {
    return bounds.first + 1;
  }
  date.year = start.year;
  if (calendar.get_day_number(date) < bounds.first - kLeapToleranceDays) ++date.year;
  return calendar.get_day_number(date);
}

bool spans_several_years(const Calendar& calendar, const RecordTime& record, double spacing_days) {
  return record.bounds && calendar.convert_to_month_number(record.bounds->last) -
                                  calendar.convert_to_month_number(record.bounds->first) >
                              12 + (spacing_days > 0 ? -kMonthTolerance : kMonthTolerance);
}

// A stamp outside its bounds shows that a tool has changed only one of the two.
Result<void> check_stamp(const Calendar& calendar, const RecordTime& record, bool ignores_year) {
  const auto format_time = [&](double time) { return format_day_number(calendar, time); };
  if (!record.bounds) {
    return make_error(ErrorCode::kInvalidArgument, "the record of {} has no time bounds",
                      format_time(record.stamp));
  }
  const auto [first, last] = *record.bounds;
  const double start_month = calendar.convert_to_month_number(first);
  const double radius = (calendar.convert_to_month_number(last) - start_month) / 2;
  const double offset = calendar.convert_to_month_number(record.stamp) - start_month - radius;
  const double distance = std::abs(ignores_year ? std::remainder(offset, 12) : offset);
  // Covers rounding, and the leap days by which the years of a climatology differ.
  const double tolerance = ignores_year ? kMonthTolerance : std::min(0.1 * radius, kMonthTolerance);
  if (distance > radius + tolerance) {
    return make_error(ErrorCode::kInvalidArgument, "the stamp {} lies outside its bounds {} to {}",
                      format_time(record.stamp), format_time(first), format_time(last));
  }
  if (record.method != TimeMethod::kInstant || distance <= 0.1 * radius) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the record of {} has the bounds {} to {}, but cell_methods declares an instant",
      format_time(record.stamp), format_time(first), format_time(last));
}

Result<void> check_adjacency(const RecordTimes& times, bool is_climatology) {
  const bool has_equal_months = times.calendar.get_kind() == Calendar::k360Day;
  const Calendar cycle_calendar(has_equal_months ? Calendar::k360Day : Calendar::kNoLeap);
  const auto find_position = [&](double day_number) {
    if (!is_climatology) return round_to_second(day_number);
    Date date = times.calendar.get_date(day_number);
    date.year = 0;
    return cycle_calendar.get_day_number(date);
  };
  std::map<std::pair<double, double>, Interval> intervals;  // By the positions of their limits.
  for (const RecordTime& record : times.records) {
    intervals[{find_position(record.bounds->first), find_position(record.bounds->last)}] =
        *record.bounds;
  }
  if (intervals.size() == 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no adjoining record confirms the time bounds of the only record");
  }
  // The intervals form a ring, in which the series ends once.
  std::vector<Interval> last_intervals;
  for (auto entry = intervals.begin(); entry != intervals.end(); ++entry) {
    const auto next = std::next(entry) == intervals.end() ? intervals.begin() : std::next(entry);
    if (std::abs(next->first.first - entry->first.second) > kAdjacencyToleranceDays)
      last_intervals.push_back(entry->second);
  }
  if (last_intervals.size() <= 1) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the time bounds {} to {} do not adjoin those of the next record",
                    format_day_number(times.calendar, last_intervals[0].first),
                    format_day_number(times.calendar, last_intervals[0].last));
}

}  // namespace

bool has_multiyear_bounds(const RecordTimes& times, double spacing_days) {
  return std::ranges::any_of(times.records, [&](const RecordTime& record) {
    return spans_several_years(times.calendar, record, spacing_days);
  });
}

void normalize_bounds(bool is_climatology, double spacing_days, RecordTimes& times) {
  // For records without bounds, cdo's means over several years are bounded by their first and last
  // stamp, which are whole years apart.
  const double min_width_days = is_climatology ? std::min(1.1, 0.4 * spacing_days) : 0;
  for (RecordTime& record : times.records) {
    if (!record.bounds) continue;
    if (is_climatology && spans_several_years(times.calendar, record, spacing_days))
      record.bounds->last = find_first_interval_end(times.calendar, *record.bounds);
    record.has_point_bounds = record.bounds->last - record.bounds->first <= min_width_days;
    if (record.has_point_bounds) record.bounds.reset();
  }
}

Result<void> check_bounds(const RecordTimes& times, bool is_climatology) {
  if (!times.bounds_error.empty()) return Error{ErrorCode::kInvalidArgument, times.bounds_error};
  for (const RecordTime& record : times.records)
    RETURN_IF_ERROR(check_stamp(times.calendar, record, is_climatology));
  return check_adjacency(times, is_climatology);
}

}  // namespace parareal::netcdf
