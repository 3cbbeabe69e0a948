// The order of the queue, and which of its runs start now. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

namespace parareal {

// A short run leaves its slot idle while it starts, transfers and saves.
inline constexpr int kStartedRunsPerSlot = 4;

// That of a run whose workers have died on every node that can solve it.
inline constexpr int kFailingRunRank = 3;

// A run that has not ended, is not held, and waits for no other run.
struct StartCandidate {
  std::string_view run_id;
  std::string_view owner;
  int priority_rank = 1;       // As get_priority_rank, or kFailingRunRank.
  int64_t deadline_at_ms = 0;  // 0 for none.
  bool is_deadline_infeasible = false;
  int64_t submitted_at_ms = 0;
  int64_t queue_offset_ms = 0;  // As in pb::RunDefinition.
  int64_t latest_turn = 0;      // As OwnerTurns::get_latest_turn.
  double serial_time_ms = 0;    // An estimate.
  bool is_started = false;
  int index = 0;  // For the caller.
  // Set by sort_candidates: the owner's earlier runs with this priority and deadline.
  int owner_turn = 0;
};

// The nodes that can solve a run, and for how many started runs they have use.
struct StartPool {
  uint64_t id = 0;
  int limit = 0;  // 0 if the run can make no progress at present.
};

// The limit on the started runs of a cluster with this many solve slots.
int compute_started_limit(int solve_slot_count);

// Gives the earliest deadline to at most `max_count` runs whose serial time is a large part of the
// time until their own, those that must start first. More slots may not make up for a late start.
void promote_long_runs(std::vector<StartCandidate>& candidates, int max_count);

// Sorts by priority, then by deadline with the infeasible ones after the others, then by the owners
// in turn, then by latest_turn, then by submission. An owner's started runs take its first turns.
void sort_candidates(std::vector<StartCandidate>& candidates);

// Returns the queued runs among the first `limit` of the sorted `candidates`, without those beyond
// the limit of their pool. Since no run is stopped, one that overtakes started runs exceeds a
// limit; it waits if the started runs of its priority and above have reached twice that limit.
std::vector<std::string_view> select_due_runs(
    const std::vector<StartCandidate>& candidates, int limit,
    const std::function<StartPool(const StartCandidate&)>& find_pool);

}  // namespace parareal
