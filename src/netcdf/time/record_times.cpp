#include "netcdf/time/record_times.h"

#include <algorithm>
#include <cmath>

#include "netcdf/time/time_units.h"

namespace parareal::netcdf {
namespace {

TimeEncoding get_time_encoding(const Variable& time) {
  const std::vector<double> cycle_length = time.get_numeric_attribute("cycle_length");
  const std::vector<double> leap_year = time.get_numeric_attribute("leap_year");
  // FMS, the framework of MOM, writes calendar_type.
  return {.units = time.get_text_attribute("units"),
          .calendar = time.get_text_attribute(time.has_attribute("calendar") ? "calendar"
                                                                             : "calendar_type"),
          .name = time.get_name(),
          .length = time.get_dimensions().empty() ? 1 : time.get_dimensions().front().length,
          .cycle_length = cycle_length.empty() ? 0 : cycle_length.front(),
          .month_lengths = time.get_numeric_attribute("month_lengths"),
          .leap_year = leap_year.empty() ? std::nullopt : std::optional(leap_year.front())};
}

// A float count of days or seconds since 1900 misses a whole or half hour by up to 169 s.
// `is_float` says that `values`, from which `times` are decoded, were rounded to float.
void remove_float_error(bool is_float, std::span<const double> values, DecodedTimes& times) {
  if (!is_float) return;
  const double min_error_days = times.unit_days == 1 ? 170.0 / kSecondsPerDay : 0;
  for (size_t index = 0; index < values.size(); ++index) {
    double& day_number = times.day_numbers[index];
    if (std::abs(std::remainder(day_number * kSecondsPerDay, 1800)) < 0.01) continue;
    const auto value = static_cast<float>(std::abs(values[index]));
    const double error_days = std::max(
        min_error_days, 0.501 * (std::nextafter(value, INFINITY) - value) * times.unit_days);
    for (const double count_per_day : {2, 24, 48}) {
      const double rounded_number = std::round(day_number * count_per_day) / count_per_day;
      if (std::abs(rounded_number - day_number) >= error_days) continue;
      day_number = rounded_number;
      break;
    }
  }
}

// Tools such as cdo widen a float axis to double.
bool has_float_precision(const Variable& time, std::span<const double> values) {
  return time.is_single_precision() ||
         (values.size() > 2 && std::ranges::all_of(values, [](double value) {
            return value > 0x1p15 && value == static_cast<float>(value);
          }));
}

// Returns the stamps of consecutive records. `values` are all those of `coordinate.time`.
Result<DecodedTimes> decode_stamps(const TimeCoordinate& coordinate, std::span<const double> values,
                                   size_t first_index, size_t record_count) {
  if (first_index + record_count > values.size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} values; expected at least {}", values.size(),
                      first_index + record_count);
  }
  const std::span selection = values.subspan(first_index, record_count);
  Result<DecodedTimes> stamps = decode_times(selection, get_time_encoding(coordinate.time));
  RETURN_IF_ERROR(stamps);
  remove_float_error(has_float_precision(coordinate.time, values), selection, *stamps);
  if (!coordinate.forecast_period) return stamps;
  const Variable& period = *coordinate.forecast_period;
  const Result<std::vector<double>> durations = period.read_all_values();
  RETURN_IF_ERROR(durations);
  const std::optional<double> unit_days = parse_duration_days(period.get_text_attribute("units"));
  for (size_t index = 0; index < record_count; ++index) {
    const double duration = (*durations)[durations->size() == 1 ? 0 : first_index + index];
    if (duration == 0) continue;
    if (!unit_days || !(std::abs(duration * *unit_days) < 1e6) || period.has_attribute("bounds")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "it is a forecast_reference_time, and the forecast_period \"{}\" is {:g} "
                        "with units=\"{}\"; expected a fixed duration without bounds, or a "
                        "coordinate with the valid time",
                        period.get_name(), duration, period.get_text_attribute("units"));
    }
    stamps->day_numbers[index] += duration * *unit_days;
  }
  return stamps;
}

Result<void> check_alternatives(const TimeCoordinate& coordinate, const DecodedTimes& stamps,
                                size_t first_index) {
  for (const Variable& other : coordinate.alternatives) {
    const Result<std::vector<double>> values = other.read_all_values();
    if (!values) continue;
    const Result<DecodedTimes> other_stamps = decode_stamps(
        {other, coordinate.forecast_period}, *values, first_index, stamps.day_numbers.size());
    const auto is_simultaneous = [](double first, double second) {
      return std::abs(first - second) * kSecondsPerDay < 1;
    };
    if (other_stamps &&
        !std::ranges::equal(stamps.day_numbers, other_stamps->day_numbers, is_simultaneous)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the coordinate \"{}\" gives other times; expected standard_name=\"time\" "
                        "on exactly one of the two",
                        other.get_name());
    }
  }
  return {};
}

// A record whose bounds are missing values gets none.
Result<void> add_bounds(const Variable& time, const Variable& bounds, size_t first_index,
                        std::span<RecordTime> records) {
  TimeEncoding encoding = get_time_encoding(time);
  if (std::string units = bounds.get_text_attribute("units"); units.find("since") != units.npos) {
    encoding.units = std::move(units);
  }
  const Result<std::vector<double>> values = time.read_bounds(bounds);
  RETURN_IF_ERROR(values);
  std::vector<double> present_values;
  std::vector<RecordTime*> bounded_records;
  for (size_t index = 0; index < records.size(); ++index) {
    const std::span pair = std::span(*values).subspan(2 * (first_index + index), 2);
    if (std::isnan(pair[0] + pair[1])) continue;
    present_values.insert(present_values.end(), pair.begin(), pair.end());
    bounded_records.push_back(&records[index]);
  }
  if (bounded_records.empty()) return {};
  Result<DecodedTimes> limits = decode_times(present_values, encoding);
  RETURN_IF_ERROR(limits);
  remove_float_error(time.is_single_precision() || has_float_precision(bounds, present_values),
                     present_values, *limits);
  for (size_t index = 0; index < bounded_records.size(); ++index) {
    const auto [start, end] =
        std::minmax(limits->day_numbers[2 * index], limits->day_numbers[2 * index + 1]);
    bounded_records[index]->bounds = {start, end};
  }
  return {};
}

// Keeps the date, unless one calendar has months of 30 days.
double convert_day_number(const Calendar& source, const Calendar& target, double day_number) {
  if (source.get_kind() == target.get_kind()) return day_number;
  return source.get_kind() == Calendar::k360Day || target.get_kind() == Calendar::k360Day
             ? target.convert_from_month_number(source.convert_to_month_number(day_number))
             : target.get_day_number(source.get_date(day_number));
}

}  // namespace

Result<RecordTimes> read_record_times(const Variable& variable, const TimeCoordinate& coordinate,
                                      size_t first_index, size_t record_count) {
  const Variable& time = coordinate.time;
  const Result<std::vector<double>> values = time.read_all_values();
  RETURN_IF_ERROR(values);
  const Result<DecodedTimes> stamps = decode_stamps(coordinate, *values, first_index, record_count);
  RETURN_IF_ERROR(stamps);
  if (coordinate.may_be_lead_time && stamps->are_times_of_year) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it counts the lead time of a forecast, which is no time of year; expected a "
                      "coordinate with the valid dates");
  }
  RETURN_IF_ERROR(check_alternatives(coordinate, *stamps, first_index));
  const Result<DecodedTimes> first_stamp = decode_stamps(
      coordinate, *values, values->back() < values->front() ? values->size() - 1 : 0, 1);
  const Calendar& calendar = stamps->calendar;
  // COARDS reserves the year 0 for climatologies.
  const bool is_in_year_zero = calendar.get_date(stamps->day_numbers[0]).year == 0;
  const RecordAveraging averaging =
      identify_record_averaging(variable, time, calendar.get_date(stamps->day_numbers[0]).year);
  RecordTimes times{
      .calendar = calendar,
      .records = {},
      .first_date = calendar.get_date((first_stamp ? first_stamp : stamps)->day_numbers[0]),
      .max_file_record_count = values->size(),
      .are_centres = stamps->are_centres,
      .is_cyclic_axis = stamps->are_times_of_year || time.has_attribute("modulo"),
      .has_running_mean_history = has_history_of(variable, {"runmean,", "runavg,", "runsum,"}),
      .has_climatology_history = has_history_of(
          variable, {"ydaymean", "ydayavg", "ymonmean", "ymonavg", "yseasmean", "yseasavg"}),
      .record_averaging = averaging,
      .has_time_selection = has_time_selection(variable, time),
      .monthly_resampling = find_monthly_resampling(variable, averaging),
      .is_upward = variable.get_normalized_attribute("positive") == "up",
      .coordinate_source = "coordinate " + time.get_name(),
      .climatology_source = find_climatology_attribute(variable, time)};
  if (times.climatology_source.empty() && (stamps->are_times_of_year || is_in_year_zero)) {
    times.climatology_source =
        times.coordinate_source + (is_in_year_zero ? " in the year 0" : " of times of year");
    if (coordinate.year) times.year_source = "coordinate " + coordinate.year->get_name();
  }
  const TimeMethod method = identify_time_method(variable, time);
  for (const double stamp : stamps->day_numbers)
    times.records.push_back({stamp, {}, method, stamps->zone_days});
  const char* attribute_name = time.find_bounds_variable("climatology") ? "climatology" : "bounds";
  const std::optional<Variable> bounds = time.find_bounds_variable(attribute_name);
  if (!bounds) return times;
  times.bounds_source = describe_attribute(time, attribute_name);
  if (const Result<void> status = add_bounds(time, *bounds, first_index, times.records); !status) {
    times.bounds_error = fmt::format("the time bounds \"{}\" are invalid: {}", bounds->get_name(),
                                     status.error().message);
  }
  return times;
}

RecordTimes concatenate_times(std::span<const RecordTimes> parts) {
  RecordTimes times = parts.front();
  times.records.clear();
  times.paths.clear();
  for (const RecordTimes& part : parts) {
    if (times.calendar.get_kind() == Calendar::kNoLeap) times.calendar = part.calendar;
    times.max_file_record_count = std::max(times.max_file_record_count, part.max_file_record_count);
    times.are_centres &= part.are_centres;
    times.is_cyclic_axis &= part.is_cyclic_axis;
    times.has_running_mean_history |= part.has_running_mean_history;
    times.has_climatology_history |= part.has_climatology_history;
    times.record_averaging = std::max(times.record_averaging, part.record_averaging);
    if (!part.monthly_resampling.empty()) times.monthly_resampling = part.monthly_resampling;
    if (!part.year_source.empty()) times.year_source = part.year_source;
    times.is_upward |= part.is_upward;
    if (part.climatology_source.empty()) times.climatology_source.clear();
    if (!part.bounds_error.empty()) times.bounds_error = part.bounds_error;
  }
  for (const RecordTimes& part : parts) {
    const auto convert_time = [&](double day_number) {
      return convert_day_number(part.calendar, times.calendar, day_number);
    };
    for (RecordTime record : part.records) {
      record.stamp = convert_time(record.stamp);
      if (record.bounds) {
        record.bounds = {convert_time(record.bounds->first), convert_time(record.bounds->last)};
      }
      record.file_index += times.paths.size();
      times.records.push_back(record);
    }
    std::ranges::copy(part.paths, std::back_inserter(times.paths));
  }
  return times;
}

}  // namespace parareal::netcdf
