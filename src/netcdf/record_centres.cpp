#include "netcdf/record_centres.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>

namespace parareal::netcdf {
namespace {

using Times = std::vector<double>;
// For each record, its centre if that is known.
using PartialCentres = std::vector<std::optional<RecordCentre>>;

// Covers the shift of a time of year by a leap day.
constexpr double kLeapToleranceDays = 1.5;
// In months. Twelve equally spaced times lie up to 2.2 days from the same point of each month.
constexpr double kMonthTolerance = 0.12;
constexpr double kMaxSubannualDays = 330;
constexpr double kHourDays = 1.0 / 24;

double compute_median(Times values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[(values.size() - 1) / 2];
}

// The differences between consecutive distinct times.
Times compute_gaps(Times times) {
  std::ranges::sort(times);
  Times gaps;
  for (size_t index = 1; index < times.size(); ++index) {
    if (times[index] != times[index - 1]) gaps.push_back(times[index] - times[index - 1]);
  }
  return gaps;
}

// Files with different units give one time with different rounding errors.
double round_to_second(double day_number) {
  return std::round(day_number * kSecondsPerDay) / kSecondsPerDay;
}

bool is_close(double value, double expected) {
  return std::abs(value - expected) < 0.01 * expected;
}

bool is_at_month_limit(double month) {
  return std::abs(std::remainder(month, 1)) < kMonthTolerance;
}

// The stamps of an input, whose spacing gives the intervals of the records without bounds.
class StampSeries {
 public:
  StampSeries(const RecordTimes& times, const InputOptions& options)
      : times_(times), period_days_(options.period_s.value_or(0) / kSecondsPerDay) {
    for (const RecordTime& record : times.records) stamps_.push_back(round_to_second(record.stamp));
    std::ranges::sort(stamps_);
    stamps_.erase(std::ranges::unique(stamps_).begin(), stamps_.end());
    spacing_days_ = compute_median_spacing(stamps_);
    is_even_ = std::ranges::all_of(compute_gaps(stamps_),
                                   [&](double gap) { return gap > 0.4 * spacing_days_; });
    Times months = stamps_;
    for (double& month : months) month = times.calendar.convert_to_month_number(month);
    const double spacing_months = compute_median_spacing(months);
    if (std::abs(std::remainder(spacing_months, 1)) <= 0.06) {
      spacing_months_ = std::round(spacing_months);
    }
    are_at_month_limits_ = spacing_months_ > 0 && std::ranges::all_of(months, is_at_month_limit);
    for (double& month : months) month = std::floor(month);
    are_in_distinct_months_ = std::ranges::adjacent_find(months) == months.end();
  }

  double get_spacing_days() const { return spacing_days_; }
  size_t count_stamps() const { return stamps_.size(); }
  bool is_monthly() const { return spacing_months_ == 1; }

  Result<double> shift_to_centre(double stamp, TimeStamp position) const {
    if (position == TimeStamp::kCentre) return stamp;
    const int direction = position == TimeStamp::kStart ? 1 : -1;
    if (are_at_month_limits_) {
      return times_.calendar.convert_from_month_number(
          std::round(times_.calendar.convert_to_month_number(stamp)) +
          direction * spacing_months_ / 2);
    }
    // A daily mean of hourly accumulations has their period, and still stands for its day.
    if (period_days_ > 0 && spacing_days_ < 0.99) return stamp + direction * period_days_ / 2;
    if (spacing_days_ == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "time_stamp needs the length of the interval of the only record; set "
                        "period_s to it");
    }
    const auto index =
        std::ranges::lower_bound(stamps_, round_to_second(stamp)) - stamps_.begin() + direction;
    const bool has_neighbour = index >= 0 && index < std::ssize(stamps_) &&
                               std::abs(stamps_[index] - stamp) < 1.5 * spacing_days_;
    return has_neighbour ? (stamp + stamps_[index]) / 2 : stamp + direction * spacing_days_ / 2;
  }

  Result<double> infer_centre(const RecordTime& record) const {
    if (record.method == TimeMethod::kInstant || spacing_days_ == 0) return record.stamp;
    const std::optional<double> centre = apply_convention(record);
    if (!centre) {
      return refuse_record(record, fmt::format("is a mean or an accumulation, over the spacing of "
                                               "{:.4g} hours unless period_s gives another time",
                                               24 * spacing_days_));
    }
    if (*centre == record.stamp) return *centre;
    if (!is_even_) return refuse_record(record, "belongs to a series with several spacings");
    if (record.method == TimeMethod::kGribInstant) {
      return refuse_record(record,
                           "may be an instant, as its attributes say, or a mean of instants");
    }
    if (may_end_interval(record)) {
      return refuse_record(record,
                           fmt::format("may be the mean of the {} before or after its stamp",
                                       is_monthly() ? "month" : "interval"));
    }
    return *centre;
  }

  Error refuse_record(const RecordTime& record, std::string_view cause) const {
    return make_error(ErrorCode::kInvalidArgument, "the record of {} has no time bounds and {}; {}",
                      format_date(times_.calendar.get_date(record.stamp)), cause, kTimeStampAdvice);
  }

 private:
  // Data centres and xarray stamp a mean at its start, and models such as CESM at its end.
  bool may_end_interval(const RecordTime& record) const {
    const Date date = times_.calendar.get_date(record.stamp);
    const bool is_daily = is_close(spacing_days_, 1);
    const bool is_at_limit = is_daily || (spacing_months_ > 0 && date.day == 1);
    if (!is_at_limit || record.stamp_convention == StampConvention::kStart) return false;
    const Date& first = times_.first_date;
    if (record.stamp_convention == StampConvention::kLostBounds ||
        (is_monthly() && first.month == 2))
      return true;
    if (record.method != TimeMethod::kMean) return false;
    const Calendar::Kind kind = times_.calendar.get_kind();
    const bool is_model_output =
        !times_.is_declared_climatology &&
        (kind == Calendar::kNoLeap || kind == Calendar::kAllLeap || kind == Calendar::k360Day);
    return is_model_output || (is_daily ? first.day == 2 : first.month != 1);
  }

  // Returns nothing for a mean that producers stamp in different ways.
  std::optional<double> apply_convention(const RecordTime& record) const {
    const Calendar& calendar = times_.calendar;
    if (is_monthly()) {
      const double month = calendar.convert_to_month_number(record.stamp);
      const bool is_near_start = are_at_month_limits_ && !are_in_distinct_months_;
      return calendar.convert_from_month_number(
          (is_near_start ? std::round(month) : std::floor(month)) + 0.5);
    }
    const Date date = calendar.get_date(record.stamp);
    const double day_fraction = date.time_of_day_s / kSecondsPerDay;
    if (record.method == TimeMethod::kMeanBeforeStamp && std::fmod(date.time_of_day_s, 3600) == 0) {
      // A 3-hourly series may hold means of 3 hours, or every third hourly mean.
      if (spacing_days_ < 0.99 && (period_days_ > 0 || is_close(spacing_days_, kHourDays))) {
        return *shift_to_centre(record.stamp, TimeStamp::kEnd);
      }
      return std::nullopt;
    }
    if (is_close(spacing_days_, 1) && day_fraction == 0) return record.stamp + 0.5;
    if (record.method == TimeMethod::kUndeclared || record.method == TimeMethod::kGribInstant) {
      return record.stamp;
    }
    if (are_at_month_limits_) {
      return *shift_to_centre(record.stamp,
                              times_.first_date.day < 15 ? TimeStamp::kStart : TimeStamp::kEnd);
    }
    // Intervals start with a month or a day, so such stamps are their centres.
    const bool is_centred =
        spacing_months_ > 0 || is_close(std::fmod(day_fraction, spacing_days_), spacing_days_ / 2);
    return is_centred ? std::optional(record.stamp) : std::nullopt;
  }

  const RecordTimes& times_;
  double period_days_;  // 0 unless the job gives it.
  Times stamps_;        // Strictly ascending.
  double spacing_days_;
  double spacing_months_ = 0;  // 0 unless it is a whole number.
  bool is_even_;
  bool are_at_month_limits_;
  bool are_in_distinct_months_;
};

// The bounds of a climatology run from the start of the interval in the first year to its end in
// the last year (CF 1.9 section 7.4). Returns its end in the first year.
double find_first_interval_end(const Calendar& calendar, const Interval& bounds) {
  Date date = calendar.get_date(bounds.last);
  date.year = calendar.get_date(bounds.first).year;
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

Result<PartialCentres> locate_bounded_records(const RecordTimes& times, const RecordCentres& series,
                                              const InputOptions& options) {
  const Calendar& calendar = times.calendar;
  // For records without bounds, cdo's means over several years are bounded by their first and last
  // stamp, which are whole years apart.
  const double min_width_days =
      series.is_climatology ? std::min(1.1, 0.4 * series.spacing_days) : 0;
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
        candidates[index] = {is_instant ? record.stamp
                                        : *series.shift_to_centre(record.stamp, position)};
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

double compute_median_spacing(Times times) {
  return compute_median(compute_gaps(std::move(times)));
}

Result<RecordCentres> locate_record_centres(const RecordTimes& times, const InputOptions& options) {
  const StampSeries series(times, options);
  RecordCentres result{times.calendar,
                       {},
                       series.get_spacing_days(),
                       is_climatology(times, series.get_spacing_days())};
  Result<PartialCentres> centres = locate_bounded_records(times, result, options);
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
        options.time_stamp ? series.shift_to_centre(record.stamp, *options.time_stamp)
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
  const bool may_be_monthly_mean = is_on_first_or_last_day && (is_alone || series.is_monthly());
  if (record.method == TimeMethod::kInstant || !(is_mean || may_be_monthly_mean))
    return record.stamp;
  if (!is_alone) {
    RETURN_IF_ERROR(centres);
    return centres->records[index].day_number;
  }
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
