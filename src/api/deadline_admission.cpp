#include "api/deadline_admission.h"

#include <fmt/ranges.h>

#include "job/deadline.h"
#include "protocol/core/precedence.h"

namespace parareal::api {
namespace {

// A batch is submitted through several nodes, each of which must soon know the others' runs.
constexpr std::chrono::seconds kMaxAdmissionCacheAge{1};
constexpr size_t kMaxRelistedRunCount = 32;
// Of a run's remaining time, for the forecast's error and for failures.
constexpr double kReserveShare = 0.1;

DeadlineVerdict decline_deadline(const pb::Job& job, const std::string& cause) {
  return {true,
          {fmt::format("deadline={} is infeasible: {}. The run is kept, and goes after those with "
                       "feasible deadlines",
                       format_deadline(job.deadline_at_ms()), cause)}};
}

bool is_late(const pb::Job& job, const RunForecast& run, int64_t now_ms, double reserve_share) {
  return add_seconds(now_ms, (1 + reserve_share) * run.remaining_s) > job.deadline_at_ms();
}

// Returns the index of a run with a feasible deadline whose reserve inputs.back() would use.
std::optional<size_t> find_displaced_run(const Workload& workload,
                                         std::span<const ForecastInput> inputs,
                                         std::span<const RunForecast> forecasts, int64_t now_ms) {
  const auto get_order = [](const pb::Job& job) {
    return std::pair(get_rank(job), job.deadline_at_ms());
  };
  std::vector<RunForecast> earlier_forecasts;
  for (size_t index = 0; index + 1 < inputs.size(); ++index) {
    const pb::Job& job = inputs[index].job;
    if (job.deadline_at_ms() == 0 || job.is_deadline_infeasible() ||
        !forecasts[index].is_measured || !is_late(job, forecasts[index], now_ms, kReserveShare)) {
      continue;
    }
    if (earlier_forecasts.empty())
      earlier_forecasts = workload.predict_runs(inputs.first(inputs.size() - 1));
    // A run that is already using its reserve keeps the rest from those that would precede it.
    const bool is_preceded = get_order(inputs.back().job) <= get_order(job);
    if (!is_late(job, earlier_forecasts[index], now_ms, is_preceded ? 0 : kReserveShare))
      return index;
  }
  return std::nullopt;
}

DeadlineVerdict judge_deadline(const Workload& workload, const ForecastInput& run) {
  const int64_t now_ms = get_unix_time_ms();
  const int slot_count = workload.get_capacity().solve_slot_count;
  if (run.job.deadline_at_ms() <= now_ms) return decline_deadline(run.job, "it has passed");
  if (slot_count == 0) return {false, {"the deadline is not checked, since no solve slot is live"}};
  std::vector<ForecastInput> inputs = workload.list_inputs({});
  std::erase_if(inputs, [&](const ForecastInput& other) { return other.run_id == run.run_id; });
  if (run.job.awaits_predecessor() &&
      std::ranges::count(inputs, run.job.predecessor_run_id(), &ForecastInput::run_id) == 0) {
    return {false,
            {"the deadline is not checked, since the run's predecessor has no expected finish"}};
  }
  inputs.push_back(run);
  const std::vector<RunForecast> forecasts = workload.predict_runs(inputs);
  if (!forecasts.back().is_measured) {
    return {false,
            {"the deadline is not checked, since the model is not timed yet; the run's status "
             "shows the slack after its first solve"}};
  }
  const int64_t finish_ms = add_seconds(now_ms, forecasts.back().remaining_s);
  std::vector<std::string> causes;
  if (finish_ms > run.job.deadline_at_ms()) {
    causes.push_back(fmt::format("the run would end {:.0f} s after it",
                                 1e-3 * (finish_ms - run.job.deadline_at_ms())));
  } else if (is_late(run.job, forecasts.back(), now_ms, kReserveShare)) {
    causes.push_back(fmt::format("the run would have under {:.0f}% of slack", 100 * kReserveShare));
  }
  if (const std::optional<size_t> index = find_displaced_run(workload, inputs, forecasts, now_ms)) {
    const ForecastInput& other = inputs[*index];
    causes.push_back(fmt::format(
        "{} might then miss deadline={}",
        other.run_id.empty() ? "queued runs" : fmt::format("run {:?}", other.job.name()),
        format_deadline(other.job.deadline_at_ms())));
  }
  if (causes.empty()) return {};
  return decline_deadline(run.job, fmt::format("on the {} live solve slots, {}", slot_count,
                                               fmt::join(causes, ", and ")));
}

void record_verdict(Workload& workload, ForecastInput run, DeadlineVerdict& verdict) {
  if (run.sample) verdict.sampled_step_s = run.sample->fine_step_s;
  run.job.set_is_deadline_infeasible(verdict.is_infeasible);
  workload.add_pending_run(std::move(run));
}

// Of two deadlines that two nodes are about to accept, the later claim counts the earlier one.
void confirm_acceptance(Workload& workload, const ForecastInput& run,
                        const DeadlineVerdict& verdict,
                        const std::function<void(const DeadlineVerdict&)>& callback) {
  const auto judge_again = [&workload, run, callback] {
    DeadlineVerdict final_verdict = judge_deadline(workload, run);
    record_verdict(workload, run, final_verdict);
    callback(final_verdict);
  };
  workload.claim_deadline(run, [&workload, run, verdict, callback, judge_again](bool has_others) {
    if (!has_others || !judge_deadline(workload, run).is_infeasible) return callback(verdict);
    workload.refresh_pending_runs(judge_again);
  });
}

void judge_after_listing(Workload& workload, const ForecastInput& run, std::chrono::seconds max_age,
                         const std::function<void(const DeadlineVerdict&)>& callback) {
  const auto judge_run = [&workload, run, max_age, callback] {
    DeadlineVerdict verdict = judge_deadline(workload, run);
    // The run may replace one that has just been cancelled through another node.
    if (verdict.is_infeasible && max_age.count() > 0 &&
        workload.get_active_run_count() <= kMaxRelistedRunCount) {
      return workload.refresh_pending_runs([&workload, run, callback] {
        judge_after_listing(workload, run, std::chrono::seconds(0), callback);
      });
    }
    record_verdict(workload, run, verdict);
    if (verdict.is_infeasible) return callback(verdict);
    confirm_acceptance(workload, run, verdict, callback);
  };
  workload.refresh_cache_for_claim(
      [&workload, judge_run] { workload.sample_untimed_runs(judge_run); }, max_age);
}

}  // namespace

void admit_deadline(Workload& workload, const ForecastInput& run,
                    const std::function<void(const DeadlineVerdict&)>& callback) {
  if (run.job.deadline_at_ms() == 0) return callback({});
  workload.sample_new_run(run, [&workload, run, callback] {
    ForecastInput input = run;
    input.job.clear_is_deadline_infeasible();
    input.sample = workload.get_sampler().find_shared_sample(run.job);
    judge_after_listing(workload, input, kMaxAdmissionCacheAge, callback);
  });
}

nlohmann::json format_slack(int64_t deadline_at_ms, int64_t finish_at_ms) {
  return {{"slack_s", 1e-3 * static_cast<double>(deadline_at_ms - finish_at_ms)},
          {"meets_deadline", finish_at_ms <= deadline_at_ms}};
}

}  // namespace parareal::api
