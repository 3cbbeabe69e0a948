#include "scheme/output/output_plan.h"

#include <algorithm>
#include <cmath>

#include "common/calendar.h"
#include "common/limits.h"
#include "scheme/output/interval.h"
#include "scheme/output/region.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr double kMaxRecordCount = 1'000'000;
// These keep day numbers and step indexes within their integer types.
constexpr double kMaxYearCount = 500'000;
constexpr double kMaxCalendarStepCount = 1e15;

Result<void> validate_interval(const pb::Problem& problem, std::string_view key,
                               const pb::OutputInterval& interval, double max_period_count) {
  const pb::OutputClock& clock = problem.output_plan().clock();
  const auto make_refusal = [&](std::string_view expectation) {
    return make_error(ErrorCode::kInvalidArgument, "output.{}=\"{}\" is invalid; expected {}", key,
                      format_interval(interval), expectation);
  };
  const bool is_calendar = interval.unit() != pb::OutputInterval::UNIT_STEP;
  if (is_calendar && clock.step_duration_s() == 0) {
    return make_refusal("a number of steps, because the model declares no step_duration_s");
  }
  const double step_count = get_min_step_count(interval, clock);
  if (step_count < 1) {
    return make_refusal(fmt::format("at least one step of {} s", clock.step_duration_s()));
  }
  if (static_cast<double>(problem.step_count()) / step_count > max_period_count) {
    return make_refusal(
        fmt::format("at most {} records in steps={}", max_period_count, problem.step_count()));
  }
  const auto end_step_index =
      static_cast<double>(problem.first_step_index() + problem.step_count());
  const double span_s =
      std::abs(clock.start_time_s()) + (end_step_index + step_count) * clock.step_duration_s();
  if (!is_calendar || span_s <= std::min(kMaxYearCount * 365 * kSecondsPerDay,
                                         kMaxCalendarStepCount * clock.step_duration_s())) {
    return {};
  }
  return make_refusal(fmt::format("the last period to end within {} years and {:g} steps",
                                  kMaxYearCount, kMaxCalendarStepCount));
}

Result<void> validate_intervals(const pb::Problem& problem) {
  const pb::OutputRequest& request = problem.output_request();
  if (request.has_snapshots()) {
    RETURN_IF_ERROR(validate_interval(problem, "snapshots", request.snapshots(), kMaxRecordCount));
  }
  if (!request.has_means()) return {};
  RETURN_IF_ERROR(validate_interval(problem, "means", request.means(), kMaxRecordCount));
  RETURN_IF_ERROR(validate_interval(problem, "sampling", request.sampling(), kMaxStepCount));
  const pb::OutputClock& clock = problem.output_plan().clock();
  if (get_min_step_count(request.sampling(), clock) <= get_min_step_count(request.means(), clock)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    R"(output.sampling="{}" is invalid; expected at most output.means="{}")",
                    format_interval(request.sampling()), format_interval(request.means()));
}

// Both append the records with a sample in (begin, end].
void append_means(const pb::Problem& problem, int64_t begin, int64_t end,
                  std::vector<PlannedRecord>& records) {
  const PeriodGrid means(problem.output_request().means(), problem.output_plan().clock());
  const PeriodGrid samples(problem.output_request().sampling(), problem.output_plan().clock());
  const int64_t run_end = problem.first_step_index() + problem.step_count();
  for (int64_t index = means.find_period_index(begin + 1); means.get_boundary(index) < end;
       ++index) {
    const int64_t period_begin = std::max(means.get_boundary(index), problem.first_step_index());
    const int64_t period_end = std::min(means.get_boundary(index + 1), run_end);
    const int64_t sample_count = samples.find_next_midpoint_index(std::min(period_end, end)) -
                                 samples.find_next_midpoint_index(std::max(period_begin, begin));
    if (sample_count > 0) records.push_back({true, period_begin, period_end, sample_count});
  }
}

void append_snapshots(const pb::Problem& problem, int64_t begin, int64_t end,
                      std::vector<PlannedRecord>& records) {
  const PeriodGrid grid(problem.output_request().snapshots(), problem.output_plan().clock());
  for (int64_t index = grid.find_period_index(begin + 1) + 1; grid.get_boundary(index) <= end;
       ++index) {
    records.push_back({false, grid.get_boundary(index), grid.get_boundary(index), 1});
  }
}

std::vector<PlannedRecord> list_records(const pb::Problem& problem, StepRange steps) {
  const int64_t begin = steps.first_step_index;
  const int64_t end = begin + steps.step_count;
  std::vector<PlannedRecord> records;
  if (problem.output_request().has_means()) append_means(problem, begin, end, records);
  if (problem.output_request().has_snapshots()) append_snapshots(problem, begin, end, records);
  return records;
}

Result<void> check_records_exist(const pb::Problem& problem) {
  const pb::OutputRequest& request = problem.output_request();
  const auto records = list_records(problem, {problem.first_step_index(), problem.step_count()});
  const int64_t mean_count = std::ranges::count_if(records, &PlannedRecord::is_mean);
  const bool lacks_means = request.has_means() && mean_count == 0;
  if (!lacks_means && (!request.has_snapshots() || mean_count < std::ssize(records))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "output.{}=\"{}\" selects none of steps={}; expected a shorter interval",
                    lacks_means ? "sampling" : "snapshots",
                    format_interval(lacks_means ? request.sampling() : request.snapshots()),
                    problem.step_count());
}

Result<void> set_diagnostics_size(pb::Problem& problem) {
  pb::OutputPlan& plan = *problem.mutable_output_plan();
  plan.clear_size_bytes();
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    const int64_t size_bytes = get_diagnostics_size_bytes(problem, slice_index);
    if (size_bytes > kMaxBlobSizeBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "[output] needs size_bytes={} for slice_index={}; expected at most {} MiB: "
                        "use more slices, longer intervals or a smaller output.region",
                        size_bytes, slice_index, kMaxBlobSizeBytes >> 20);
    }
    plan.set_size_bytes(plan.size_bytes() + size_bytes);
  }
  return {};
}

}  // namespace

Result<pb::OutputClock> make_clock(const std::vector<ModelField>& fields, double step_duration_s) {
  constexpr std::string_view kUnitsPrefix = "seconds since ";
  pb::OutputClock clock;
  if (!(step_duration_s > 0)) return clock;
  clock.set_step_duration_s(step_duration_s);
  Date date;
  const auto field = std::ranges::find(fields, PARAREAL_FIELD_START_TIME, &ModelField::role);
  if (field != fields.end() && !field->values.empty()) {
    const auto parsed_date = field->units.starts_with(kUnitsPrefix)
                                 ? parse_date(field->units.substr(kUnitsPrefix.size()))
                                 : std::nullopt;
    if (!parsed_date) {
      return make_error(ErrorCode::kModelFailure, "field {} has units={:?}; expected \"{}DATE\"",
                        field->name, field->units, kUnitsPrefix);
    }
    date = *parsed_date;
    clock.set_start_time_s(field->values.front() + std::exchange(date.time_of_day_s, 0));
  }
  clock.set_day_number(Calendar(Calendar::kNoLeap).get_day_number(date));
  return clock;
}

void apply_default_sampling(const PararealModelInfo& info, pb::Problem& problem) {
  if (!problem.output_request().has_means() || problem.output_request().has_sampling()) return;
  const bool is_daily = info.permits_daily_sampling != 0 && info.step_duration_s <= kSecondsPerDay;
  pb::OutputInterval& sampling = *problem.mutable_output_request()->mutable_sampling();
  sampling.set_unit(is_daily ? pb::OutputInterval::UNIT_DAY : pb::OutputInterval::UNIT_STEP);
  sampling.set_count(1);
}

bool may_have_default_sampling(const pb::OutputRequest& request) {
  const std::string sampling = format_interval(request.sampling());
  return request.means().unit() >= pb::OutputInterval::UNIT_MONTH &&
         (sampling == "1 day" || sampling == "1 step");
}

Result<void> complete_output_plan(const std::vector<ModelField>& fields, double step_duration_s,
                                  pb::Problem& problem) {
  problem.clear_output_plan();
  if (!problem.has_output_request()) return {};
  const auto region = select_region(fields, problem.output_request().region(), "output.region.");
  RETURN_IF_ERROR(region);
  const Result<pb::OutputClock> clock = make_clock(fields, step_duration_s);
  RETURN_IF_ERROR(clock);
  pb::OutputPlan& plan = *problem.mutable_output_plan();
  *plan.mutable_boxes() = region->boxes;
  *plan.mutable_clock() = *clock;
  RETURN_IF_ERROR(validate_intervals(problem));
  set_period_rules(problem.output_request(), *plan.mutable_clock());
  // A short continuation may lie between two records of its chain.
  if (problem.first_step_index() == 0) RETURN_IF_ERROR(check_records_exist(problem));
  return set_diagnostics_size(problem);
}

std::vector<std::string> list_year_zero_intervals(const pb::Problem& problem) {
  const pb::OutputRequest& request = problem.output_request();
  const pb::OutputClock& clock = problem.output_plan().clock();
  pb::OutputClock current_clock = clock;
  if (problem.has_output_plan()) set_period_rules(request, current_clock);
  if (clock.origin_year() == current_clock.origin_year()) return {};
  std::vector<std::string> intervals;
  for (const auto* interval : {&request.means(), &request.sampling(), &request.snapshots()}) {
    if (interval->count() == 0) continue;
    const auto get_first_boundary = [&](const pb::OutputClock& grid_clock) {
      const PeriodGrid grid(*interval, grid_clock);
      return grid.get_boundary(grid.find_period_index(1) + 1);
    };
    const auto [first, second] =
        std::minmax({get_first_boundary(clock), get_first_boundary(current_clock)});
    // A sample precedes the end of its period. After a change of the step duration, step 0 of this
    // clock need not be the start of the chain.
    if (first != second &&
        (interval == &request.sampling() || clock.start_time_s() >= kSecondsPerDay ||
         first <= problem.first_step_index() + problem.step_count())) {
      intervals.push_back(format_interval(*interval));
    }
  }
  return intervals;
}

Result<void> inherit_period_rules(const pb::StateDescription& earlier, pb::Problem& problem) {
  if (!problem.has_output_plan()) return {};
  const pb::OutputRequest& request = problem.output_request();
  pb::OutputClock& clock = *problem.mutable_output_plan()->mutable_clock();
  for (const auto* interval : {&request.means(), &request.sampling(), &request.snapshots()}) {
    if (std::ranges::count(earlier.year_zero_intervals(), format_interval(*interval)) == 0)
      continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "the continued run has periods of \"{}\" that count from the year 0 instead of "
        "its start year; expected another interval in [output], or new_chain = true "
        "in continue_from",
        format_interval(*interval));
  }
  clock.clear_has_exact_midpoints();
  return set_diagnostics_size(problem);
}

std::vector<PlannedRecord> list_planned_records(const pb::Problem& problem, int slice_index) {
  if (!problem.has_output_plan()) return {};
  return list_records(problem, get_step_range(problem, slice_index));
}

int64_t count_diagnostic_values(const pb::Problem& problem, int slice_index) {
  const int64_t count = count_unpacked_values(problem, slice_index);
  return count > 0 && problem.output_request().is_float32() ? count / 2 + 1 : count;
}

int64_t count_unpacked_values(const pb::Problem& problem, int slice_index) {
  const int64_t record_count = std::ssize(list_planned_records(problem, slice_index));
  return record_count == 0 ? 0
                           : record_count * count_region_values(problem.output_plan().boxes()) + 1;
}

}  // namespace parareal
