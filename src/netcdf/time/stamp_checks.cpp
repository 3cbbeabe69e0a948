#include "netcdf/time/stamp_checks.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "netcdf/time/record_intervals.h"

namespace parareal::netcdf {
namespace {

constexpr double kMinSparseRatio = 1.6;
// Just under a day, a month and a year.
constexpr std::array kCalendarPeriodsDays = {0.99, 27.0, 330.0};

// Whether the spacing of monthly `stamps` follows the lengths of their months. Leap days displace
// them by up to 0.75 days, and a shift by half a year by over 2.
bool follows_month_lengths(const Calendar& calendar, std::span<const double> stamps) {
  constexpr double kMaxSpreadDays = 1.4;
  const double first_month = calendar.convert_to_month_number(stamps.front());
  return std::ranges::any_of(std::array{0.0, 0.5}, [&](double position) {
    std::vector<double> offsets_days;
    for (const double stamp : stamps) {
      const double month = std::round(first_month - position) + position +
                           std::round(calendar.convert_to_month_number(stamp) - first_month);
      offsets_days.push_back(stamp - calendar.convert_from_month_number(month));
    }
    const auto [minimum, maximum] = std::ranges::minmax(offsets_days);
    return maximum - minimum < kMaxSpreadDays;
  });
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
  const auto is_far = [&](int64_t index) {
    return index >= 0 && index < std::ssize(stamps) &&
           spacings_days[index] > kMinSparseRatio * median_days;
  };
  const bool do_methods_differ = std::ranges::any_of(times.records, [&](const RecordTime& record) {
    return record.method != times.records.front().method;
  });
  // One or two far records may be what remains between gaps.
  const auto is_sparse = [&](int64_t index) {
    if (!is_far(index)) return false;
    const int earlier_count = is_far(index - 1) ? 1 + (is_far(index - 2) ? 1 : 0) : 0;
    const int later_count = is_far(index + 1) ? 1 + (is_far(index + 2) ? 1 : 0) : 0;
    const int run_length = earlier_count + 1 + later_count;
    const bool has_longer_period = std::ranges::any_of(kCalendarPeriodsDays, [&](double days) {
      return median_days < days && spacings_days[index] >= days;
    });
    return run_length > 2 || (has_longer_period && (run_length == 2 || do_methods_differ ||
                                                    median_days < kCalendarPeriodsDays.front()));
  };
  std::vector<SparseRecord> records;
  for (size_t index = 0; index < times.records.size(); ++index) {
    const auto stamp_index =
        std::ranges::lower_bound(stamps, round_to_second(times.records[index].stamp)) -
        stamps.begin();
    if (!is_sparse(stamp_index)) continue;
    const double span_days = stamps[std::min(stamp_index + 1, std::ssize(stamps) - 1)] -
                             stamps[std::max<int64_t>(stamp_index - 1, 0)];
    const double spacing_days = spacings_days[stamp_index];
    records.push_back({index, spacing_days, std::max(spacing_days, span_days - spacing_days)});
  }
  return records;
}

Result<void> check_averaged_stamps(const RecordTimes& times, bool is_annual) {
  // Times of year are the same in every averaged year.
  if (times.record_averaging == RecordAveraging::kNone || times.are_centres ||
      (times.record_averaging == RecordAveraging::kUnstrided &&
       (!is_annual || !times.climatology_source.empty()))) {
    return {};
  }
  const std::vector<double> stamps = list_stamps(times);
  const double spacing_days = compute_median_spacing(stamps);
  const bool has_unequal_months = stamps.size() >= 12 && spacing_days > 27 && spacing_days < 32 &&
                                  times.calendar.get_kind() != Calendar::k360Day;
  if (has_unequal_months ? follows_month_lengths(times.calendar, stamps)
                         : !is_annual || times.calendar.get_date(stamps.front()).month == 1) {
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
