#include "netcdf/time/stamp_series.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace parareal::netcdf {
namespace {

using Times = std::vector<double>;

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

bool is_at_month_limit(double month) {
  return std::abs(std::remainder(month, 1)) < kMonthTolerance;
}

// Whether a time near 1 July is too far from the centre of its year for a leap day to explain it.
bool misses_year_centre(const Calendar& calendar, double day_number) {
  const double month = calendar.convert_to_month_number(day_number);
  if (std::abs(std::remainder(month - 6, 12)) > kMonthTolerance) return false;
  const double centre = std::midpoint(calendar.convert_from_month_number(std::round(month) - 6),
                                      calendar.convert_from_month_number(std::round(month) + 6));
  return std::abs(day_number - centre) > 1.5;
}

void sort_distinct_times(Times& times) {
  std::ranges::sort(times);
  times.erase(std::ranges::unique(times).begin(), times.end());
}

}  // namespace

double compute_median_spacing(Times times) {
  return compute_median(compute_gaps(std::move(times)));
}

double round_to_second(double day_number) {
  return std::round(day_number * kSecondsPerDay) / kSecondsPerDay;
}

bool is_close(double value, double expected) {
  return std::abs(value - expected) < 0.01 * expected;
}

StampSeries::StampSeries(const RecordTimes& times, const InputOptions& options)
    : times_(times),
      period_days_(options.period_s.value_or(0) / kSecondsPerDay),
      is_cycle_(times.is_declared_climatology || options.repeat == true),
      uses_earlier_rules_(options.uses_earlier_rules) {
  for (const RecordTime& record : times.records) stamps_.push_back(round_to_second(record.stamp));
  sort_distinct_times(stamps_);
  spacing_days_ = compute_median_spacing(stamps_);
  is_even_ = std::ranges::all_of(compute_gaps(stamps_),
                                 [&](double gap) { return gap > 0.4 * spacing_days_; });
  is_equidistant_ = std::ranges::all_of(compute_gaps(stamps_), [&](double gap) {
    return std::abs(std::remainder(gap, spacing_days_)) < 0.01;
  });

  // The zone of an origin is that of the intervals only if the stamps follow it.
  const Pattern utc = find_pattern(false);
  const bool has_zone = std::ranges::any_of(
      times.records, [](const RecordTime& record) { return record.zone_days != 0; });
  const Pattern local = has_zone ? find_pattern(true) : utc;
  is_local_ = spacing_days_ < 27 ? local.is_at_midnight_or_noon
                                 : (local.is_on_first_day || local.is_on_last_day) &&
                                       (local.is_at_midnight_or_noon || !utc.is_at_midnight);
  pattern_ = is_local_ ? local : utc;

  const Calendar& calendar = times.calendar;
  for (const RecordTime& record : times.records) {
    months_.push_back(calendar.convert_to_month_number(record.stamp + get_zone_days(record)));
  }
  sort_distinct_times(months_);
  first_month_ = calendar.convert_to_month_number(calendar.get_day_number(times.first_date) +
                                                  get_zone_days(times.records.front()));
  are_in_distinct_months_ = std::ranges::adjacent_find(months_, {}, [](double month) {
                              return std::floor(month);
                            }) == months_.end();
  const double spacing_months = compute_median_spacing(months_);
  is_roughly_monthly_ = std::abs(spacing_months - 1) <= 0.06;
  if (spacing_months > 0.5 && std::abs(std::remainder(spacing_months, 1)) <= 0.06 &&
      follows_months(std::round(spacing_months))) {
    spacing_months_ = std::round(spacing_months);
  }
  are_at_month_limits_ = spacing_months_ > 0 && std::ranges::all_of(months_, is_at_month_limit);
  if (are_at_month_limits_) position_at_month_limits_ = find_position_at_month_limits();
}

StampSeries::Pattern StampSeries::find_pattern(bool is_local) const {
  Pattern pattern;
  std::optional<int> previous_day;
  for (const RecordTime& record : times_.records) {
    const double stamp = record.stamp + (is_local ? record.zone_days : 0);
    const Date date = times_.calendar.get_date(stamp);
    const bool is_last_day = date.day >= 28 && times_.calendar.get_date(stamp + 1).day == 1;
    pattern.is_at_midnight &= date.time_of_day_s == 0;
    pattern.is_at_midnight_or_noon &= std::fmod(date.time_of_day_s, kSecondsPerDay / 2) == 0;
    pattern.is_on_first_day &= date.day == 1;
    pattern.is_on_last_day &= is_last_day;
    pattern.is_on_same_day &= date.day == previous_day.value_or(date.day);
    pattern.is_on_first_middle_or_last_day &=
        date.day == 1 || (date.day >= 14 && date.day <= 16) || is_last_day;
    previous_day = date.day;
  }
  return pattern;
}

// A spacing of about `month_count` months is no proof: records 30 days apart drift through them.
bool StampSeries::follows_months(double month_count) const {
  const Calendar& calendar = times_.calendar;
  const double month_days =
      (calendar.get_day_number({2004}) - calendar.get_day_number({2000})) / 48;
  const auto are_all_near = [&](double position, double tolerance) {
    return std::ranges::all_of(months_, [&](double month) {
      return std::abs(std::remainder(month - position, 1)) < tolerance;
    });
  };
  // Climatologies have the days 15, 45, ..., 345 in any calendar.
  if (is_cycle_ && are_in_distinct_months_ && are_all_near(0.5, 0.22)) return true;
  const bool is_file_equidistant = std::abs(times_.constant_spacing_days - spacing_days_) < 0.01;
  if (!is_file_equidistant && are_in_distinct_months_ &&
      (pattern_.is_on_same_day || pattern_.is_on_first_middle_or_last_day)) {
    return true;
  }
  // The first and last of cdo's seasons may be incomplete.
  return is_equidistant_ ? std::abs(spacing_days_ / month_count - month_days) < 0.1
                         : month_count > 1 || are_all_near(months_.front(), kMonthTolerance);
}

Result<double> StampSeries::shift_to_centre(const RecordTime& record, TimeStamp position) const {
  const double stamp = record.stamp;
  if (position == TimeStamp::kCentre) return stamp;
  const int direction = position == TimeStamp::kStart ? 1 : -1;
  if (are_at_month_limits_) {
    const double zone_days = get_zone_days(record);
    const double limit = std::round(times_.calendar.convert_to_month_number(stamp + zone_days));
    return times_.calendar.convert_from_month_number(limit + direction * spacing_months_ / 2) -
           zone_days;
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

Result<double> StampSeries::infer_centre(const RecordTime& record) const {
  if (record.method == TimeMethod::kInstant || spacing_days_ == 0) return record.stamp;
  const std::optional<double> centre = apply_convention(record);
  if (uses_earlier_rules_) return centre.value_or(record.stamp);
  RETURN_IF_ERROR(check_averaged_stamp(record));
  if (!centre && record.method == TimeMethod::kUndeclared) {
    return refuse_record(record, "may be an instant or a mean");
  }
  if (!centre) {
    return refuse_record(record, fmt::format("is a mean or an accumulation, over the spacing of "
                                             "{:.4g} hours unless period_s gives another time",
                                             24 * spacing_days_));
  }
  if (*centre == record.stamp) return *centre;
  if (!is_even_) return refuse_record(record, "belongs to a series with several spacings");
  if (record.may_be_sample)
    return refuse_record(record, "may lie at its stamp, since a tool interpolated or selected it");
  if (record.method == TimeMethod::kGribInstant) {
    return refuse_record(record, "may be an instant, as its attributes say, or a mean of instants");
  }
  if (may_end_interval(record)) {
    return refuse_record(record, fmt::format("may be the mean of the {} before or after its stamp",
                                             is_monthly() ? "month" : "interval"));
  }
  return *centre;
}

Result<void> StampSeries::check_averaged_stamp(const RecordTime& record) const {
  if (uses_earlier_rules_) return {};
  // A running mean of an odd number of months has the stamp of its middle month, like that month.
  const bool has_even_window = record.has_even_running_mean;
  // The centre of an odd number of months lies in mid-month, and that of an even number at a limit.
  // Annual records may be the means of any number of months.
  const double month_count = std::round(spacing_days_ / (365.0 / 12));
  const bool are_centred =
      month_count < 12 && is_at_month_limit(months_[months_.size() / 2] - month_count / 2);
  bool may_miss_centre =
      record.has_mean_of_month_starts &&
      (spacing_days_ == 0 || has_even_window || (month_count > 1 && !are_centred));
  // Without the attributes of monthly means, only a spacing of whole months indicates them.
  if (record.has_lost_bounds_of_cdo_mean && spacing_months_ > 0 && spacing_months_ < 12) {
    may_miss_centre |= is_monthly() ? has_even_window : !are_centred;
  }
  if (!may_miss_centre && !record.may_be_season_or_quarter) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the record of {} has no time bounds and {}, or set time_stamp = \"centre\" if each stamp is "
      "the centre of its interval",
      format_date(times_.calendar.get_date(record.stamp)),
      may_miss_centre
          ? "may be a mean of month-end or first-of-month records, whose stamp is half a month "
            "from "
            "its centre; apply `cdo settbounds,month` before averaging with cdo, and keep the "
            "bounds"
          : "may be cdo's mean of a season or of a quarter; keep all four records in one file");
}

Error StampSeries::refuse_record(const RecordTime& record, std::string_view cause) const {
  return make_error(ErrorCode::kInvalidArgument, "the record of {} has no time bounds and {}; {}",
                    format_date(times_.calendar.get_date(record.stamp)), cause, kTimeStampAdvice);
}

// Data centres and xarray stamp a mean at its start, and models such as CESM at its end.
bool StampSeries::may_end_interval(const RecordTime& record) const {
  const Calendar& calendar = times_.calendar;
  const bool is_daily = is_close(spacing_days_, 1);
  const bool is_at_limit =
      is_daily ||
      (spacing_months_ > 0 && calendar.get_date(record.stamp + get_zone_days(record)).day == 1);
  if (!is_at_limit || record.stamp_convention == StampConvention::kStart) return false;
  const Date first = calendar.get_date(calendar.convert_from_month_number(
      are_at_month_limits_ ? std::round(first_month_) : first_month_));
  if (record.stamp_convention == StampConvention::kLostBounds || (is_monthly() && first.month == 2))
    return true;
  if (record.stamp_convention == StampConvention::kImpliedStart &&
      record.method != TimeMethod::kMean) {
    return false;
  }
  const Calendar::Kind kind = calendar.get_kind();
  const bool is_model_output =
      !times_.is_declared_climatology &&
      (kind == Calendar::kNoLeap || kind == Calendar::kAllLeap || kind == Calendar::k360Day);
  if (record.method != TimeMethod::kUndeclared) {
    return is_model_output || (is_daily ? first.day == 2 : first.month != 1);
  }
  return !times_.is_declared_climatology &&
         (is_daily ? first.day == 2 && (is_model_output || first.month == 1) : first.month != 1);
}

// The centre of an even number of months lies near the limit of a month too.
std::optional<TimeStamp> StampSeries::find_position_at_month_limits() const {
  const auto month_count = static_cast<int>(spacing_months_);
  if (month_count % 2 == 0) {
    const auto convert_month = [&](double month) {
      return times_.calendar.convert_from_month_number(month);
    };
    // The mean of daily stamps at 00:00 lies half a day before the centre.
    const bool are_centres = std::ranges::all_of(months_, [&](double month) {
      const double centre = std::midpoint(convert_month(std::round(month) - spacing_months_ / 2),
                                          convert_month(std::round(month) + spacing_months_ / 2));
      return std::abs(convert_month(month) - centre) < 0.75;
    });
    // Whether intervals that start this many months from the stamps divide calendar years.
    const auto is_aligned = [&](double offset) {
      return std::fmod(std::round(months_.front()) + offset, std::gcd(month_count, 12)) == 0;
    };
    const bool is_centre_aligned = is_aligned(spacing_months_ / 2);
    const bool are_on_limit_days = pattern_.is_on_first_day || pattern_.is_on_last_day;
    if (are_on_limit_days ? are_centres && is_centre_aligned && !pattern_.is_at_midnight
                          : are_centres || (is_centre_aligned && !is_aligned(0))) {
      return TimeStamp::kCentre;
    }
    if (is_centre_aligned || !is_aligned(0)) return std::nullopt;
  }
  return std::remainder(first_month_, 1) >= 0 ? TimeStamp::kStart : TimeStamp::kEnd;
}

// Returns nothing for a mean that producers stamp in different ways.
std::optional<double> StampSeries::apply_convention(const RecordTime& record) const {
  const Calendar& calendar = times_.calendar;
  const double zone_days = get_zone_days(record);
  if (is_monthly()) {
    const double month = calendar.convert_to_month_number(record.stamp + zone_days);
    const bool is_near_start = are_at_month_limits_ && !are_in_distinct_months_;
    return calendar.convert_from_month_number(
               (is_near_start ? std::round(month) : std::floor(month)) + 0.5) -
           zone_days;
  }
  if (is_roughly_monthly_) return std::nullopt;
  const Date date = calendar.get_date(record.stamp + zone_days);
  const double day_fraction = date.time_of_day_s / kSecondsPerDay;
  if (record.method == TimeMethod::kMeanBeforeStamp && std::fmod(date.time_of_day_s, 3600) == 0) {
    // A 3-hourly series may hold means of 3 hours, or every third hourly mean.
    if (spacing_days_ < 0.99 && (period_days_ > 0 || is_close(spacing_days_, kHourDays))) {
      return *shift_to_centre(record, TimeStamp::kEnd);
    }
    return std::nullopt;
  }
  if (is_close(spacing_days_, 1) && day_fraction == 0) {
    return pattern_.is_at_midnight_or_noon ? std::optional(record.stamp + 0.5) : std::nullopt;
  }
  if (record.method == TimeMethod::kUndeclared || record.method == TimeMethod::kGribInstant) {
    // xarray's seasonal and annual means have these stamps, and no attribute that marks them.
    const bool may_be_resampled =
        spacing_months_ > 0 && !is_cycle_ && (pattern_.is_on_first_day || pattern_.is_on_last_day);
    return may_be_resampled ? std::nullopt : std::optional(record.stamp);
  }
  if (spacing_months_ == 12 && !record.has_month_selection &&
      misses_year_centre(calendar, record.stamp + zone_days)) {
    return std::nullopt;
  }
  if (are_at_month_limits_) {
    if (!position_at_month_limits_) return std::nullopt;
    return *shift_to_centre(record, *position_at_month_limits_);
  }
  // An annual mean may have the stamp of any of its months, like a selection of that month.
  if (spacing_months_ == 12 && !record.has_month_selection &&
      std::abs(std::remainder(months_.front() - 6, 12)) > kMonthTolerance) {
    return std::nullopt;
  }
  // Intervals start with a month or a day, so such stamps are their centres.
  const bool is_centred =
      spacing_months_ > 0 || is_close(std::fmod(day_fraction, spacing_days_), spacing_days_ / 2);
  return is_centred ? std::optional(record.stamp) : std::nullopt;
}

}  // namespace parareal::netcdf
