#include "netcdf/time/time_axis.h"

#include <algorithm>
#include <cmath>

#include "netcdf/time/time_bounds.h"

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

InputResult<void> check_gaps(const Axis& axis, const RecordCentres& centres,
                             const InputOptions& options) {
  InputResult<void> status;
  double max_gap_days = options.max_gap_days + 1e-3;
  const double spacing_days = 365 * compute_median_spacing(axis.coordinates);
  for (size_t index = 1; index < axis.coordinates.size(); ++index) {
    const size_t earlier = axis.file_indexes[index - 1];
    const size_t later = axis.file_indexes[index];
    const double gap_days = 365 * (axis.coordinates[index] - axis.coordinates[index - 1]);
    // Bounds show a gap even if every gap is equal, as in the Januaries of several years. Those of
    // cdo end at the last averaged stamp, so short ones do not.
    const double width_days = std::max(centres.records[earlier].get_width_days(),
                                       centres.records[later].get_width_days());
    const double expected_days =
        width_days > 0.9 ? std::min(width_days, spacing_days) : spacing_days;
    if (gap_days <= std::max(kMaxGapRatio * expected_days, max_gap_days)) continue;
    max_gap_days = gap_days;
    status = InputError(
        make_error(ErrorCode::kInvalidArgument,
                   "the records have a gap from {} to {}; expected one about every {:.3g} days",
                   format_date(get_record_date(centres, earlier)),
                   format_date(get_record_date(centres, later)), expected_days),
        {options.make_choice("max_gap_days", fmt::format("{}", std::ceil(gap_days - 1e-3)),
                             "the records on both sides of a gap cover it")},
        "Otherwise add the absent records to `path`, or select others with time_index.");
  }
  return status;
}

KeyChoice make_dated_choice(const InputOptions& options) {
  return options.make_choice("repeat", "false", "the records apply only at their dates");
}

InputResult<Axis> make_annual_axis(std::vector<double> years, const RecordCentres& centres,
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
  const InputResult<void> status = check_gaps(closed_axis, centres, options);
  if (status) return axis;
  InputError error = status.error();
  error.message = "as an annual cycle, " + error.message;
  if (!options.repeat && first_year >= 1) error.choices.push_back(make_dated_choice(options));
  return error;
}

InputResult<Axis> make_dated_axis(const std::vector<double>& years, const RecordCentres& centres,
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

InputResult<Repetition> decide_repetition(const RecordTimes& times, const InputOptions& options) {
  if (options.repeat) return Repetition{*options.repeat, options.key_sources.at("repeat")};
  const double spacing_days = compute_median_spacing(list_stamps(times));
  const bool may_be_cycle = fits_annual_cycle(times, spacing_days);
  if (!times.year_source.empty()) {
    return InputError(make_error(ErrorCode::kInvalidArgument,
                                 "the {} gives times of year, but the {} limits them to one year",
                                 times.coordinate_source, times.year_source),
                      {options.make_choice("repeat", "true", "the records apply in every year")},
                      "Otherwise replace both by one coordinate with dates.");
  }
  if (!times.climatology_source.empty()) {
    if (may_be_cycle) return Repetition{true, times.climatology_source};
    return InputError(make_error(ErrorCode::kInvalidArgument,
                                 "the {} declares a climatology, but the files span several years",
                                 times.climatology_source),
                      {make_dated_choice(options)},
                      "Otherwise select one year with time_index, and set repeat = true.");
  }
  if (!may_be_cycle ||
      !(times.has_climatology_history || has_multiyear_bounds(times, spacing_days)))
    return Repetition{false, "default"};
  return InputError(
      make_error(ErrorCode::kInvalidArgument, "no attribute declares a climatology, but the {} one",
                 times.has_climatology_history ? "history names" : "time bounds resemble those of"),
      {options.make_choice("repeat", "true", "the records apply in every year"),
       make_dated_choice(options)});
}

InputResult<Axis> make_record_axis(const RecordCentres& centres, bool is_annual,
                                   const InputOptions& options) {
  std::vector<double> years(centres.records.size());
  for (size_t index = 0; index < years.size(); ++index) {
    years[index] = convert_to_model_year(centres, index);
  }
  return is_annual ? make_annual_axis(years, centres, options)
                   : make_dated_axis(years, centres, options);
}

std::optional<DisplacedDate> find_displaced_date(const Calendar& calendar, double day_number) {
  if (calendar.get_kind() != Calendar::k360Day) return std::nullopt;
  const double kept_number =
      kModelCalendar.get_day_number(limit_to_model_days(calendar.get_date(day_number)));
  const double record_number =
      kModelCalendar.convert_from_month_number(calendar.convert_to_month_number(day_number));
  return DisplacedDate{format_start_date(kModelCalendar, record_number),
                       std::abs(record_number - kept_number)};
}

std::string format_start_date(const Calendar& calendar, double day_number) {
  Date date = limit_to_model_days(calendar.get_date(day_number));
  if (date.year < 1 || date.year > 9999) date.year = 1;
  return format_date(date);
}

}  // namespace parareal::netcdf
