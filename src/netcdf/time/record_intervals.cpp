#include "netcdf/time/record_intervals.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace parareal::netcdf {
namespace {

constexpr double kMonthDays = 365.25 / 12;

struct CalendarPeriod {
  int month_count;
  int month_offset;  // Of the start of one period from January.
};

const std::map<TimeReading, CalendarPeriod> kCalendarPeriods = {{TimeReading::kMonth, {1, 0}},
                                                                {TimeReading::kSeason, {3, -1}},
                                                                {TimeReading::kQuarter, {3, 0}},
                                                                {TimeReading::kYear, {12, 0}}};

// The differences between consecutive distinct times.
std::vector<double> compute_gaps(std::vector<double> times) {
  std::ranges::sort(times);
  std::vector<double> gaps;
  for (size_t index = 1; index < times.size(); ++index) {
    if (times[index] != times[index - 1]) gaps.push_back(times[index] - times[index - 1]);
  }
  return gaps;
}

RecordCentre locate_interval(double one_limit, double other_limit) {
  const auto [first, last] = std::minmax(one_limit, other_limit);
  return {(first + last) / 2, Interval{first, last}};
}

Result<void> check_spacing(TimeReading reading, double spacing_days) {
  const auto period = kCalendarPeriods.find(reading);
  const bool is_daily = reading == TimeReading::kDay;
  if (spacing_days == 0 || (!is_daily && period == kCalendarPeriods.end())) return {};
  const auto has_spacing = [&](double days) {
    return std::abs(spacing_days / days - 1) < (is_daily ? 0.01 : kMonthTolerance);
  };
  const double period_days = is_daily ? 1 : period->second.month_count * kMonthDays;
  // A series may have one season of each year.
  if (has_spacing(period_days) || (reading == TimeReading::kSeason && has_spacing(365))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the stamps are {:.4g} days apart; expected about {:.0f}", spacing_days,
                    period_days);
}

}  // namespace

double compute_median_spacing(std::vector<double> times) {
  std::vector<double> gaps = compute_gaps(std::move(times));
  std::ranges::sort(gaps);
  return gaps.empty() ? 0 : gaps[(gaps.size() - 1) / 2];
}

double round_to_second(double day_number) {
  return std::round(day_number * kSecondsPerDay) / kSecondsPerDay;
}

std::vector<double> list_stamps(const RecordTimes& times) {
  std::vector<double> stamps(times.records.size());
  std::ranges::transform(times.records, stamps.begin(), round_to_second, &RecordTime::stamp);
  std::ranges::sort(stamps);
  stamps.erase(std::ranges::unique(stamps).begin(), stamps.end());
  return stamps;
}

std::string format_day_number(const Calendar& calendar, double day_number) {
  const std::string text = format_date(calendar.get_date(day_number));
  return text.substr(0, text.find(" 00:00:00"));
}

IntervalLocator::IntervalLocator(const RecordTimes& times, const InputOptions& options)
    : times_(times),
      period_days_(options.period_s.value_or(0) / kSecondsPerDay),
      stamps_(list_stamps(times)),
      spacing_days_(compute_median_spacing(stamps_)),
      spanned_month_count_(count_spanned_months()),
      has_partial_bounds_(!std::ranges::all_of(times.records, &RecordTime::has_bounds)) {}

double IntervalLocator::find_month(const RecordTime& record, double day_number) const {
  return times_.calendar.convert_to_month_number(day_number + record.zone_days);
}

RecordCentre IntervalLocator::locate_months(const RecordTime& record, double first_month,
                                            double end_month) const {
  return locate_interval(times_.calendar.convert_from_month_number(first_month) - record.zone_days,
                         times_.calendar.convert_from_month_number(end_month) - record.zone_days);
}

double IntervalLocator::count_spanned_months() const {
  if (spacing_days_ < 27) return 0;
  const Calendar& calendar = times_.calendar;
  bool are_on_limit_days = true;
  for (const RecordTime& record : times_.records) {
    if (std::abs(std::remainder(find_month(record, record.stamp), 1)) >= kMonthTolerance) return 0;
    const double local_stamp = record.stamp + record.zone_days;
    are_on_limit_days &=
        calendar.get_date(local_stamp).day == 1 || calendar.get_date(local_stamp + 1).day == 1;
  }
  const double month_days =
      (calendar.get_day_number({2004}) - calendar.get_day_number({2000})) / 48;
  const double month_count = std::round(spacing_days_ / month_days);
  // Records that are always 30 days apart drift through the months.
  const bool are_drifting = !are_on_limit_days &&
                            std::abs(spacing_days_ / month_count - month_days) >= 0.1 &&
                            std::ranges::all_of(compute_gaps(stamps_), [&](double gap) {
                              return std::abs(std::remainder(gap, spacing_days_)) < 0.01;
                            });
  return are_drifting ? 0 : month_count;
}

// `direction` is 1 for a stamp at the start, -1 at the end and 0 at the centre.
Result<RecordCentre> IntervalLocator::shift_to_centre(const RecordTime& record,
                                                      int direction) const {
  if (record.bounds && (has_partial_bounds_ || (spacing_days_ == 0 && direction != 0)))
    return locate_interval(record.bounds->first, record.bounds->last);
  const double stamp = record.stamp;
  if (direction == 0) return RecordCentre{stamp};
  if (spanned_month_count_ > 0) {
    const double limit = std::round(find_month(record, stamp));
    const double offset = direction * spanned_month_count_;
    return RecordCentre{
        times_.calendar.convert_from_month_number(limit + offset / 2) - record.zone_days,
        locate_months(record, limit, limit + offset).interval};
  }
  if (has_stated_length()) return locate_interval(stamp, stamp + direction * period_days_);
  if (spacing_days_ == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the only record has no bounds; expected its length in period_s");
  }
  const auto index =
      std::ranges::lower_bound(stamps_, round_to_second(stamp)) - stamps_.begin() + direction;
  const bool has_neighbour = index >= 0 && index < std::ssize(stamps_) &&
                             std::abs(stamps_[index] - stamp) < 1.5 * spacing_days_;
  return locate_interval(stamp, has_neighbour ? stamps_[index] : stamp + direction * spacing_days_);
}

Result<RecordCentre> IntervalLocator::locate_record(const RecordTime& record,
                                                    TimeReading reading) const {
  if (reading == TimeReading::kStampAtStart) return shift_to_centre(record, 1);
  if (reading == TimeReading::kStampAtCentre) return shift_to_centre(record, 0);
  if (reading == TimeReading::kStampAtEnd) return shift_to_centre(record, -1);
  if (reading == TimeReading::kDay) {
    const double start =
        std::floor(round_to_second(record.stamp + record.zone_days)) - record.zone_days;
    return locate_interval(start, start + 1);
  }
  if (kCalendarPeriods.contains(reading)) {
    const auto [count, offset] = kCalendarPeriods.at(reading);
    const double first_month =
        count * std::floor((find_month(record, record.stamp) - offset) / count) + offset;
    return locate_months(record, first_month, first_month + count);
  }
  // cdo's first or last season may have one month.
  if (reading == TimeReading::kMonthsOfBounds && record.has_point_bounds) {
    const double month = std::floor(find_month(record, record.stamp));
    return locate_months(record, month, month + 1);
  }
  if (!record.bounds) {
    return make_error(ErrorCode::kInvalidArgument, "the record of {} has no time bounds",
                      format_day_number(times_.calendar, record.stamp));
  }
  const auto [first, last] = *record.bounds;
  if (reading == TimeReading::kBounds) return locate_interval(first, last);
  return locate_months(record, std::floor(find_month(record, first)),
                       std::floor(find_month(record, last)) + 1);
}

Result<std::vector<RecordCentre>> IntervalLocator::locate_records(TimeReading reading) const {
  RETURN_IF_ERROR(check_spacing(reading, spacing_days_));
  std::vector<RecordCentre> centres;
  for (const RecordTime& record : times_.records) {
    const Result<RecordCentre> centre = locate_record(record, reading);
    RETURN_IF_ERROR(centre);
    centres.push_back(*centre);
  }
  return centres;
}

}  // namespace parareal::netcdf
