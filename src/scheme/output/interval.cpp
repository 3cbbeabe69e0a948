#include "scheme/output/interval.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "common/calendar.h"
#include "common/limits.h"

namespace parareal {
namespace {

struct UnitProperties {
  const char* name;
  double mean_duration_s;
  int month_count;
};

// Indexed by pb::OutputInterval::Unit.
constexpr std::array<UnitProperties, 5> kUnits{{{"step", 0, 0},
                                                {"hour", 3600, 0},
                                                {"day", kSecondsPerDay, 0},
                                                {"month", 365 * kSecondsPerDay / 12, 1},
                                                {"year", 365 * kSecondsPerDay, 12}}};
constexpr double kMinMonthDurationS = 28 * kSecondsPerDay;

}  // namespace

std::optional<pb::OutputInterval> parse_interval(const std::string& text) {
  int64_t count = 1;
  auto [name, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error == std::errc::result_out_of_range || count < 1 || count > kMaxStepCount) {
    return std::nullopt;
  }
  while (*name == ' ') ++name;
  const auto unit = std::ranges::find_if(kUnits, [text = name](const UnitProperties& candidate) {
    return strcasecmp(text, candidate.name) == 0 ||
           strcasecmp(text, fmt::format("{}s", candidate.name).c_str()) == 0;
  });
  if (unit == kUnits.end()) return std::nullopt;
  pb::OutputInterval interval;
  interval.set_unit(static_cast<pb::OutputInterval::Unit>(unit - kUnits.begin()));
  interval.set_count(count);
  return interval;
}

std::string format_interval(const pb::OutputInterval& interval) {
  const bool is_known = pb::OutputInterval::Unit_IsValid(interval.unit());
  return fmt::format("{} {}{}", interval.count(),
                     is_known ? kUnits[interval.unit()].name : "unknown unit",
                     interval.count() == 1 ? "" : "s");
}

double get_min_step_count(const pb::OutputInterval& interval, const pb::OutputClock& clock) {
  const auto count = static_cast<double>(interval.count());
  if (interval.unit() == pb::OutputInterval::UNIT_STEP) return count;
  const double duration_s = interval.unit() == pb::OutputInterval::UNIT_MONTH
                                ? kMinMonthDurationS
                                : kUnits.at(interval.unit()).mean_duration_s;
  return count * duration_s / clock.step_duration_s();
}

void set_period_rules(const pb::OutputRequest& request, pb::OutputClock& clock) {
  const int year = Calendar(Calendar::kNoLeap).get_date(clock.day_number()).year;
  for (const auto* interval : {&request.means(), &request.sampling(), &request.snapshots()}) {
    const int64_t month_count = kUnits.at(interval->unit()).month_count * interval->count();
    if (month_count > 0 && int64_t{12} * year % month_count != 0) clock.set_origin_year(year);
  }
  if (request.sampling().unit() == pb::OutputInterval::UNIT_STEP) return;
  const UnitProperties& unit = kUnits.at(request.sampling().unit());
  // Every boundary is a multiple of it. If all fall on steps, both kinds of midpoint are equal.
  const double spacing_s =
      unit.month_count > 0 ? kSecondsPerDay
                           : unit.mean_duration_s * static_cast<double>(request.sampling().count());
  clock.set_has_exact_midpoints(std::fmod(spacing_s, clock.step_duration_s()) != 0 ||
                                std::fmod(clock.start_time_s(), clock.step_duration_s()) != 0);
}

double PeriodGrid::get_boundary_time_s(int64_t period_index) const {
  const int64_t unit_index = period_index * interval_.count();
  const UnitProperties& unit = kUnits.at(interval_.unit());
  double time_s = static_cast<double>(unit_index) * unit.mean_duration_s;
  if (unit.month_count > 0) {
    const double day_number =
        Calendar(Calendar::kNoLeap)
            .convert_from_month_number(12.0 * clock_.origin_year() +
                                       static_cast<double>(unit_index * unit.month_count));
    time_s = (day_number - clock_.day_number()) * kSecondsPerDay;
  }
  return time_s;
}

int64_t PeriodGrid::round_up_to_step(double time_s) const {
  return static_cast<int64_t>(std::ceil(
      (time_s - clock_.start_time_s()) / clock_.step_duration_s() - kBoundaryToleranceSteps));
}

int64_t PeriodGrid::get_boundary(int64_t period_index) const {
  if (interval_.unit() == pb::OutputInterval::UNIT_STEP) return period_index * interval_.count();
  return round_up_to_step(get_boundary_time_s(period_index));
}

int64_t PeriodGrid::get_midpoint(int64_t period_index) const {
  const int64_t begin = get_boundary(period_index);
  if (clock_.has_exact_midpoints() && interval_.unit() != pb::OutputInterval::UNIT_STEP) {
    const double time_s =
        (get_boundary_time_s(period_index) + get_boundary_time_s(period_index + 1)) / 2;
    return std::max(round_up_to_step(time_s), begin + 1);
  }
  const int64_t end = get_boundary(period_index + 1);
  return end - (end - begin) / 2;
}

int64_t PeriodGrid::find_period_index(int64_t step_index) const {
  int64_t index = step_index / interval_.count();
  if (interval_.unit() != pb::OutputInterval::UNIT_STEP) {
    const UnitProperties& unit = kUnits.at(interval_.unit());
    const double time_s =
        (unit.month_count > 0
             ? (clock_.day_number() - 365.0 * clock_.origin_year()) * kSecondsPerDay
             : 0) +
        clock_.start_time_s() + static_cast<double>(step_index) * clock_.step_duration_s();
    index = static_cast<int64_t>(time_s / unit.mean_duration_s) / interval_.count();
  }
  while (get_boundary(index) >= step_index) --index;
  while (get_boundary(index + 1) < step_index) ++index;
  return index;
}

int64_t PeriodGrid::find_next_midpoint_index(int64_t step_index) const {
  const int64_t index = find_period_index(step_index);
  return get_midpoint(index) > step_index ? index : index + 1;
}

}  // namespace parareal
