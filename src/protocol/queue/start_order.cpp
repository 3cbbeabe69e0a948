#include "protocol/queue/start_order.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>
#include <unordered_map>

#include "common/check.h"
#include "common/limits.h"

namespace parareal {
namespace {

constexpr int kMinStartedLimit = 32;
constexpr int kPriorityCount = kFailingRunRank + 1;
constexpr double kLongRunShare = 0.25;

using Urgency = std::tuple<int, bool, bool, int64_t>;

Urgency get_urgency(const StartCandidate& run) {
  return {run.priority_rank, run.deadline_at_ms == 0, run.is_deadline_infeasible,
          run.deadline_at_ms};
}

// The runs that count against one limit.
class StartBudget {
 public:
  explicit StartBudget(int limit) : limit_(limit) {}

  bool is_exhausted() const { return ranked_count_ >= limit_; }
  bool admits(const StartCandidate& run) const {
    return !is_exhausted() && started_counts_[run.priority_rank] < 2 * limit_;
  }
  // Whether the started runs of the run's priority and above are within the limit.
  bool covers(const StartCandidate& run) const {
    return started_counts_[run.priority_rank] <= limit_;
  }
  void add_started_run(const StartCandidate& run) {
    for (int rank = run.priority_rank; rank < kPriorityCount; ++rank) ++started_counts_[rank];
  }
  void add_ranked_run() { ++ranked_count_; }

 private:
  int limit_;
  int ranked_count_ = 0;
  std::array<int, kPriorityCount> started_counts_{};  // Of each priority and those above it.
};

}  // namespace

int compute_started_limit(int solve_slot_count) {
  return std::clamp(kStartedRunsPerSlot * solve_slot_count, kMinStartedLimit, kMaxStartedRunCount);
}

void promote_long_runs(std::vector<StartCandidate>& candidates, int max_count) {
  std::vector<StartCandidate*> long_runs;
  for (StartCandidate& run : candidates) {
    if (run.deadline_at_ms > 0 && !run.is_deadline_infeasible &&
        run.serial_time_ms >
            kLongRunShare * static_cast<double>(run.deadline_at_ms - run.submitted_at_ms)) {
      long_runs.push_back(&run);
    }
  }
  std::ranges::sort(long_runs, {}, [](const StartCandidate* run) {
    return std::tuple(run->priority_rank,
                      static_cast<double>(run->deadline_at_ms) - run->serial_time_ms, run->run_id);
  });
  long_runs.resize(std::min<size_t>(long_runs.size(), max_count));
  for (StartCandidate* run : long_runs) run->deadline_at_ms = 1;
}

void sort_candidates(std::vector<StartCandidate>& candidates) {
  std::ranges::sort(candidates, {}, [](const StartCandidate& run) {
    return std::tuple(get_urgency(run), !run.is_started, run.submitted_at_ms + run.queue_offset_ms,
                      run.run_id);
  });
  std::map<std::pair<Urgency, std::string_view>, int> turn_counts;
  for (StartCandidate& run : candidates)
    run.owner_turn = turn_counts[{get_urgency(run), run.owner}]++;
  std::ranges::stable_sort(candidates, {}, [](const StartCandidate& run) {
    return std::tuple(get_urgency(run), run.owner_turn, !run.is_started,
                      run.is_started ? 0 : run.latest_turn);
  });
}

std::vector<std::string_view> select_due_runs(
    const std::vector<StartCandidate>& candidates, int limit,
    const std::function<StartPool(const StartCandidate&)>& find_pool) {
  StartBudget cluster(limit);
  std::unordered_map<uint64_t, StartBudget> pools;
  const auto find_budget = [&](const StartCandidate& run) -> StartBudget& {
    const StartPool pool = find_pool(run);
    return pools.try_emplace(pool.id, pool.limit).first->second;
  };
  for (const StartCandidate& run : candidates) {
    if (!run.is_started) continue;
    StartBudget& pool = find_budget(run);
    pool.add_started_run(run);
    if (pool.covers(run)) cluster.add_started_run(run);
  }
  std::vector<std::string_view> run_ids;
  for (const StartCandidate& run : candidates) {
    if (cluster.is_exhausted()) break;
    StartBudget& pool = find_budget(run);
    if (run.is_started ? pool.is_exhausted() : !pool.admits(run) || !cluster.admits(run)) continue;
    for (StartBudget* budget : {&pool, &cluster}) {
      budget->add_ranked_run();
      if (!run.is_started) budget->add_started_run(run);
    }
    if (!run.is_started) run_ids.push_back(run.run_id);
  }
  CHECK(std::ssize(run_ids) <= std::max(limit, 0), "{} runs are due at once; limit={}",
        run_ids.size(), limit);
  return run_ids;
}

}  // namespace parareal
