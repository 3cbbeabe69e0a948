#include "protocol/demands/slot_allocation.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace parareal {
namespace {

// A chain ends this many fine solves before its run: the last solves are queued, and then run.
constexpr double kTailSolveCount = 2.5;
// Fine solves cannot be divided, so they end this many solves early, and gangs fill the gaps.
constexpr double kTaskMarginSolveCount = 1;
// A run's ordinary tasks get their full share once it has this many open slices per slot. Until
// then gangs use those slots, which builds up the queues that keep them busy.
constexpr double kOpenSliceCountPerSlot = 1.5;
constexpr double kMaxOwnerWeight = 2;
constexpr int kBisectionCount = 40;

// The work of one run, in microseconds on one slot.
struct Load {
  size_t demand_index;
  const pb::RunDemand* demand;
  double gang_us;
  double task_us;
  double tail_us;
  double task_margin_us;
  double weight = 1;

  // The slots with which the run ends after `horizon_us`, or else as soon as it can.
  SlotShare get_share(double horizon_us) const {
    const int max_gang_size = demand->max_gang_size();
    const double min_gang_us = gang_us / std::max(max_gang_size, 1);
    const double time_us = std::max({horizon_us / weight, min_gang_us + tail_us, tail_us + 1});
    return {max_gang_size > 0 ? gang_us / (time_us - tail_us) : 0,
            std::min(task_us / std::max(time_us - task_margin_us, 1.0),
                     demand->open_slice_count() / (gang_us > 0 ? kOpenSliceCountPerSlot : 1))};
  }
};

// A run without a timing counts as the mean of the others.
std::vector<Load> make_loads(std::span<const pb::RunDemand* const> demands) {
  double total_solve_us = 0;
  int measured_count = 0;
  for (const pb::RunDemand* demand : demands) {
    total_solve_us += demand->fine_solve_us();
    measured_count += demand->fine_solve_us() > 0;
  }
  const double default_solve_us = measured_count > 0 ? total_solve_us / measured_count : 1e6;
  std::vector<Load> loads;
  for (const pb::RunDemand* demand : demands) {
    const double solve_us =
        demand->fine_solve_us() > 0 ? demand->fine_solve_us() : default_solve_us;
    loads.push_back(
        {loads.size(), demand, demand->gang_work() * solve_us, demand->task_work() * solve_us,
         demand->task_work() > 0 && demand->gang_work() > 0 ? kTailSolveCount * solve_us : 0,
         kTaskMarginSolveCount * solve_us});
  }
  return loads;
}

void weight_owners(std::vector<Load>& loads) {
  std::map<uint32_t, double> work_by_owner_us;
  double total_us = 0;
  for (const Load& load : loads) {
    work_by_owner_us[load.demand->owner_hash()] += load.gang_us + load.task_us;
    total_us += load.gang_us + load.task_us;
  }
  for (Load& load : loads) {
    const double owner_us = std::max(work_by_owner_us[load.demand->owner_hash()], 1.0);
    load.weight = std::clamp(total_us / work_by_owner_us.size() / owner_us, 1.0, kMaxOwnerWeight);
  }
}

// The earliest time by which the loads can end on `slot_count` slots.
double find_horizon_us(const std::vector<Load>& loads, double slot_count) {
  double lower_us = 1;
  double upper_us = 1e20;
  for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
    const double horizon_us = std::sqrt(lower_us * upper_us);
    double used_count = 0;
    for (const Load& load : loads) {
      const SlotShare share = load.get_share(horizon_us);
      used_count += share.gang_slot_count + share.task_slot_count;
    }
    (used_count > slot_count ? lower_us : upper_us) = horizon_us;
  }
  return upper_us;
}

}  // namespace

int get_priority_rank(pb::Priority priority) {
  return 1 - (priority == pb::PRIORITY_URGENT) + (priority == pb::PRIORITY_LOW);
}

int get_max_split_count(const pb::Job& job, pb::TaskKind kind, int solver_index) {
  const pb::Problem& problem = job.problem();
  const bool can_split = kind == pb::TASK_KIND_FINE ||
                         (kind == pb::TASK_KIND_COARSE &&
                          std::ranges::count(problem.split_solver_indexes(), solver_index) > 0);
  const int count = can_split ? std::max<int>(problem.max_tile_count(), 1) : 1;
  return job.max_gang_size() > 0 ? std::min<int>(count, job.max_gang_size()) : count;
}

bool has_split_chain(const pb::Job& job) {
  const pb::SchemeParameters& scheme = job.problem().scheme();
  const int solver_index = scheme.coarse_solver_index();
  return !scheme.has_latency() &&
         get_max_split_count(job, solver_index < 0 ? pb::TASK_KIND_FINE : pb::TASK_KIND_COARSE,
                             solver_index) > 1;
}

std::vector<SlotShare> allocate_slots(std::span<const pb::RunDemand* const> demands,
                                      int slot_count) {
  std::map<int, std::vector<Load>> loads_by_rank;
  for (const Load& load : make_loads(demands)) {
    loads_by_rank[get_priority_rank(load.demand->priority())].push_back(load);
  }
  std::vector<SlotShare> shares(demands.size());
  double free_count = slot_count;
  for (auto& [rank, loads] : loads_by_rank) {
    weight_owners(loads);
    const double horizon_us = find_horizon_us(loads, free_count);
    for (const Load& load : loads) {
      const SlotShare share = shares[load.demand_index] = load.get_share(horizon_us);
      free_count -= share.gang_slot_count + share.task_slot_count;
    }
    // No task waits for a slot that a gang of a lower priority holds.
    for (const Load& load : loads) {
      double& task_slot_count = shares[load.demand_index].task_slot_count;
      const double added_count =
          std::max(std::min(load.demand->open_slice_count() - task_slot_count, free_count), 0.0);
      task_slot_count += added_count;
      free_count -= added_count;
    }
  }
  return shares;
}

double compute_total_work_us(std::span<const pb::RunDemand* const> demands) {
  double total_us = 0;
  for (const Load& load : make_loads(demands)) total_us += load.gang_us + load.task_us;
  return total_us;
}

}  // namespace parareal
