#include "protocol/scheduling/policy.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/core/task_properties.h"

namespace parareal {
namespace {

// A chain solve preempts another of its class if its critical path is this many times longer.
constexpr double kChainPreemptionMargin = 1.05;

bool is_chain_class(TaskClass task_class) {
  const int offset = static_cast<int>(task_class) - static_cast<int>(TaskClass::kChain);
  return task_class != TaskClass::kSpare && offset % kClassCountPerRank == 0;
}

}  // namespace

TaskClass apply_rank(TaskClass task_class, int rank) {
  return TaskClass(static_cast<int>(task_class) + kClassCountPerRank * rank);
}

bool can_preempt(const PriorityKey& waiting, const PriorityKey& running) {
  if (waiting.task_class != running.task_class) return waiting.task_class < running.task_class;
  if (waiting.latest_start_ms < running.yield_limit_ms) return true;
  return is_chain_class(waiting.task_class) && waiting < running &&
         waiting.deadline_us < kChainPreemptionMargin * running.deadline_us;
}

SlotActions choose_actions(std::span<const TaskSnapshot> tasks, int slot_count,
                           int64_t free_memory_bytes) {
  SlotActions actions;
  actions.free_slot_count = slot_count;
  std::vector<TaskSnapshot> running_tasks;
  std::vector<TaskSnapshot> waiting_tasks;
  for (const TaskSnapshot& task : tasks) {
    if (task.is_running) {
      running_tasks.push_back(task);
      actions.free_slot_count -= task.slot_count;
    } else if (task.slot_count <= slot_count) {
      waiting_tasks.push_back(task);
    }
  }
  CHECK(actions.free_slot_count >= 0, "running tasks hold {} slots; slot_count={}",
        slot_count - actions.free_slot_count, slot_count);
  std::ranges::stable_sort(running_tasks, {}, &TaskSnapshot::key);
  std::ranges::stable_sort(waiting_tasks, {}, &TaskSnapshot::key);

  for (const TaskSnapshot& task : waiting_tasks) {
    if (task.required_memory_bytes > free_memory_bytes) {
      free_memory_bytes = 0;
      continue;
    }
    int available_count = actions.free_slot_count;
    size_t kept_count = running_tasks.size();
    while (available_count < task.slot_count && kept_count > 0 &&
           can_preempt(task.key, running_tasks[kept_count - 1].key)) {
      available_count += running_tasks[--kept_count].slot_count;
    }
    if (available_count < task.slot_count) break;
    for (; running_tasks.size() > kept_count; running_tasks.pop_back()) {
      actions.suspended_ids.push_back(running_tasks.back().task_id);
    }
    actions.started_ids.push_back(task.task_id);
    free_memory_bytes -= task.required_memory_bytes;
    actions.free_slot_count = available_count - task.slot_count;
  }
  return actions;
}

}  // namespace parareal
