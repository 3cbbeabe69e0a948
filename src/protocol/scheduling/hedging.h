// When a task gets another copy, and which nodes run copies while no slot is idle.
#pragma once

#include <string>
#include <vector>

#include "protocol/scheduling/scheduled_task.h"
#include "protocol/slots/slot_ledger.h"

namespace parareal {

// The copies of one task that have started, here or on thieves. A suspended local hedge counts only
// while its gang makes progress.
struct TaskCopies {
  std::vector<std::string> node_names;
  // Of the oldest copy.
  Duration age{};
  Duration active_time{};  // Without its waits for a slot.
  double solve_time_ratio = 1;
};

// Whether the deadline has expired once more than the task has been hedged.
bool needs_hedge(const Runtime& runtime, const ScheduledTask& task, const TaskCopies& copies,
                 Duration elapsed_time);

// The expected remaining time in fastest solves, for an offer to idle nodes; 0 if no hedge is due.
double estimate_remaining_ratio(const Runtime& runtime, const ScheduledTask& task,
                                const TaskCopies& copies);

// 2% of the nodes, and at least one, without those that have a copy. Nodes agree on them, and each
// takes one hedge at a time. This bounds the cost of a false alarm for every task at once.
std::vector<std::string> list_hedge_nodes(const Membership& membership, const SlotLedger& ledger,
                                          const ScheduledTask& task, const TaskCopies& copies);

}  // namespace parareal
