// The scheduling policy of one node, as pure functions.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "protocol/core/environment.h"

namespace parareal {

// A task preempts those of a later class. The numbers are part of the wire format.
enum class TaskClass {
  kGangMember = 1,  // It is never suspended. Until it has a slot, it ranks as a solve.
  // A task is unmeasured if it is long and its run has no timing yet. It may be hung, so it shares
  // its slot, but with no task of a lower priority.
  kUrgentChain,
  kUrgentSolve,
  kUrgentUnmeasured,
  kChain,
  kSolve,
  kUnmeasured,
  kLowChain,
  kLowSolve,
  kLowUnmeasured,
  kSpare,  // Hedges and repairs, and very late tasks for half of the time.
};

// `task_class` is that of a task of normal priority.
TaskClass apply_priority(TaskClass task_class, pb::Priority priority);

// The task with the lowest key gets a slot first.
struct PriorityKey {
  TaskClass task_class = TaskClass::kSolve;
  bool is_unstarted_solve = true;
  bool is_owner_over_share = false;
  // The negated critical path that remains after the task. Within a run this puts the slice nearest
  // the frontier first, and between runs it makes all finish together.
  double deadline_us = 0;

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
