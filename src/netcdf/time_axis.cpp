#include "netcdf/time_axis.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace parareal::netcdf {
namespace {

constexpr Calendar kModelCalendar(Calendar::kNoLeap);
// The longest accepted interval between two records, relative to the typical one.
constexpr double kMaxGapRatio = 1.6;

TimeEncoding get_time_encoding(const Variable& time) {
  const std::vector<double> cycle_length = time.get_numeric_attribute("cycle_length");
  return {.units = time.get_text_attribute("units"),
          .calendar = time.get_text_attribute("calendar"),
          .name = time.get_name(),
          .length = time.get_dimensions().empty() ? 1 : time.get_dimensions().front().length,
          .cycle_length = cycle_length.empty() ? 0 : cycle_length.front()};
}

// Returns the day numbers [record][2], or nothing if the file has no bounds that can be decoded.
std::vector<double> read_time_bounds(const Variable& time, size_t first_index, size_t record_count,
                                     Warnings& warnings) {
  std::optional<Variable> bounds = time.find_bounds_variable("climatology");
  if (!bounds) bounds = time.find_bounds_variable("bounds");
  if (!bounds) return {};
  TimeEncoding encoding = get_time_encoding(time);
  if (std::string units = bounds->get_text_attribute("units"); units.find("since") != units.npos) {
    encoding.units = std::move(units);
  }
  const Result<std::vector<double>> values = bounds->read_all_values();
  const Result<DecodedTimes> limits =
      values ? decode_times(std::span(*values).subspan(2 * first_index, 2 * record_count), encoding)
             : values.error();
  if (limits) return limits->day_numbers;
  warnings.push_back(fmt::format("the time bounds \"{}\" are ignored: {}", bounds->get_name(),
                                 limits.error().message));
  return {};
}

// Returns a year with a fraction. Each month maps to the same month of the model's 365 days.
double convert_to_model_year(const Calendar& calendar, double day_number) {
  const double month_number = calendar.convert_to_month_number(day_number);
  return (kModelCalendar.convert_from_month_number(month_number) -
          kModelCalendar.get_day_number({0})) /
         365;
}

Result<Axis> make_annual_axis(std::vector<double> years, bool is_climatology) {
  const auto [first_year, last_year] = std::ranges::minmax(years);
  const double mean_spacing = 1.0 / static_cast<double>(years.size());
  for (double& year : years) year = std::fmod(round_coordinate(year - std::floor(year)), 1);
  // `cdo ydaymean` writes no bounds, and stamps each day in the last year that has it.
  is_climatology = is_climatology || std::ranges::is_sorted(years);
  if (!is_climatology && last_year - first_year > 1 - mean_spacing / 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} records span {:.2f} years; expected one annual cycle: select it with "
                      "time_index = [first, last]",
                      years.size(), last_year - first_year);
  }
  Axis axis = make_sorted_axis(years);
  double previous_fraction = axis.coordinates.back() - 1;
  for (const double fraction : axis.coordinates) {
    const double gap = fraction - std::exchange(previous_fraction, fraction);
    if (gap <= 0 || gap > kMaxGapRatio * mean_spacing) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} records have a gap of {:.1f} days; expected records that cover the "
                        "year evenly, or one record selected with time_index",
                        years.size(), gap * 365);
    }
  }
  return axis;
}

Result<Axis> make_dated_axis(const std::vector<double>& years, const DecodedTimes& centres) {
  Axis axis = make_sorted_axis(years);
  const auto format_record_date = [&](size_t index) {
    return format_date(centres.calendar.get_date(centres.day_numbers[axis.file_indexes[index]]));
  };
  if (axis.coordinates.front() < 1 || axis.coordinates.back() >= 10000) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the records run from {} to {}; expected one annual cycle, or dates in the years 1 to 9999",
        format_record_date(0), format_record_date(years.size() - 1));
  }
  const double spacing = compute_median_spacing(years);
  for (size_t index = 1; index < years.size(); ++index) {
    const double gap = axis.coordinates[index] - axis.coordinates[index - 1];
    if (gap == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "two records lie at {}; expected distinct times",
                        format_record_date(index));
    }
    if (gap > kMaxGapRatio * spacing && spacing > 0) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the records have a gap from {} to {}; expected one about every {:.3g} days",
          format_record_date(index - 1), format_record_date(index), spacing * 365);
    }
  }
  return axis;
}

}  // namespace

Result<RecordTimes> read_record_times(const Variable& time, size_t first_index, size_t record_count,
                                      TimeStamp time_stamp, Warnings& warnings) {
  const Result<std::vector<double>> values = time.read_all_values();
  RETURN_IF_ERROR(values);
  const Result<DecodedTimes> stamps =
      decode_times(std::span(*values).subspan(first_index, record_count), get_time_encoding(time));
  RETURN_IF_ERROR(stamps);
  return RecordTimes{*stamps, read_time_bounds(time, first_index, record_count, warnings),
                     time_stamp, first_index == 0};
}

Result<Axis> make_record_axis(const RecordTimes& times, Warnings& warnings) {
  const RecordCentres centres = locate_record_centres(times, warnings);
  std::vector<double> years = centres.times.day_numbers;
  for (double& time : years) time = convert_to_model_year(centres.times.calendar, time);
  Result<Axis> cycle = make_annual_axis(years, centres.is_climatology);
  if (cycle || centres.is_climatology) return cycle;
  return make_dated_axis(years, centres.times);
}

Result<std::string> read_record_date(const Variable& time, size_t index, TimeStamp time_stamp,
                                     Warnings& warnings) {
  // The neighbouring records show the length of the interval.
  const size_t first_index = index == 0 ? 0 : index - 1;
  const size_t end_index = std::min(index + 2, get_time_encoding(time).length);
  const Result<RecordTimes> times =
      read_record_times(time, first_index, end_index - first_index, time_stamp, warnings);
  RETURN_IF_ERROR(times);
  const DecodedTimes centres = locate_record_centres(*times, warnings).times;
  Date date = centres.calendar.get_date(centres.day_numbers[index - first_index]);
  if (date.year < 1 || date.year > 9999) date.year = 1;
  if (date.month == 2) date.day = std::min(date.day, 28);
  return format_date(date);
}

}  // namespace parareal::netcdf
