#include "forecast/queue_delays.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "common/limits.h"
#include "protocol/queue/start_order.h"

namespace parareal {
namespace {

// A continuation is left out, since it waits for its predecessor instead.
std::vector<StartCandidate> sort_runs(std::span<const ForecastInput> inputs,
                                      std::span<const RunSize> sizes, int limit, int64_t now_ms) {
  std::vector<StartCandidate> runs;
  for (int index = 0; index < std::ssize(inputs); ++index) {
    const pb::Job& job = inputs[index].job;
    if (job.awaits_predecessor()) continue;
    runs.push_back({.run_id = inputs[index].run_id,
                    .owner = job.owner(),
                    .priority_rank = get_priority_rank(job.priority()),
                    .deadline_at_ms = job.deadline_at_ms(),
                    .is_deadline_infeasible = job.is_deadline_infeasible(),
                    .submitted_at_ms = now_ms,
                    .serial_time_ms = 1e3 * sizes[index].work_s,
                    .is_started = inputs[index].queue_position == 0,
                    .index = index});
  }
  promote_long_runs(runs, limit / 2);
  for (StartCandidate& run : runs)
    run.submitted_at_ms = inputs[run.index].queue_position * std::ssize(inputs) + run.index;
  sort_candidates(runs);
  return runs;
}

}  // namespace

std::vector<double> compute_earliest_ends_s(std::span<const ForecastInput> inputs,
                                            std::span<const RunSize> sizes, int slot_count,
                                            int64_t now_ms) {
  const int limit = compute_started_limit(std::min(slot_count, kMaxStartedRunCount));
  std::vector<double> ends_s(inputs.size());
  // The earliest end of each started run, and its work.
  using StartedRun = std::pair<double, double>;
  std::priority_queue<StartedRun, std::vector<StartedRun>, std::greater<>> started_runs;
  double ended_work_s = 0;
  for (const StartCandidate& run : sort_runs(inputs, sizes, limit, now_ms)) {
    const RunSize& size = sizes[run.index];
    const auto copy_count =
        std::lround(std::clamp<double>(inputs[run.index].copy_count, 1, kMaxUnfinishedRunCount));
    for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
      double start_s = 0;
      for (; !run.is_started && std::ssize(started_runs) >= limit; started_runs.pop()) {
        ended_work_s += started_runs.top().second;
        start_s = std::max(started_runs.top().first, ended_work_s / slot_count);
      }
      started_runs.emplace(start_s + size.min_time_s, size.work_s);
      if (start_s > 0) ends_s[run.index] = start_s + size.min_time_s;
    }
  }
  return ends_s;
}

}  // namespace parareal
