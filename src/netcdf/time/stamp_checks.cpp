#include "netcdf/time/stamp_checks.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>

#include "netcdf/time/record_intervals.h"

namespace parareal::netcdf {
namespace {

constexpr double kMinSparseRatio = 1.6;
constexpr double kHalfYearDays = 182.625;
// Just under a day, a month and a year.
constexpr std::array kCalendarPeriodsDays = {0.99, 27.0, 330.0};

bool are_months_consecutive(const Calendar& calendar, std::span<const double> stamps) {
  return std::ranges::adjacent_find(stamps, [&](double earlier, double later) {
           return std::floor(calendar.convert_to_month_number(later)) !=
                  std::floor(calendar.convert_to_month_number(earlier)) + 1;
         }) == stamps.end();
}

// Whether the spacing of monthly `stamps` follows the lengths of their months. Leap days displace
// them by up to 0.75 days, and a shift by half a year by over 2.
bool follows_month_lengths(const Calendar& calendar, std::span<const double> stamps,
                           size_t max_outlier_count) {
  constexpr double kMaxSpreadDays = 1.4;
  const double first_month = calendar.convert_to_month_number(stamps.front());
  return std::ranges::any_of(std::array{0.0, 0.5}, [&](double position) {
    std::vector<double> offsets_days;
    for (const double stamp : stamps) {
      const double month = std::round(first_month - position) + position +
                           std::round(calendar.convert_to_month_number(stamp) - first_month);
      offsets_days.push_back(stamp - calendar.convert_from_month_number(month));
    }
    std::ranges::sort(offsets_days);
    for (size_t first = 0; first <= max_outlier_count; ++first) {
      const size_t last = first + stamps.size() - max_outlier_count - 1;
      if (offsets_days[last] - offsets_days[first] < kMaxSpreadDays) return true;
    }
    return false;
  });
}

bool has_monthly_spacing(std::span<const double> stamps) {
  const double spacing_days = compute_median_spacing({stamps.begin(), stamps.end()});
  return stamps.size() >= 12 && spacing_days > 27 && spacing_days < 32;
}

// For each file, the spacing of its stamps if all are within 12% of it, as months are, and else 0.
std::vector<double> list_uniform_spacings(const RecordTimes& times) {
  std::vector<std::vector<double>> stamps_by_file(times.paths.size());
  for (const RecordTime& record : times.records)
    stamps_by_file.at(record.file_index).push_back(record.stamp);
  std::vector<double> spacings_days;
  for (std::vector<double>& stamps : stamps_by_file) {
    std::ranges::sort(stamps);
    const double spacing_days = compute_median_spacing(stamps);
    const auto is_unequal = [&](double earlier, double later) {
      return std::abs(later - earlier - spacing_days) > kMonthTolerance * spacing_days;
    };
    const bool is_uniform = std::ranges::adjacent_find(stamps, is_unequal) == stamps.end();
    spacings_days.push_back(is_uniform ? spacing_days : 0);
  }
  return spacings_days;
}

}  // namespace

std::vector<SparseRecord> list_sparse_records(const RecordTimes& times) {
  const std::vector<double> stamps = list_stamps(times);
  if (stamps.size() < 3) return {};
  const double median_days = compute_median_spacing(stamps);
  std::vector<double> spacings_days(stamps.size(), INFINITY);
  for (size_t index = 1; index < stamps.size(); ++index) {
    spacings_days[index] = stamps[index] - stamps[index - 1];
    spacings_days[index - 1] = std::min(spacings_days[index - 1], spacings_days[index]);
  }
  const auto is_far = [&](double days) { return days > kMinSparseRatio * median_days; };
  const bool do_methods_differ = std::ranges::any_of(times.records, [&](const RecordTime& record) {
    return record.method != times.records.front().method;
  });
  // The first and last index of the consecutive far stamps to which each one belongs.
  std::vector<std::pair<size_t, size_t>> runs(stamps.size());
  for (size_t first = 0, end = 0; first < stamps.size(); first = end + 1) {
    for (end = first; end < stamps.size() && is_far(spacings_days[end]);) ++end;
    std::ranges::fill(std::span(runs).subspan(first, end - first), std::pair(first, end - 1));
  }
  const std::vector<double> file_spacings_days = list_uniform_spacings(times);
  std::vector<SparseRecord> records;
  for (size_t index = 0; index < times.records.size(); ++index) {
    const auto stamp_index =
        std::ranges::lower_bound(stamps, round_to_second(times.records[index].stamp)) -
        stamps.begin();
    const double spacing_days = spacings_days[stamp_index];
    if (!is_far(spacing_days)) continue;
    const auto [first, last] = runs[stamp_index];
    const size_t run_length = last - first + 1;
    const bool is_at_end = first == 0 || last + 1 == stamps.size();
    const bool has_longer_period = std::ranges::any_of(kCalendarPeriodsDays, [&](double days) {
      return median_days < days && spacing_days >= days;
    });
    // Without such evidence, far records are what remains between gaps.
    const bool is_longer = has_longer_period
                               ? run_length > 1 || do_methods_differ ||
                                     (is_at_end && median_days < kCalendarPeriodsDays.front())
                               : run_length > 2 && do_methods_differ;
    // A series may continue with longer records, as a forecast does.
    const bool may_be_longer = run_length > 2 && is_at_end;
    const bool has_sparse_file = is_far(file_spacings_days[times.records[index].file_index]);
    if (!is_longer && !may_be_longer && !has_sparse_file) continue;
    const double span_days = stamps[std::min(stamp_index + 1, std::ssize(stamps) - 1)] -
                             stamps[std::max<int64_t>(stamp_index - 1, 0)];
    records.push_back({index, spacing_days, std::max(spacing_days, span_days - spacing_days),
                       !is_longer, !is_longer && !may_be_longer});
  }
  return records;
}

std::optional<bool> are_stamps_in_own_months(const RecordTimes& times) {
  const std::vector<double> stamps = list_stamps(times);
  if (!has_monthly_spacing(stamps) || times.calendar.get_kind() == Calendar::k360Day)
    return std::nullopt;
  const double spacing_days = compute_median_spacing(stamps);
  const auto is_unequal = [&](double earlier, double later) {
    return std::abs(later - earlier - spacing_days) > 0.1;
  };
  if (std::ranges::adjacent_find(stamps, is_unequal) == stamps.end()) return std::nullopt;
  // A shift of only some months puts their stamps beside those of others.
  const auto are_close = [](double earlier, double later) { return later - earlier < 3; };
  if (std::ranges::adjacent_find(stamps, are_close) != stamps.end()) return false;
  if (follows_month_lengths(times.calendar, stamps, /*max_outlier_count=*/0)) return true;
  // A partial month displaces only its own stamp, and within its month.
  const size_t max_outlier_count = stamps.size() / 6;
  std::vector<double> shifted_stamps = stamps;
  for (double& stamp : shifted_stamps) stamp += kHalfYearDays;
  return are_months_consecutive(times.calendar, stamps) &&
         follows_month_lengths(times.calendar, stamps, max_outlier_count) &&
         !follows_month_lengths(times.calendar, shifted_stamps, max_outlier_count);
}

Result<void> check_averaged_stamps(const RecordTimes& times, bool is_annual) {
  // Times of year are the same in every averaged year.
  if (times.record_averaging == RecordAveraging::kNone || times.are_centres ||
      (times.record_averaging != RecordAveraging::kStrided &&
       (!is_annual || !times.climatology_source.empty()))) {
    return {};
  }
  const std::vector<double> stamps = list_stamps(times);
  const bool may_be_cycle =
      is_annual || (has_monthly_spacing(stamps) && times.calendar.get_kind() != Calendar::k360Day);
  if (are_stamps_in_own_months(times).value_or(
          !may_be_cycle || times.calendar.get_date(stamps.front()).month == 1)) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "the history has a mean by ncra or ncwa, which also averages the stamps and bounds: that of "
      "an even number of years lies half a year from its records. The first stamp is {}; expected "
      "stamps in the records' own months. For 12 months from January, set them with `cdo "
      "settbounds,month -settaxis,2001-01-16,00:00:00,1month`",
      format_day_number(times.calendar, stamps.front()));
}

}  // namespace parareal::netcdf
