#include "protocol/scheduling/hedging.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

constexpr size_t kNodeCountPerHedgeNode = 50;
// Exceeds every node's solve time ratio.
constexpr double kLateRemainingRatio = 1e6;

}  // namespace

bool needs_hedge(const Runtime& runtime, const ScheduledTask& task, const TaskCopies& copies,
                 Duration elapsed_time) {
  if (!task.can_be_hedged || elapsed_time < Duration(0)) return false;
  // No client awaits a repair, so it is hedged only once it may be hung.
  if (task.is_repair) {
    return task.get_deadline(runtime, copies.solve_time_ratio)
        .has_expired(copies.active_time, kYieldExpiryCount + task.hedge_count);
  }
  // The hedge of a gang's task is late from the start.
  const int expiry_count = task.hedge_count + (!task.is_hedge || task.has_started());
  if (expiry_count == 0) return true;
  return task.get_deadline(runtime, copies.solve_time_ratio)
      .has_expired(elapsed_time, expiry_count);
}

double estimate_remaining_ratio(const Runtime& runtime, const ScheduledTask& task,
                                const TaskCopies& copies) {
  if (needs_hedge(runtime, task, copies, copies.age)) return kLateRemainingRatio;
  // Only fine solves are timed, and timings much shorter than a heartbeat are noise.
  const double fastest_us = task.run->get_progress().fastest_solve_us();
  if (!task.is_stealable || copies.node_names.size() != 1 ||
      task.task.kind() != pb::TASK_KIND_FINE ||
      fastest_us < runtime.get_duration(kTickPeriod).count()) {
    return 0;
  }
  return copies.solve_time_ratio - copies.active_time.count() / fastest_us;
}

std::vector<std::string> list_hedge_nodes(const Membership& membership, const SlotLedger& ledger,
                                          const ScheduledTask& task, const TaskCopies& copies) {
  std::vector<std::string> names = rank_eligible_nodes(membership, "hedge", {});
  std::erase_if(names, [&](const std::string& name) {
    return !can_solve(membership, name, task.job->problem()) ||
           std::ranges::count(copies.node_names, name) > 0;
  });
  std::ranges::stable_partition(names, [&](const std::string& name) {
    return ledger.count_free_slots(*membership.find(name)) >= task.get_slot_count();
  });
  std::ranges::stable_partition(names, [&](const std::string& name) {
    return !find_declined_slice(*membership.find(name), task.run->get_id(),
                                task.task.slice_index());
  });
  names.resize((names.size() + kNodeCountPerHedgeNode - 1) / kNodeCountPerHedgeNode);
  return names;
}

}  // namespace parareal
