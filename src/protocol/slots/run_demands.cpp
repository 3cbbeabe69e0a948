#include "protocol/slots/run_demands.h"

#include <algorithm>

namespace parareal {
namespace {

// The sizer shrinks a gang whose members compute for less than about a quarter of their time.
constexpr double kMaxCostRatio = 4;

SlotRequest make_gang_request(const pb::SlotDemand& demand) {
  return {demand.gang_work(), demand.max_gang_size(), demand.member_node_hashes_size(),
          std::clamp<double>(demand.gang_usage().solve_cost_ratio(), 1, kMaxCostRatio)};
}

}  // namespace

RunRequests make_run_requests(std::span<const pb::SlotDemand* const> demands) {
  RunRequests run{.precedence = get_precedence(*demands[0]),
                  .owner_hash = demands[0]->owner_hash()};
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
      if (run.is_chain_unsplit) run.chain = {run.chain.work, 1, run.chain.held_count};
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
