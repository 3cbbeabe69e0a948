// Shares the cluster's slots between the active runs. Every node evaluates the same pure functions
// on the gossiped demands, so no coordinator is needed.
#pragma once

#include <span>
#include <vector>

#include "protocol/gang.pb.h"

namespace parareal {

// 0 for the most urgent priority.
int get_priority_rank(pb::Priority priority);

// The most slots over which a task of this kind and solver can be split.
int get_max_split_count(const pb::Job& job, pb::TaskKind kind, int solver_index);
// Whether a gang can shorten the job's sequential solves.
bool has_split_chain(const pb::Job& job);

struct SlotShare {
  double gang_slot_count = 0;
  double task_slot_count = 0;
};

// Serves the priorities in turn. Within one, each run gets the fewest slots with which all end
// together, except that an owner with little work ends up to twice as soon.
std::vector<SlotShare> allocate_slots(std::span<const pb::RunDemand* const> demands,
                                      int slot_count);

// The remaining time of all runs on one slot.
double compute_total_work_us(std::span<const pb::RunDemand* const> demands);

}  // namespace parareal
