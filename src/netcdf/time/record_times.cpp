#include "netcdf/time/record_times.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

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

double compute_constant_spacing(std::span<const double> values) {
  if (values.size() < 4) return 0;
  const double spacing = values[1] - values[0];
  const auto has_other_spacing = [&](double earlier, double later) {
    return !(std::abs((later - earlier) / spacing - 1) < 1e-3);
  };
  return std::ranges::adjacent_find(values, has_other_spacing) == values.end() ? std::abs(spacing)
                                                                               : 0;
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

// `cdo yseasmean` writes no bounds, and stamps each season with its last record. `file_stamps` are
// those of the whole file. CDO_SEASON_START=JAN selects quarters, which only the stamps show.
void add_season_bounds(std::span<const double> file_stamps, SeasonStamps kind, RecordTimes& times) {
  const Calendar& calendar = times.calendar;
  bool are_in_mid_month = true, are_on_first_day = true;
  std::array<size_t, 3> counts = {};  // By the index of the stamp's month in its quarter.
  for (const double stamp : file_stamps) {
    const Date date = calendar.get_date(stamp);
    are_in_mid_month &= std::abs(date.day - 15) <= 2;
    are_on_first_day &= date.day == 1;
    ++counts[(date.month - 1) % 3];
  }
  // One period may be incomplete, and cdo stamps the last quarter in November.
  const bool has_centred_quarters =
      kind == SeasonStamps::kMiddleRecord && 2 * counts[1] > file_stamps.size();
  const bool has_quarters = has_centred_quarters || counts[2] > 1;
  if (are_in_mid_month && counts[has_centred_quarters ? 1 : 0] == file_stamps.size()) return;
  // On a first day, the last months of the quarters also start the seasons.
  if (has_quarters && are_on_first_day && counts[2] == file_stamps.size()) return;
  // The only stamp in March, June or September ends a quarter or an incomplete season.
  const auto is_in_december = [&](double stamp) { return calendar.get_date(stamp).month == 12; };
  if (!has_quarters && counts[2] == 1 && file_stamps.size() < 3 &&
      std::ranges::none_of(file_stamps, is_in_december)) {
    for (RecordTime& record : times.records) record.may_be_season_or_quarter = true;
    return;
  }
  const auto find_start_month = [&, offset = has_quarters ? 0 : 1](double stamp) {
    return 3 * std::floor((calendar.convert_to_month_number(stamp) + offset) / 3) - offset;
  };
  std::set<double> start_months;
  for (const double stamp : file_stamps) start_months.insert(find_start_month(stamp));
  if (start_months.size() != (times.is_declared_climatology ? file_stamps.size() : 4)) return;
  for (RecordTime& record : times.records) {
    const double start_month = find_start_month(record.stamp);
    record.bounds = {calendar.convert_from_month_number(start_month),
                     calendar.convert_from_month_number(start_month + 3)};
  }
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
                                      const InputOptions& options, size_t first_index,
                                      size_t record_count) {
  const Variable& time = coordinate.time;
  const Result<std::vector<double>> values = time.read_all_values();
  RETURN_IF_ERROR(values);
  const Result<DecodedTimes> stamps = decode_stamps(coordinate, *values, first_index, record_count);
  RETURN_IF_ERROR(stamps);
  RETURN_IF_ERROR(check_alternatives(coordinate, *stamps, first_index));
  const Result<DecodedTimes> first_stamp = decode_stamps(
      coordinate, *values, values->back() < values->front() ? values->size() - 1 : 0, 1);
  const Calendar& calendar = stamps->calendar;
  // COARDS reserves the year 0 for climatologies.
  const bool is_in_year_zero = calendar.get_date(stamps->day_numbers[0]).year == 0;
  RecordTimes times{
      .calendar = calendar,
      .records = {},
      .first_date = calendar.get_date((first_stamp ? first_stamp : stamps)->day_numbers[0]),
      .max_file_record_count = values->size(),
      .is_declared_climatology =
          stamps->are_times_of_year || is_in_year_zero || is_declared_climatology(variable, time),
      .constant_spacing_days = compute_constant_spacing(*values) * stamps->unit_days};
  std::optional<Variable> bounds = time.find_bounds_variable("climatology");
  if (!bounds) bounds = time.find_bounds_variable("bounds");
  const double spacing_days =
      values->size() < 2 ? 0 : std::abs((*values)[1] - values->front()) * stamps->unit_days;
  TimeMethod method = identify_time_method(variable, time, options);
  if (stamps->are_centres) {
    method = TimeMethod::kInstant;
  } else if (method == TimeMethod::kInstant && !bounds && !options.uses_earlier_rules &&
             has_cdo_mean_of_spacing(variable, spacing_days)) {
    method = TimeMethod::kGribInstant;
  }
  const StampConvention convention = identify_stamp_convention(variable, time);
  const bool may_be_stale = may_have_stale_cell_methods(variable) ||
                            (!stamps->are_centres && has_incomplete_cdo_history(variable));
  const bool may_be_sample = has_sampling_of_spacing(variable, spacing_days);
  const bool may_have_cdo_bounds = has_cdo_time_statistic(variable);
  const int running_mean_count = find_running_mean_count(variable);
  const SeasonStamps season_stamps = identify_season_stamps(variable);
  const bool averages_month_starts =
      season_stamps == SeasonStamps::kNone && has_mean_of_month_starts(variable, time);
  const bool selects_month = has_month_selection(variable);
  const bool lacks_cdo_bounds =
      season_stamps == SeasonStamps::kNone && has_lost_bounds_of_cdo_mean(variable, time);
  const bool averages_bounded_months = has_mean_of_bounded_months(variable);
  const std::optional<MonthRange> averaged_months = find_averaged_months(variable);
  const bool has_even_window = has_even_running_mean(variable);
  for (const double stamp : stamps->day_numbers) {
    times.records.push_back({stamp,
                             {},
                             method,
                             convention,
                             stamps->zone_days,
                             may_be_stale,
                             may_be_sample,
                             may_have_cdo_bounds,
                             running_mean_count,
                             averages_month_starts,
                             selects_month,
                             lacks_cdo_bounds,
                             averages_bounded_months,
                             averaged_months,
                             has_even_window});
  }

  if (!bounds && values->size() <= 4 && !options.time_stamp && !options.uses_earlier_rules &&
      !stamps->are_centres && season_stamps != SeasonStamps::kNone) {
    const Result<DecodedTimes> file_stamps = decode_stamps(coordinate, *values, 0, values->size());
    add_season_bounds((file_stamps ? file_stamps : stamps)->day_numbers, season_stamps, times);
  }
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
    times.constant_spacing_days = std::max(times.constant_spacing_days, part.constant_spacing_days);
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
