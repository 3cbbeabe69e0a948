#include "api/fleet_demand.h"

#include <algorithm>
#include <vector>

#include "api/endpoints.h"
#include "api/member_resources.h"
#include "common/limits.h"
#include "protocol/placement/placement.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

// Both are parts of Demand::usable_slot_count.
struct StorageShare {
  int provided_slot_count = 0;
  int unsolvable_slot_count = 0;  // Of the runs that no storage node can solve.
};

// Gives each run the free slots of the storage nodes that can solve it.
StorageShare compute_storage_share(const pb::ClusterStatus& cluster,
                                   std::span<const ForecastInput> inputs, const Demand& demand) {
  std::vector<std::pair<const pb::MemberStatus*, int>> free_counts;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (member.role() == pb::NODE_ROLE_STORAGE && member.solve_slot_count() > 0)
      free_counts.emplace_back(&member, member.solve_slot_count());
  }
  StorageShare share;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const pb::Problem& problem = inputs[index].job.problem();
    const std::string model_id = get_model_id(problem);
    const int slots_per_solve = std::max(problem.slots_per_solve(), 1);
    int missing_count = demand.slot_counts[index];
    bool is_solvable = false;
    for (auto& [member, free_count] : free_counts) {
      if (missing_count == 0) break;
      if ((is_solvable && free_count == 0) || !can_accept_solve(*member, problem) ||
          std::ranges::count(member->model_faults(), model_id, &pb::ModelFault::model_id) > 0) {
        continue;
      }
      is_solvable = true;
      const int occupied_count =
          count_solve_slots(problem, member->solve_slot_count(), member->memory_bytes());
      const int solve_count =
          std::min(free_count / occupied_count, missing_count / slots_per_solve);
      free_count -= solve_count * occupied_count;
      missing_count -= solve_count * slots_per_solve;
      share.provided_slot_count += solve_count * slots_per_solve;
    }
    if (!is_solvable) share.unsolvable_slot_count += missing_count;
  }
  return share;
}

int count_compute_slots(const Demand& demand, const StorageShare& share, int slot_count) {
  int count = std::max(slot_count - share.provided_slot_count, 0);
  if (share.unsolvable_slot_count == 0) return count;
  // A deadline reduces the slots of all runs alike, but no solve can do with less than its own.
  const int64_t product = int64_t{slot_count} * share.unsolvable_slot_count;
  return std::max({count, static_cast<int>(product / demand.usable_slot_count),
                   std::min(demand.max_slots_per_solve, share.unsolvable_slot_count)});
}

}  // namespace

Result<FleetDemand> estimate_fleet_demand(const Workload& workload, const pb::ClientResponse& list,
                                          std::optional<int64_t> deadline_ms) {
  RETURN_IF_ERROR(check_list_quorum(list));
  RETURN_IF_ERROR(workload.check_cached_jobs(list));
  const Demand demand = workload.estimate_demand({}, deadline_ms);
  const pb::ClusterStatus& cluster = workload.get_cluster();
  const int slot_count = demand.required_slot_count.value_or(demand.usable_slot_count);
  const StorageShare share = compute_storage_share(cluster, workload.list_inputs({}), demand);
  FleetDemand fleet{slot_count, count_compute_slots(demand, share, slot_count),
                    demand.max_slots_per_solve, demand.required_slot_count.has_value()};
  const auto add_compute_slots = [&](int count, int slots_per_solve) {
    fleet.slot_count += count;
    fleet.compute_slot_count += count;
    fleet.max_slots_per_solve = std::max(fleet.max_slots_per_solve, slots_per_solve);
  };
  // The queue has not ranked these runs yet, so none is in the cache to stand for them.
  if (workload.get_active_run_count() == 0) {
    int run_count = 0;
    for (const auto& group : list.queue().omitted_groups())
      run_count += group.run_count() - group.blocked_count();
    if (run_count > 0) add_compute_slots(std::min(run_count, kMaxStartedRunCount), 1);
  }
  for (const pb::MemberStatus& member : cluster.members())
    add_compute_slots(member.recomputation_slot_count(), member.recomputation_slot_count());
  return fleet;
}

}  // namespace parareal::api
