#include "protocol/slots/run_demands.h"

#include <algorithm>

namespace parareal {
namespace {

// The first tasks include the start of the workers and of their links.
constexpr int kMinMeasuredTaskCount = 3;
constexpr double kMaxGangCostRatio = 4;

SlotRequest make_gang_request(const pb::SlotDemand& demand) {
  return {demand.gang_work(), demand.max_gang_size(), demand.member_node_hashes_size()};
}

double compute_gang_cost_ratio(std::span<const pb::SlotDemand* const> demands) {
  double work = 0;
  double cost = 0;
  for (const pb::SlotDemand* demand : demands) {
    const pb::GangUsage& usage = demand->gang_usage();
    if (usage.task_count() < kMinMeasuredTaskCount || demand->fine_solve_us() == 0) continue;
    work += demand->gang_work();
    cost += demand->gang_work() * usage.slot_us_per_work() / demand->fine_solve_us();
  }
  return work > 0 ? std::clamp(cost / work, 1.0, kMaxGangCostRatio) : 1;
}

}  // namespace

RunRequests make_run_requests(std::span<const pb::SlotDemand* const> demands) {
  RunRequests run{.precedence = get_precedence(*demands[0]),
                  .owner_hash = demands[0]->owner_hash()};
  run.gang_cost_ratio = compute_gang_cost_ratio(demands);
  int saved_count = 0;
  int declined_count = 0;
  for (const pb::SlotDemand* demand : demands) {
    if (run.fine_solve_us == 0) run.fine_solve_us = demand->fine_solve_us();
    const pb::GangRole& role = demand->role();
    if (role.end_index() == 0) {
      saved_count = demand->saved_count();
      run.slots_per_solve = std::max(demand->slots_per_solve(), 1);
      run.is_chain_unsplit = demand->is_chain_unsplit();
      run.chain = make_gang_request(*demand);
      if (run.is_chain_unsplit) run.chain.max_count = 1;
      run.tasks = {demand->task_work(), demand->open_task_count()};
      run.excluded_node_hashes.assign(demand->excluded_node_hashes().begin(),
                                      demand->excluded_node_hashes().end());
      std::ranges::sort(run.excluded_node_hashes);
      continue;
    }
    if (is_active_segment(*demand)) run.segments.push_back(make_gang_request(*demand));
    if (role.end_index() <= saved_count) continue;
    // The chain's entry has counted this segment as plain tasks.
    run.tasks.work -= role.end_index() - std::max(role.begin_index(), saved_count);
    --run.tasks.max_count;
    declined_count += demand->open_task_count() > 0;
  }
  run.tasks.max_count = std::max(run.tasks.max_count, 0) + declined_count;
  run.tasks.work = std::max<double>(run.tasks.work, run.tasks.max_count);
  return run;
}

}  // namespace parareal
