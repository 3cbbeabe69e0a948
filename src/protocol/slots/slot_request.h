// What the consumers of solve slots ask for.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "protocol/core/precedence.h"

namespace parareal {

using NodeSlotCounts = std::map<uint32_t, int>;  // By node hash.

struct SlotRequest {
  double work = 0;        // In fine solves.
  int max_count = 0;      // The slots that it can use now.
  int held_count = 0;     // A gang keeps these unless another request needs them clearly more.
  double cost_ratio = 1;  // A gang's slot time over its computing time, as measured at its size.
};

struct RunRequests {
  Precedence precedence{};
  double time_to_deadline_us = 0;  // Unused without a deadline; negative once that has passed.
  uint32_t owner_hash = 0;
  double fine_solve_us = 0;  // 0 counts as the mean of the other runs.
  int slots_per_solve = 1;   // Multiplies the work and the counts of `chain` and `tasks`.
  bool is_chain_unsplit = false;
  SlotRequest chain{};
  // The plain tasks, and all work for which no gang has been asked yet.
  SlotRequest tasks{};
  std::vector<SlotRequest> segments{};  // Those that have a gang with a task, in slice order.
  // The nodes that cannot solve the run, in ascending order.
  std::vector<uint32_t> excluded_node_hashes{};
};

}  // namespace parareal
