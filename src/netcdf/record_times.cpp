#include "netcdf/record_times.h"

#include <algorithm>
#include <cmath>

#include "netcdf/time_units.h"

namespace parareal::netcdf {
namespace {

TimeEncoding get_time_encoding(const Variable& time) {
  const std::vector<double> cycle_length = time.get_numeric_attribute("cycle_length");
  return {.units = time.get_text_attribute("units"),
          .calendar = time.get_text_attribute("calendar"),
          .name = time.get_name(),
          .length = time.get_dimensions().empty() ? 1 : time.get_dimensions().front().length,
          .cycle_length = cycle_length.empty() ? 0 : cycle_length.front()};
}

// A float count of days since 1900 misses a whole or half hour by up to 169 s.
double remove_float_error(const Variable& time, double day_number) {
  constexpr double kMaxErrorDays = 170.0 / kSecondsPerDay;
  const double rounded_number = std::round(day_number * 48) / 48;
  const bool is_imprecise =
      time.is_single_precision() && time.get_normalized_attribute("units").starts_with("day");
  return is_imprecise && std::abs(rounded_number - day_number) < kMaxErrorDays ? rounded_number
                                                                               : day_number;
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
  const Result<DecodedTimes> limits = decode_times(present_values, encoding);
  RETURN_IF_ERROR(limits);
  for (size_t index = 0; index < bounded_records.size(); ++index) {
    const auto [start, end] =
        std::minmax(limits->day_numbers[2 * index], limits->day_numbers[2 * index + 1]);
    bounded_records[index]->bounds = {remove_float_error(time, start),
                                      remove_float_error(time, end)};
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

Result<RecordTimes> read_record_times(const Variable& variable, const Variable& time,
                                      const InputOptions& options, size_t first_index,
                                      size_t record_count) {
  const Result<std::vector<double>> values = time.read_all_values();
  RETURN_IF_ERROR(values);
  const TimeEncoding encoding = get_time_encoding(time);
  const Result<DecodedTimes> stamps =
      decode_times(std::span(*values).subspan(first_index, record_count), encoding);
  RETURN_IF_ERROR(stamps);
  const Result<DecodedTimes> first_stamp =
      decode_times(std::array{std::fmin(values->front(), values->back())}, encoding);
  const Calendar& calendar = stamps->calendar;
  // COARDS reserves the year 0 for climatologies.
  const bool is_in_year_zero = calendar.get_date(stamps->day_numbers[0]).year == 0;
  RecordTimes times{
      .calendar = calendar,
      .records = {},
      .first_date = calendar.get_date((first_stamp ? first_stamp : stamps)->day_numbers[0]),
      .max_file_record_count = values->size(),
      .is_declared_climatology =
          stamps->are_times_of_year || is_in_year_zero || is_declared_climatology(variable, time)};
  const TimeMethod method =
      stamps->are_centres ? TimeMethod::kInstant : identify_time_method(variable, time, options);
  const StampConvention convention = identify_stamp_convention(variable, time);
  for (const double stamp : stamps->day_numbers) {
    times.records.push_back({remove_float_error(time, stamp), {}, method, convention});
  }

  std::optional<Variable> bounds = time.find_bounds_variable("climatology");
  if (!bounds) bounds = time.find_bounds_variable("bounds");
  if (!bounds) return times;
  const Result<void> status = add_bounds(time, *bounds, first_index, times.records);
  if (status || options.time_stamp || stamps->are_centres) return times;
  return make_error(ErrorCode::kInvalidArgument, "the bounds \"{}\" are invalid: {}; {}",
                    bounds->get_name(), status.error().message, kTimeStampAdvice);
}

RecordTimes concatenate_times(std::span<const RecordTimes> parts) {
  RecordTimes times = parts.front();
  times.records.clear();
  for (const RecordTimes& part : parts) {
    if (times.calendar.get_kind() == Calendar::kNoLeap) times.calendar = part.calendar;
    times.max_file_record_count = std::max(times.max_file_record_count, part.max_file_record_count);
    times.is_declared_climatology &= part.is_declared_climatology;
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
      times.records.push_back(record);
    }
  }
  return times;
}

}  // namespace parareal::netcdf
