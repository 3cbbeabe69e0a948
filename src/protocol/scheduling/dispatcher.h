// One scheduling pass: delegation, then the node's own slots, then offers and stealing.
#pragma once

#include "protocol/scheduling/task_delegator.h"
#include "protocol/scheduling/task_stealer.h"

namespace parareal {

inline void dispatch_tasks(Scheduler& scheduler, TaskDelegator& delegator, TaskStealer& stealer) {
  delegator.push_chain_solves();
  scheduler.schedule(std::bind_front(&TaskStealer::has_better_solve, &stealer));
  delegator.update_offer();
  stealer.request_update();
}

}  // namespace parareal
