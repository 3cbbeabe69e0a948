// The stamps of an input, whose spacing gives the intervals of the records without bounds.
#pragma once

#include <optional>
#include <vector>

#include "netcdf/file/input_options.h"
#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

// In months. Twelve equally spaced times lie up to 2.2 days from the same point of each month.
inline constexpr double kMonthTolerance = 0.12;

// Ignores repeated times, and returns 0 if all are equal.
double compute_median_spacing(std::vector<double> times);
// Files with different units give one time with different rounding errors.
double round_to_second(double day_number);
// Whether the relative difference is below 1%.
bool is_close(double value, double expected);

// The constructor's arguments must outlive the series. Times are day numbers in UTC.
class StampSeries {
 public:
  StampSeries(const RecordTimes& times, const InputOptions& options);

  double get_spacing_days() const { return spacing_days_; }
  size_t count_stamps() const { return stamps_.size(); }
  bool is_monthly() const { return spacing_months_ == 1; }
  bool spans_whole_months() const { return spacing_months_ > 0; }

  Result<double> shift_to_centre(const RecordTime& record, TimeStamp position) const;
  // Fails if the stamps have more than one reading.
  Result<double> infer_centre(const RecordTime& record) const;
  // Fails if a tool averaged the record, and its stamp does not locate its interval.
  Result<void> check_averaged_stamp(const RecordTime& record) const;
  Error refuse_record(const RecordTime& record, std::string_view cause) const;

 private:
  // What all stamps have in common, in one time zone.
  struct Pattern {
    bool is_at_midnight = true;
    bool is_at_midnight_or_noon = true;
    bool is_on_first_day = true;
    bool is_on_last_day = true;
    bool is_on_same_day = true;
    bool is_on_first_middle_or_last_day = true;
  };

  Pattern find_pattern(bool is_local) const;
  double get_zone_days(const RecordTime& record) const { return is_local_ ? record.zone_days : 0; }
  bool follows_months(double month_count) const;
  bool may_end_interval(const RecordTime& record) const;
  std::optional<TimeStamp> find_position_at_month_limits() const;
  std::optional<double> apply_convention(const RecordTime& record) const;

  const RecordTimes& times_;
  double period_days_;  // 0 unless the job gives it.
  bool is_cycle_;
  bool uses_earlier_rules_;
  std::vector<double> stamps_;  // Strictly ascending.
  double spacing_days_;
  bool is_even_;
  bool is_equidistant_;  // Every gap is a multiple of the spacing.
  // The intervals are days or months of the files' time zones. The following are in those zones.
  bool is_local_;
  Pattern pattern_;
  std::vector<double> months_;  // The month number of each distinct stamp.
  double first_month_;          // That of the files' first stamp.
  double spacing_months_ = 0;   // 0 unless the records follow the calendar's months.
  bool is_roughly_monthly_;
  bool are_at_month_limits_;
  bool are_in_distinct_months_;
  std::optional<TimeStamp> position_at_month_limits_;
};

}  // namespace parareal::netcdf
