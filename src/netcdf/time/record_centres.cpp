#include "netcdf/time/record_centres.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>

#include "netcdf/time/stamp_series.h"

namespace parareal::netcdf {
namespace {

// For each record, its centre if that is known.
using PartialCentres = std::vector<std::optional<RecordCentre>>;

// Covers the shift of a time of year by a leap day.
constexpr double kLeapToleranceDays = 1.5;
constexpr double kMaxSubannualDays = 330;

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
  const bool is_subannual = spacing_days > 0 && spacing_days < kMaxSubannualDays;
  return record.bounds && calendar.convert_to_month_number(record.bounds->last) -
                                  calendar.convert_to_month_number(record.bounds->first) >
                              12 + (is_subannual ? -kMonthTolerance : kMonthTolerance);
}

// Running means also have bounds of several years, and a dated series can inherit the attributes of
// a climatology. Both are longer than one year with a repeated record at each end.
bool is_climatology(const RecordTimes& times, double spacing_days) {
  return spacing_days < kMaxSubannualDays &&
         (static_cast<double>(times.max_file_record_count) - 2) * spacing_days < 380 &&
         (times.is_declared_climatology || std::ranges::any_of(
                                               times.records,
                                               [&](const RecordTime& record) {
                                                 return spans_several_years(times.calendar, record,
                                                                            spacing_days);
                                               }));
}

// A stamp outside its bounds shows that a tool has changed only one of the two.
bool contains_stamp(const Calendar& calendar, const Interval& bounds, double stamp,
                    bool ignores_year) {
  const double start_month = calendar.convert_to_month_number(bounds.first);
  const double radius = (calendar.convert_to_month_number(bounds.last) - start_month) / 2;
  const double distance = calendar.convert_to_month_number(stamp) - start_month - radius;
  return ignores_year ? std::abs(std::remainder(distance, 12)) <= radius + kMonthTolerance
                      : std::abs(distance) <= radius + std::min(radius, kMonthTolerance);
}

// cdo bounds a mean of instants by the first and the last of them, which leaves gaps.
bool has_gaps_between_bounds(const RecordTimes& times) {
  const auto lacks_gap = [](const RecordTime& left, const RecordTime& right) {
    return !left.bounds || !right.bounds ||
           round_to_second(std::max(left.bounds->first, right.bounds->first) -
                           std::min(left.bounds->last, right.bounds->last)) <= 0;
  };
  return times.records.size() > 1 &&
         std::ranges::adjacent_find(times.records, lacks_gap) == times.records.end();
}

// cdo bounds a mean of records without bounds by their first and last stamp. For monthly means that
// are stamped on their first day, those bounds omit the last month. For those that are stamped on
// their last day, they omit the first month.
Result<RecordTimes> complete_monthly_bounds(RecordTimes times) {
  const Calendar& calendar = times.calendar;
  std::map<double, double> last_months;  // By the first month of the same bounds.
  // Whether both bounds lie on the first day of a month, `offset_days` later.
  const auto has_month_limits = [&](const RecordTime& record, int offset_days) {
    return record.bounds && calendar.get_date(record.bounds->first + offset_days).day == 1 &&
           calendar.get_date(record.bounds->last + offset_days).day == 1;
  };
  const bool are_on_last_days = !times.records.empty() && has_month_limits(times.records[0], 1);
  // The first months of the bounds that lie in the first and last of the months that cdo selected.
  std::set<double> short_selections;
  bool has_centred_stamp = false, are_start_stamped = true, has_width = false;
  bool are_complete = !are_on_last_days, are_short_running_means = true;
  for (const RecordTime& record : times.records) {
    if (!has_month_limits(record, are_on_last_days ? 1 : 0) || !record.may_have_cdo_bounds ||
        record.may_be_sample || record.method == TimeMethod::kInstant ||
        record.method == TimeMethod::kGribInstant) {
      return times;
    }
    const double first = std::round(calendar.convert_to_month_number(record.bounds->first));
    const double last = std::round(calendar.convert_to_month_number(record.bounds->last));
    const double offset = calendar.convert_to_month_number(record.stamp) - (first + last) / 2;
    // The middle one of such stamps lies half a month before the centre of complete bounds.
    are_complete &= std::abs(offset + 0.5) < kMonthTolerance;
    are_short_running_means &= last - first + 1 == record.running_mean_count;
    last_months[first] = last;
    if (const std::optional<MonthRange>& months = record.averaged_months;
        months && last > first && last - first < 12 &&
        calendar.get_date(record.bounds->first).month == months->first &&
        calendar.get_date(record.bounds->last).month == months->last) {
      short_selections.insert(first);
    }
    // After `settbounds`, a centred stamp is no sign that cdo took the bounds from the stamps.
    has_centred_stamp |= std::abs(offset) < kMonthTolerance && !record.has_mean_of_bounded_months;
    are_start_stamped &= record.stamp_convention == StampConvention::kStart;
    has_width |= last > first;
  }
  const bool has_monthly_gaps =
      last_months.size() > 1 &&
      std::ranges::adjacent_find(last_months, [](const auto& earlier, const auto& later) {
        return later.first != earlier.second + 1;
      }) == last_months.end();
  const bool omits_month = has_monthly_gaps || are_short_running_means;
  if (!has_width || are_complete) return times;
  const bool do_bounds_adjoin = last_months.contains(last_months.begin()->second);
  // A stamp on a first day may also end the previous month.
  const bool are_months_known = are_start_stamped || are_on_last_days;
  // The source of a single short selection may end before its last month.
  if (!omits_month && short_selections.size() < 2 &&
      (do_bounds_adjoin || !are_months_known || !has_centred_stamp)) {
    return times;
  }
  if (!omits_month || !are_months_known) {
    const Interval& bounds = *times.records.front().bounds;
    return make_error(ErrorCode::kInvalidArgument,
                      "cdo's time bounds {} to {} may be the stamps of the first and last of "
                      "several monthly means, and omit one month; apply `cdo settbounds,month` "
                      "before averaging, or set time_stamp = \"centre\" if each stamp is the "
                      "centre of its interval",
                      format_date(calendar.get_date(bounds.first)),
                      format_date(calendar.get_date(bounds.last)));
  }
  for (RecordTime& record : times.records) {
    const double first = std::round(calendar.convert_to_month_number(record.bounds->first));
    record.bounds = {
        calendar.convert_from_month_number(first - (are_on_last_days ? 1 : 0)),
        calendar.convert_from_month_number(last_months.at(first) + (are_on_last_days ? 0 : 1))};
  }
  return times;
}

Result<PartialCentres> locate_bounded_records(const RecordTimes& times, const RecordCentres& series,
                                              const InputOptions& options) {
  const Calendar& calendar = times.calendar;
  // For records without bounds, cdo's means over several years are bounded by their first and last
  // stamp, which are whole years apart.
  const double min_width_days =
      series.is_climatology ? std::min(1.1, 0.4 * series.spacing_days) : 0;
  const bool has_gaps = has_gaps_between_bounds(times);
  PartialCentres centres;
  for (const RecordTime& record : times.records) {
    std::optional<RecordCentre>& centre = centres.emplace_back();
    if (!record.bounds) continue;
    Interval bounds = *record.bounds;
    if (series.is_climatology && spans_several_years(calendar, record, series.spacing_days)) {
      bounds.last = find_first_interval_end(calendar, bounds);
    }
    if (bounds.last - bounds.first <= min_width_days) continue;
    if (contains_stamp(calendar, bounds, record.stamp, series.is_climatology)) {
      centre = {(bounds.first + bounds.last) / 2, bounds.last - bounds.first};
      const bool may_be_mean = record.may_have_stale_method || has_gaps;
      // A point value lies at its coordinate, whatever its bounds (CF 1.9 section 7.3).
      if (record.method != TimeMethod::kInstant || options.time_stamp ||
          (may_be_mean && (series.is_climatology || options.uses_earlier_rules))) {
        continue;
      }
      if (!may_be_mean) centre->day_number = record.stamp;
      if (std::abs(centre->day_number - record.stamp) > 0.05 * centre->width_days) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the record of {} may be an instant, as cell_methods says, or the mean "
                          "over its bounds, for which cdo keeps that attribute; {}",
                          format_date(calendar.get_date(record.stamp)), kTimeStampAdvice);
      }
    } else if (!options.time_stamp) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the time {} lies outside its bounds {} to {}; to ignore them, {}",
                        format_date(calendar.get_date(record.stamp)),
                        format_date(calendar.get_date(bounds.first)),
                        format_date(calendar.get_date(bounds.last)), kTimeStampAdvice);
    }
  }
  return centres;
}

// Completes `centres` if one position of the stamps makes the records without bounds continue those
// with bounds evenly. Records with equal stamps have the same interval.
void extend_bounded_records(const RecordTimes& times, const StampSeries& series,
                            PartialCentres& centres) {
  std::map<double, RecordCentre> centres_by_stamp;
  for (size_t index = 0; index < centres.size(); ++index) {
    if (centres[index])
      centres_by_stamp[round_to_second(times.records[index].stamp)] = *centres[index];
  }
  for (const TimeStamp position : {TimeStamp::kCentre, TimeStamp::kStart, TimeStamp::kEnd}) {
    PartialCentres candidates = centres;
    std::set<double> day_numbers;
    for (size_t index = 0; index < centres.size(); ++index) {
      const RecordTime& record = times.records[index];
      const auto duplicate = centres_by_stamp.find(round_to_second(record.stamp));
      if (!candidates[index] && duplicate != centres_by_stamp.end())
        candidates[index] = duplicate->second;
      if (!candidates[index]) {
        const bool is_instant = record.method == TimeMethod::kInstant;
        candidates[index] = {is_instant ? record.stamp : *series.shift_to_centre(record, position)};
      }
      day_numbers.insert(round_to_second(candidates[index]->day_number));
    }
    // With two records the spacing is no evidence, but the width of the bounds is.
    const double spacing_days = centres.size() > 2 ? series.get_spacing_days()
                                                   : centres_by_stamp.begin()->second.width_days;
    const auto is_irregular = [&](double earlier, double later) {
      const Date middle = times.calendar.get_date((earlier + later) / 2);
      const bool lacks_leap_day =
          middle.month == 2 && middle.day == 29 && is_close(later - earlier - 1, spacing_days);
      return !lacks_leap_day && std::abs((later - earlier) / spacing_days - 1) >= 0.2;
    };
    if (day_numbers.size() >= series.count_stamps() &&
        std::ranges::adjacent_find(day_numbers, is_irregular) == day_numbers.end()) {
      centres = std::move(candidates);
      return;
    }
  }
}

}  // namespace

Result<RecordCentres> locate_record_centres(const RecordTimes& times, const InputOptions& options) {
  const StampSeries series(times, options);
  RecordCentres result{times.calendar,
                       {},
                       series.get_spacing_days(),
                       is_climatology(times, series.get_spacing_days())};
  const bool keeps_bounds =
      options.time_stamp || options.uses_earlier_rules || result.is_climatology;
  const Result<RecordTimes> completed_times = keeps_bounds ? times : complete_monthly_bounds(times);
  RETURN_IF_ERROR(completed_times);
  Result<PartialCentres> centres = locate_bounded_records(*completed_times, result, options);
  RETURN_IF_ERROR(centres);
  const size_t bounded_count =
      std::ranges::count_if(*centres, &std::optional<RecordCentre>::has_value);
  if (options.time_stamp && bounded_count == centres->size() &&
      (result.spacing_days > 0 || options.time_stamp == TimeStamp::kCentre)) {
    std::ranges::fill(*centres, std::nullopt);
  } else if (!options.time_stamp && bounded_count > 0 && bounded_count < centres->size()) {
    extend_bounded_records(times, series, *centres);
  }
  for (size_t index = 0; index < centres->size(); ++index) {
    const RecordTime& record = times.records[index];
    if ((*centres)[index]) {
      result.records.push_back(*(*centres)[index]);
      continue;
    }
    const Result<double> centre =
        options.time_stamp ? series.shift_to_centre(record, *options.time_stamp)
        : bounded_count == 0 || result.is_climatology
            ? series.infer_centre(record)
            : series.refuse_record(record, "does not adjoin the records that have them");
    RETURN_IF_ERROR(centre);
    result.records.push_back({*centre});
  }
  return result;
}

Result<double> locate_single_record(const RecordTimes& times, size_t index,
                                    const InputOptions& options) {
  const RecordTime& record = times.records[index];
  const Result<RecordCentres> centres = locate_record_centres(times, options);
  if (options.time_stamp || record.bounds) {
    RETURN_IF_ERROR(centres);
    const RecordCentre& centre = centres->records[index];
    if (options.time_stamp || centre.width_days > 0) return centre.day_number;
  }
  const Calendar& calendar = times.calendar;
  const StampSeries series(times, options);
  const Date date = calendar.get_date(record.stamp);
  const bool is_on_first_or_last_day =
      date.day == 1 || calendar.get_date(record.stamp + 1).day == 1;
  const bool is_mean = record.method == TimeMethod::kMean ||
                       record.method == TimeMethod::kMeanBeforeStamp ||
                       times.is_declared_climatology;
  const bool is_alone = series.get_spacing_days() == 0;
  // Monthly means often have no attribute that says so, and such a stamp is half a month off.
  const bool may_be_monthly_mean =
      is_on_first_or_last_day && (is_alone || series.spans_whole_months());
  if (record.method == TimeMethod::kInstant || !(is_mean || may_be_monthly_mean))
    return record.stamp;
  if (!is_alone) {
    RETURN_IF_ERROR(centres);
    return centres->records[index].day_number;
  }
  RETURN_IF_ERROR(series.check_averaged_stamp(record));
  const bool is_month_centre = std::fmod(calendar.convert_to_month_number(record.stamp), 1) == 0.5;
  const bool is_daily_mean = !is_on_first_or_last_day && (date.day < 14 || date.day > 16);
  if (date.time_of_day_s == kSecondsPerDay / 2 && (is_month_centre || is_daily_mean))
    return record.stamp;
  return make_error(ErrorCode::kInvalidArgument,
                    "the only record, of {}, has no time bounds and may be the mean of a day or of "
                    "a month; if the stamp is its date, set time_stamp = \"centre\"",
                    format_date(date));
}

}  // namespace parareal::netcdf
