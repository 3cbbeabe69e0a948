#include "netcdf/time/time_axis.h"

#include <algorithm>
#include <cmath>

#include "netcdf/time/stamp_series.h"

namespace parareal::netcdf {
namespace {

constexpr Calendar kModelCalendar(Calendar::kNoLeap);
// The longest accepted interval between two records, relative to the typical one.
constexpr double kMaxGapRatio = 1.6;

// Compressing a February of 29 days would shift such records by up to their whole length.
bool keeps_dates(const RecordCentres& centres) {
  return centres.spacing_days < 1.01 && centres.calendar.get_kind() != Calendar::k360Day;
}

Date get_record_date(const RecordCentres& centres, size_t index) {
  return centres.calendar.get_date(centres.records[index].day_number);
}

Date limit_to_model_days(Date date) {
  if (date.month == 2) date.day = std::min(date.day, 28);
  return date;
}

// Returns a year with a fraction. Each month maps to the same month of the model.
double convert_to_model_year(const RecordCentres& centres, size_t index) {
  const double day_number =
      keeps_dates(centres)
          ? kModelCalendar.get_day_number(limit_to_model_days(get_record_date(centres, index)))
          : centres.records[index].day_number;
  const Calendar& calendar = keeps_dates(centres) ? kModelCalendar : centres.calendar;
  return (kModelCalendar.convert_from_month_number(calendar.convert_to_month_number(day_number)) -
          kModelCalendar.get_day_number({0})) /
         365;
}

// A record of 29 February lies on the 28th, and remains only if that day lacks its own. Removing
// the leap day from means that are stamped at their ends has this effect.
Axis sort_records(const std::vector<double>& years, const RecordCentres& centres) {
  Axis sorted = make_sorted_axis(years);
  if (!keeps_dates(centres)) return sorted;
  const auto is_on_leap_day = [&](size_t index) {
    const Date date = get_record_date(centres, sorted.file_indexes[index]);
    return date.month == 2 && date.day == 29;
  };
  std::vector<double> ordinary_years;
  for (size_t index = 0; index < years.size(); ++index) {
    if (!is_on_leap_day(index)) ordinary_years.push_back(sorted.coordinates[index]);
  }
  const double radius = 0.75 * centres.spacing_days / 365;
  Axis axis;
  for (size_t index = 0; index < years.size(); ++index) {
    const double year = sorted.coordinates[index];
    const auto nearby = std::ranges::lower_bound(ordinary_years, year - radius);
    if (is_on_leap_day(index) && nearby != ordinary_years.end() && *nearby < year + radius)
      continue;
    axis.coordinates.push_back(year);
    axis.file_indexes.push_back(sorted.file_indexes[index]);
  }
  return axis;
}

Result<void> check_gaps(const Axis& axis, const RecordCentres& centres,
                        const InputOptions& options) {
  const double spacing_days = 365 * compute_median_spacing(axis.coordinates);
  for (size_t index = 1; index < axis.coordinates.size(); ++index) {
    const size_t earlier = axis.file_indexes[index - 1];
    const size_t later = axis.file_indexes[index];
    const double gap_days = 365 * (axis.coordinates[index] - axis.coordinates[index - 1]);
    // Bounds show a gap even if every gap is equal, as in the Januaries of several years. Those of
    // cdo end at the last averaged stamp, so short ones do not.
    const double width_days =
        std::max(centres.records[earlier].width_days, centres.records[later].width_days);
    const double expected_days =
        width_days > 0.9 ? std::min(width_days, spacing_days) : spacing_days;
    if (gap_days <= std::max(kMaxGapRatio * expected_days, options.max_gap_days + 1e-3)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the records have a gap from {} to {}; expected one about every {:.3g} days: "
                      "add the missing records to `path`, select others with time_index, or set "
                      "max_gap_days = {:g} to interpolate across the gap",
                      format_date(get_record_date(centres, earlier)),
                      format_date(get_record_date(centres, later)), expected_days,
                      std::ceil(gap_days - 1e-3));
  }
  return {};
}

Result<Axis> make_annual_axis(std::vector<double> years, const RecordCentres& centres,
                              const InputOptions& options) {
  const auto [first_year, last_year] = std::ranges::minmax(years);
  if (!centres.is_climatology && last_year - first_year > 1 - centres.spacing_days / 730) {
    return make_error(ErrorCode::kInvalidArgument,
                      "repeat = true, but {} records span {:.2f} years; expected one annual cycle: "
                      "select it with time_index = [first, last]",
                      years.size(), last_year - first_year + centres.spacing_days / 365);
  }
  for (double& year : years) year = std::fmod(round_coordinate(year - std::floor(year)), 1);
  Axis axis = sort_records(years, centres);
  Axis closed_axis = axis;
  closed_axis.coordinates.push_back(axis.coordinates.front() + 1);
  closed_axis.file_indexes.push_back(axis.file_indexes.front());
  const Result<void> status = check_gaps(closed_axis, centres, options);
  if (status) return axis;
  return make_error(ErrorCode::kInvalidArgument, "as an annual cycle, {}", status.error().message);
}

Result<Axis> make_dated_axis(const std::vector<double>& years, const RecordCentres& centres,
                             const InputOptions& options) {
  Axis axis = sort_records(years, centres);
  if (axis.coordinates.front() < 1 || axis.coordinates.back() >= 10000 ||
      axis.coordinates.front() == axis.coordinates.back()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the records run from {} to {}; expected distinct dates of the model in the "
                      "years 1 to 9999, or one year of records with repeat = true",
                      format_date(get_record_date(centres, axis.file_indexes.front())),
                      format_date(get_record_date(centres, axis.file_indexes.back())));
  }
  RETURN_IF_ERROR(check_gaps(axis, centres, options));
  return axis;
}

}  // namespace

Result<Axis> make_record_axis(const RecordCentres& centres, const InputOptions& options) {
  std::vector<double> years(centres.records.size());
  for (size_t index = 0; index < years.size(); ++index) {
    years[index] = convert_to_model_year(centres, index);
  }
  if (!options.repeat.value_or(centres.is_climatology))
    return make_dated_axis(years, centres, options);
  Result<Axis> cycle = make_annual_axis(years, centres, options);
  if (cycle || options.repeat) return cycle;
  // Part of a climatology can still drive a run within its dates.
  Result<Axis> dated_axis = make_dated_axis(years, centres, options);
  return dated_axis ? dated_axis : cycle;
}

std::string format_start_date(const Calendar& calendar, double day_number) {
  Date date = limit_to_model_days(calendar.get_date(day_number));
  if (date.year < 1 || date.year > 9999) date.year = 1;
  return format_date(date);
}

}  // namespace parareal::netcdf
