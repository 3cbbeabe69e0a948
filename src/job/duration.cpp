#include "job/duration.h"

#include <algorithm>
#include <cmath>

#include "common/calendar.h"
#include "common/limits.h"
#include "scheme/output/interval.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr size_t kMaxTextSizeBytes = 64;
// Keeps every date within the range of Calendar.
constexpr int64_t kMaxMonthCount = 12'000'000;
constexpr double kMaxDayNumber = 5e8;

Result<double> compute_duration_s(const pb::OutputInterval& duration, const pb::OutputClock& clock,
                                  const pb::Problem& problem) {
  const auto count = static_cast<double>(duration.count());
  if (duration.unit() == pb::OutputInterval::UNIT_HOUR) return count * 3600;
  if (duration.unit() == pb::OutputInterval::UNIT_DAY) return count * kSecondsPerDay;
  const pb::CommandModel& command = problem.model().command();
  if (problem.model().has_command() && command.start_date().empty())
    return Error{ErrorCode::kInvalidArgument, "months and years need model.start_date"};
  const int64_t month_count =
      duration.count() * (duration.unit() == pb::OutputInterval::UNIT_YEAR ? 12 : 1);
  const double start_time_s =
      clock.start_time_s() +
      static_cast<double>(problem.first_step_index()) * clock.step_duration_s();
  const double day_number = clock.day_number() + start_time_s / kSecondsPerDay;
  if (month_count > kMaxMonthCount || !(std::abs(day_number) < kMaxDayNumber))
    return Error{ErrorCode::kInvalidArgument, "expected at most a million years"};
  const Calendar calendar(problem.model().has_command()
                              ? static_cast<Calendar::Kind>(command.calendar())
                              : Calendar::kNoLeap);
  const Date start = calendar.get_date(day_number);
  const int end_month = start.month + static_cast<int>(month_count);
  return kSecondsPerDay * (calendar.get_day_number({start.year, end_month, start.day}) -
                           calendar.get_day_number({start.year, start.month, start.day}));
}

Result<int64_t> count_steps(const pb::OutputInterval& duration, const pb::OutputClock& clock,
                            const pb::Problem& problem) {
  if (duration.unit() == pb::OutputInterval::UNIT_STEP) return duration.count();
  if (!(clock.step_duration_s() > 0)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the model has no step_duration_s or dt_s; expected the key steps"};
  }
  const Result<double> duration_s = compute_duration_s(duration, clock, problem);
  RETURN_IF_ERROR(duration_s);
  const double step_count =
      std::ceil(*duration_s / clock.step_duration_s() - kBoundaryToleranceSteps);
  if (step_count <= kMaxStepCount) return static_cast<int64_t>(step_count);
  return make_error(ErrorCode::kInvalidArgument, "it has {:g} steps; expected at most {}",
                    step_count, kMaxStepCount);
}

}  // namespace

void read_step_count(JsonReader& reader, pb::Job& job) {
  pb::Problem& problem = *job.mutable_problem();
  const bool has_steps = reader.get_value("steps") != nullptr;
  const nlohmann::json* value = reader.get_value("duration");
  if (value == nullptr)
    return problem.set_step_count(reader.get_integer("steps", 1, kMaxStepCount));
  const auto duration = value->is_string()
                            ? parse_interval(reader.get_text("duration", kMaxTextSizeBytes))
                            : std::nullopt;
  if (has_steps) return reader.refuse_value("duration", "either duration or steps");
  if (!duration) {
    return reader.refuse_value(
        "duration", "a whole number of hours, days, months or years, such as \"10 years\"");
  }
  *job.mutable_duration() = *duration;
}

void set_provisional_step_count(pb::Problem& problem) {
  problem.set_step_count(problem.slice_count() * std::max<int64_t>(problem.step_multiple(), 1));
}

pb::Job make_clock_job(pb::Job job) {
  job.clear_duration();
  job.clear_deliver_to();
  job.clear_keep_every_slices();
  job.mutable_problem()->clear_output_request();
  job.mutable_problem()->clear_scheme_options();
  return job;
}

Result<void> apply_duration(const pb::OutputClock& clock, pb::Job& job) {
  const Result<int64_t> step_count = count_steps(job.duration(), clock, job.problem());
  if (!step_count) {
    return make_error(ErrorCode::kInvalidArgument, "duration={:?} is invalid: {}",
                      format_interval(job.duration()), step_count.error().message);
  }
  job.clear_duration();
  job.mutable_problem()->set_step_count(*step_count);
  return validate_problem(job.problem());
}

}  // namespace parareal
