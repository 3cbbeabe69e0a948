#include "netcdf/record_centres.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace parareal::netcdf {
namespace {

using Times = std::vector<double>;

// Covers the shift of a time of year by a leap day.
constexpr double kLeapToleranceDays = 1.5;
// In months. Twelve equally spaced times lie up to 2.2 days from the same point of each month.
constexpr double kMonthTolerance = 0.12;

Times convert_to_month_numbers(const DecodedTimes& times) {
  Times months = times.day_numbers;
  for (double& month : months) month = times.calendar.convert_to_month_number(month);
  return months;
}

Times convert_from_month_numbers(const Calendar& calendar, Times months) {
  for (double& month : months) month = calendar.convert_from_month_number(month);
  return months;
}

double compute_median(Times values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// The bounds of a climatology run from the start of the interval in the first year to its end in
// the last year (CF 1.9 section 7.4). Returns its end in the first year.
double find_first_interval_end(const Calendar& calendar, double start, double end) {
  Date date = calendar.get_date(end);
  date.year = calendar.get_date(start).year;
  if (calendar.get_day_number(date) < start - kLeapToleranceDays) ++date.year;
  return calendar.get_day_number(date);
}

// Returns nothing if the bounds do not give the intervals. For records without bounds, cdo's means
// over several years are bounded by their first and last stamp, which are whole years apart.
std::optional<Times> compute_centres_from_bounds(const RecordTimes& records, bool& is_climatology,
                                                 Warnings& warnings) {
  const Calendar& calendar = records.stamps.calendar;
  const Times stamp_months = convert_to_month_numbers(records.stamps);
  const double spacing_months = compute_median_spacing(stamp_months);
  const bool is_subannual = spacing_months > 0 && spacing_months < 11;
  const double max_span_months = 12 + (is_subannual ? -kMonthTolerance : kMonthTolerance);
  Times centres, widths;
  for (size_t index = 0; index < stamp_months.size(); ++index) {
    const double start = std::min(records.bounds[2 * index], records.bounds[2 * index + 1]);
    double end = std::max(records.bounds[2 * index], records.bounds[2 * index + 1]);
    const double start_month = calendar.convert_to_month_number(start);
    if (calendar.convert_to_month_number(end) - start_month > max_span_months) {
      is_climatology = true;
      end = find_first_interval_end(calendar, start, end);
    }
    const double radius = (calendar.convert_to_month_number(end) - start_month) / 2;
    const double distance = std::remainder(stamp_months[index] - start_month - radius, 12);
    if (end - start > kLeapToleranceDays && std::abs(distance) > radius + kMonthTolerance) {
      warnings.push_back(fmt::format(
          "the time bounds are ignored, because the time {} lies outside its bounds {} to {}",
          format_date(calendar.get_date(records.stamps.day_numbers[index])),
          format_date(calendar.get_date(start)), format_date(calendar.get_date(end))));
      return std::nullopt;
    }
    centres.push_back((start + end) / 2);
    widths.push_back(end - start);
  }
  const double min_width_days = is_climatology ? 0.6 : 0;
  if (compute_median(widths) <= min_width_days) return std::nullopt;
  return centres;
}

// Each interval runs from a time to its neighbour: the next one if `direction` is 1, else the
// previous one.
Times shift_to_centres(const Times& times, int direction) {
  Times sorted_times = times;
  std::ranges::sort(sorted_times);
  const double spacing = compute_median_spacing(times);
  Times centres;
  for (const double time : times) {
    const auto index =
        std::ranges::lower_bound(sorted_times, time) - sorted_times.begin() + direction;
    const bool has_neighbour = index >= 0 && index < std::ssize(times) &&
                               std::abs(sorted_times[index] - time) < 1.5 * spacing;
    centres.push_back(has_neighbour ? (time + sorted_times[index]) / 2
                                    : time + direction * spacing / 2);
  }
  return centres;
}

// Stamps whose spacing is a whole number of months.
struct MonthlyStamps {
  Times months;
  double spacing;

  // Whether each stamp lies at the start or the end of a month.
  bool are_at_month_limits() const {
    return std::ranges::all_of(
        months, [](double month) { return std::abs(std::remainder(month, 1)) < kMonthTolerance; });
  }

  bool are_in_distinct_months() const {
    Times whole_months = months;
    for (double& month : whole_months) month = std::floor(month);
    std::ranges::sort(whole_months);
    return std::ranges::adjacent_find(whole_months) == whole_months.end();
  }

  Times compute_centres(int direction) const {
    Times centres = months;
    for (double& month : centres) {
      month =
          direction == 0 ? std::floor(month) + 0.5 : std::round(month) + direction * spacing / 2;
    }
    return centres;
  }
};

std::optional<MonthlyStamps> match_monthly_stamps(const DecodedTimes& stamps) {
  Times months = convert_to_month_numbers(stamps);
  const double spacing = compute_median_spacing(months);
  if (spacing < 0.5 || std::abs(std::remainder(spacing, 1)) > 0.06) return std::nullopt;
  return MonthlyStamps{std::move(months), std::round(spacing)};
}

// `direction` is 1 for stamps at the start of their intervals, and -1 for stamps at the end.
Times compute_centres_from_limits(const DecodedTimes& stamps, int direction) {
  const std::optional<MonthlyStamps> monthly = match_monthly_stamps(stamps);
  return monthly && monthly->are_at_month_limits()
             ? convert_from_month_numbers(stamps.calendar, monthly->compute_centres(direction))
             : shift_to_centres(stamps.day_numbers, direction);
}

Times infer_centres_from_stamps(const RecordTimes& records, Warnings& warnings) {
  const DecodedTimes& stamps = records.stamps;
  if (records.time_stamp == TimeStamp::kUnknownInPoint) return stamps.day_numbers;
  const Date first_date = stamps.calendar.get_date(std::ranges::min(stamps.day_numbers));
  const std::optional<MonthlyStamps> monthly = match_monthly_stamps(stamps);
  if (monthly && monthly->spacing == 1) {
    const Times centres = monthly->compute_centres(monthly->are_in_distinct_months() ? 0 : 1);
    const double first_centre = std::ranges::min(centres);
    if (records.has_first_record && std::remainder(first_centre, 12) == 1.5 &&
        first_centre - std::ranges::min(monthly->months) > 0.5 - kMonthTolerance) {
      warnings.emplace_back(
          "the monthly records have no time bounds and start on 1 February, and the first is read "
          "as February's mean; if it is January's, set time_stamp = \"end\"");
    }
    return convert_from_month_numbers(stamps.calendar, centres);
  }
  const double spacing_days = compute_median_spacing(stamps.day_numbers);
  if (std::abs(spacing_days - 1) < 1e-3 && first_date.time_of_day_s == 0) {
    Times centres = stamps.day_numbers;
    for (double& day_number : centres) day_number += 0.5;
    return centres;
  }
  if (records.time_stamp == TimeStamp::kUnknownInMean && monthly &&
      monthly->are_at_month_limits()) {
    return compute_centres_from_limits(stamps, first_date.day < 15 ? 1 : -1);
  }
  if (spacing_days > 2 && (!monthly || monthly->are_at_month_limits())) {
    warnings.push_back(fmt::format(
        "the records are {:.3g} days apart and have no time bounds, so each lies at its time "
        "stamp; set time_stamp = \"start\", \"centre\" or \"end\" to say where in its interval a "
        "record is stamped",
        spacing_days));
  }
  return stamps.day_numbers;
}

}  // namespace

double compute_median_spacing(Times times) {
  if (times.size() < 2) return 0;
  std::ranges::sort(times);
  for (size_t index = 0; index + 1 < times.size(); ++index) {
    times[index] = times[index + 1] - times[index];
  }
  times.pop_back();
  return compute_median(times);
}

RecordCentres locate_record_centres(const RecordTimes& records, Warnings& warnings) {
  RecordCentres result{records.stamps};
  const std::optional<Times> centres =
      records.bounds.empty()
          ? std::nullopt
          : compute_centres_from_bounds(records, result.is_climatology, warnings);
  if (records.time_stamp == TimeStamp::kStart || records.time_stamp == TimeStamp::kEnd) {
    result.times.day_numbers = compute_centres_from_limits(
        records.stamps, records.time_stamp == TimeStamp::kStart ? 1 : -1);
  } else if (records.time_stamp != TimeStamp::kCentre) {
    result.times.day_numbers = centres ? *centres : infer_centres_from_stamps(records, warnings);
  }
  return result;
}

}  // namespace parareal::netcdf
