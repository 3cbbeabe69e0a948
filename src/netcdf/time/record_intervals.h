// The interval that a record stands for under a given reading. Nothing here chooses the reading.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "netcdf/file/input_options.h"
#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

// In months. Twelve equally spaced times lie up to 2.2 days from the same point of each month.
inline constexpr double kMonthTolerance = 0.12;

// Times are day numbers in UTC.
struct RecordCentre {
  double day_number;
  std::optional<Interval> interval = {};  // Unset if the record only has its stamp.

  double get_width_days() const { return interval ? interval->last - interval->first : 0; }
};

// Ignores repeated times, and returns 0 if all are equal.
double compute_median_spacing(std::vector<double> times);
// Files with different units give one time with different rounding errors.
double round_to_second(double day_number);
// The distinct stamps of `times`, rounded and ascending.
std::vector<double> list_stamps(const RecordTimes& times);
// Omits the clock time 00:00:00.
std::string format_day_number(const Calendar& calendar, double day_number);

// Days and months are those of the time zone of each record's origin. `times` must outlive the
// locator.
class IntervalLocator {
 public:
  IntervalLocator(const RecordTimes& times, const InputOptions& options);

  // The median between distinct stamps; 0 if there is only one.
  // Whether period_s is the length of a record that is stamped at a limit. A daily mean of hourly
  // accumulations has their period, and still stands for its day.
  bool has_stated_length() const { return period_days_ > 0 && spacing_days_ < 0.99; }
  double get_spacing_days() const { return spacing_days_; }
  // Fails if the records lack the spacing or the bounds that `reading` needs.
  Result<std::vector<RecordCentre>> locate_records(TimeReading reading) const;

 private:
  Result<RecordCentre> locate_record(const RecordTime& record, TimeReading reading) const;
  Result<RecordCentre> shift_to_centre(const RecordTime& record, int direction) const;
  double find_month(const RecordTime& record, double day_number) const;
  RecordCentre locate_months(const RecordTime& record, double first_month, double end_month) const;
  double count_spanned_months() const;

  const RecordTimes& times_;
  double period_days_;  // 0 unless the job gives it.
  std::vector<double> stamps_;
  double spacing_days_;
  double spanned_month_count_;  // From one stamp to the next; 0 unless they are limits of months.
  bool has_partial_bounds_;
};

}  // namespace parareal::netcdf
