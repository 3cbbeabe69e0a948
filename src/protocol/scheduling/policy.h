// The scheduling policy of one node, as pure functions.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "protocol/core/environment.h"
#include "protocol/core/precedence.h"

namespace parareal {

inline constexpr int kClassCountPerRank = 3;

// A task preempts those of a later class. The numbers are part of the wire format. Each rank of
// Precedence has a kChain, a kSolve and a kUnmeasured; the enumerators are those of rank 0.
enum class TaskClass {
  kGangMember = 1,  // It is never suspended. Until it has a slot, it ranks as a solve.
  kChain,
  kSolve,
  // A task is unmeasured if it is long and its run has no timing yet. It may be hung, so it shares
  // its slot, but with no task of a later rank.
  kUnmeasured,
  // Hedges and repairs, and very late tasks for half of the time.
  kSpare = kChain + kClassCountPerRank * kRankCount,
};

// `task_class` is that of a task of rank 0.
TaskClass apply_rank(TaskClass task_class, int rank);

// The task with the lowest key gets a slot first.
struct PriorityKey {
  TaskClass task_class = TaskClass::kSolve;
  bool is_unstarted_solve = true;
  // The Unix time by which the task must start for its run's deadline; 0 without one.
  double latest_start_ms = 0;
  bool is_owner_over_share = false;
  // The negated critical path that remains after the task. Within a run this puts the slice nearest
  // the frontier first, and between runs it makes all finish together.
  double deadline_us = 0;
  // With a deadline: the task yields its slots to one of its class that must start before this.
  double yield_limit_ms = 0;

  std::partial_ordering operator<=>(const PriorityKey&) const = default;
};

struct TaskSnapshot {
  TaskId task_id = 0;
  PriorityKey key;
  int slot_count = 1;
  bool is_running = false;
  int64_t required_memory_bytes = 0;  // 0 once it has started.
};

struct SlotActions {
  std::vector<TaskId> suspended_ids;
  std::vector<TaskId> started_ids;  // Or resumed, in order of priority.
  int free_slot_count = 0;          // After these actions.
};

bool can_preempt(const PriorityKey& waiting, const PriorityKey& running);

// A task gets all of its slots or none. No later task passes one that waits for more slots, so a
// wide task cannot starve. A task that is wider than the node is ignored. Only a task's end frees
// memory, so tasks that need none pass one that waits for memory.
SlotActions choose_actions(std::span<const TaskSnapshot> tasks, int slot_count,
                           int64_t free_memory_bytes = 0);

}  // namespace parareal
