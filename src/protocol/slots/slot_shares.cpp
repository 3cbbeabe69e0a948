#include "protocol/slots/slot_shares.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "protocol/core/task_properties.h"

namespace parareal {
namespace {

// Plain solves cannot be divided, so they end this many solves early, and gangs fill the gaps.
constexpr double kTaskMarginSolveCount = 1;
// A run's plain tasks get their full share once this many are open per slot. Until then its chain
// uses those slots, which builds up the queues that keep them busy.
constexpr double kOpenTaskCountPerSlot = 1.5;
constexpr double kMaxOwnerWeight = 2;
// Limits the product of two shares: that of the gangs' slot time which exchanges take, and that of
// their slots which the other runs cede to small owners. They catch up on larger, costlier gangs.
constexpr double kMaxOwnerCostShare = 0.005;
// A later deadline gets no share of fewer slots than this, which are a rounding error.
constexpr double kMinRemainderCount = 0.1;
constexpr int kBisectionCount = 32;

// One run's requests, in microseconds on one slot.
struct Load {
  size_t run_index = 0;
  uint32_t owner_hash = 0;
  double chain_us = 0;
  double segment_us = 0;
  double task_us = 0;
  SlotShare limit;
  double tail_us = 0;
  double task_margin_us = 0;
  double exchange_us = 0;  // The part of the gangs' time that is no computation.
  double weight = 1;
  // With a deadline, the run ends this much later than the horizon, and no later than `due_us`.
  double offset_us = 0;
  double due_us = HUGE_VAL;

  double get_total_us() const { return chain_us + segment_us + task_us; }

  double get_min_time_us() const {
    const double min_chain_us = limit.chain_slot_count > 0 ? chain_us / limit.chain_slot_count : 0;
    return std::max(min_chain_us, 1.0) + tail_us;
  }

  // The slots with which the run ends after `horizon_us`, or else as soon as it can.
  SlotShare get_share(double horizon_us) const {
    const double time_us =
        std::max(std::min(horizon_us / weight + offset_us, due_us), get_min_time_us());
    const SlotShare needed{chain_us / (time_us - tail_us), segment_us / time_us,
                           task_us / std::max(time_us - task_margin_us, 1.0)};
    SlotShare share{0, std::min(needed.segment_slot_count, limit.segment_slot_count),
                    std::min(needed.task_slot_count,
                             limit.task_slot_count / (chain_us > 0 ? kOpenTaskCountPerSlot : 1))};
    share.chain_slot_count =
        std::clamp(needed.get_total() - share.get_total(), 0.0, limit.chain_slot_count);
    return share;
  }
};

double compute_mean_solve_us(std::span<const RunRequests> runs) {
  double total_us = 0;
  int measured_count = 0;
  for (const RunRequests& run : runs) {
    total_us += run.fine_solve_us;
    measured_count += run.fine_solve_us > 0;
  }
  return measured_count > 0 ? total_us / measured_count : 1e6;
}

// The mean over the segments' gangs, by their work.
double compute_segment_cost_ratio(const RunRequests& run) {
  double work = 0;
  double cost = 0;
  for (const SlotRequest& segment : run.segments) {
    work += segment.work;
    cost += segment.work * segment.cost_ratio;
  }
  return work > 0 ? cost / work : 1;
}

std::vector<Load> make_loads(std::span<const RunRequests> runs) {
  const double mean_solve_us = compute_mean_solve_us(runs);
  std::vector<Load> loads;
  loads.reserve(runs.size());
  for (const RunRequests& run : runs) {
    const double solve_us = run.fine_solve_us > 0 ? run.fine_solve_us : mean_solve_us;
    const double width = run.slots_per_solve;
    const double task_work = run.segments.empty()
                                 ? run.tasks.work
                                 : std::min<double>(run.tasks.work, run.tasks.max_count);
    const double chain_us = width * run.chain.work * solve_us;
    const double segment_us = get_segment_work(run) * solve_us;
    Load& load = loads.emplace_back(
        loads.size(), run.owner_hash, chain_us * run.chain.cost_ratio,
        segment_us * compute_segment_cost_ratio(run), width * task_work * solve_us,
        SlotShare{width * run.chain.max_count, 0, width * run.tasks.max_count});
    load.exchange_us = (load.chain_us - chain_us) + (load.segment_us - segment_us);
    for (const SlotRequest& segment : run.segments)
      load.limit.segment_slot_count += segment.max_count;
    if (task_work > 0 && run.chain.work > 0 && run.segments.empty())
      load.tail_us = kTailSolveCount * solve_us;
    load.task_margin_us = kTaskMarginSolveCount * solve_us;
  }
  return loads;
}

void weight_owners(std::vector<Load>& loads) {
  std::map<uint32_t, double> work_by_owner_us;
  double total_us = 0;
  double exchange_us = 0;
  for (const Load& load : loads) {
    work_by_owner_us[load.owner_hash] += load.get_total_us();
    total_us += load.get_total_us();
    exchange_us += load.exchange_us;
  }
  double advanced_us = 0;
  for (Load& load : loads) {
    const double owner_us = std::max(work_by_owner_us[load.owner_hash], 1.0);
    load.weight = std::clamp(total_us / work_by_owner_us.size() / owner_us, 1.0, kMaxOwnerWeight);
    advanced_us += (load.weight - 1) * load.get_total_us();
  }
  if (exchange_us == 0) return;
  const double cost_share = exchange_us / total_us * advanced_us / total_us;
  if (cost_share <= kMaxOwnerCostShare) return;
  for (Load& load : loads)
    load.weight = std::lerp(1.0, load.weight, kMaxOwnerCostShare / cost_share);
}

// Makes the runs end in the order of their deadlines, all with the same slack if that is possible.
// Otherwise each is due as early as it would end if the earliest deadline always got all slots.
// Sorts the loads by the time for which they can wait.
void apply_deadlines(std::span<const RunRequests> runs, double slot_count,
                     std::vector<Load>& loads) {
  const auto get_deadline_us = [&](const Load& load) {
    return runs[load.run_index].time_to_deadline_us;
  };
  std::ranges::stable_sort(loads, {}, get_deadline_us);
  double work_us = 0;
  for (const Load& load : loads) work_us += load.get_total_us();
  double slack_us = HUGE_VAL;
  for (Load& load : loads | std::views::reverse) {
    slack_us = std::min(slack_us, get_deadline_us(load) - work_us / std::max(slot_count, 1.0));
    work_us -= load.get_total_us();
    load.due_us = get_deadline_us(load) - slack_us;
    load.offset_us = get_deadline_us(load) - get_deadline_us(loads.back());
  }
  std::ranges::stable_sort(
      loads, {}, [&](const Load& load) { return get_deadline_us(load) - load.get_min_time_us(); });
}

// The earliest time by which the loads can end on `slot_count` slots.
double find_horizon_us(const std::vector<Load>& loads, double slot_count) {
  double lower_us = 1;
  double upper_us = 1e20;
  for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
    const double horizon_us = std::sqrt(lower_us * upper_us);
    double used_count = 0;
    for (const Load& load : loads) used_count += load.get_share(horizon_us).get_total();
    (used_count > slot_count ? lower_us : upper_us) = horizon_us;
  }
  return upper_us;
}

}  // namespace

double get_segment_work(const RunRequests& run) {
  if (run.segments.empty()) return 0;
  double work = std::max(run.tasks.work - run.tasks.max_count, 0.0);
  for (const SlotRequest& segment : run.segments) work += segment.work;
  return work;
}

std::vector<SlotShare> compute_slot_shares(std::span<const RunRequests> runs, int slot_count) {
  std::map<int, std::vector<Load>> loads_by_rank;
  for (const Load& load : make_loads(runs))
    loads_by_rank[runs[load.run_index].precedence.get_rank()].push_back(load);
  std::vector<SlotShare> shares(runs.size());
  double free_count = slot_count;
  for (auto& [rank, loads] : loads_by_rank) {
    const bool has_deadlines = runs[loads[0].run_index].precedence.deadline_at_ms > 0;
    if (has_deadlines) {
      apply_deadlines(runs, free_count, loads);
    } else {
      weight_owners(loads);
    }
    const double horizon_us = find_horizon_us(loads, free_count);
    for (const Load& load : loads) {
      SlotShare& share = shares[load.run_index] = load.get_share(horizon_us);
      if (has_deadlines && share.get_total() > free_count)
        share.scale_counts(free_count < kMinRemainderCount ? 0 : free_count / share.get_total());
      free_count -= share.get_total();
    }
    // Nothing waits for a slot that a lower priority holds.
    for (const auto part : {&SlotShare::task_slot_count, &SlotShare::segment_slot_count}) {
      for (const Load& load : loads) {
        double& count = shares[load.run_index].*part;
        const double added_count = std::max(std::min(load.limit.*part - count, free_count), 0.0);
        count += added_count;
        free_count -= added_count;
      }
    }
  }
  return shares;
}

std::vector<double> compute_work_times_us(std::span<const RunRequests> runs) {
  std::vector<double> times_us;
  for (const Load& load : make_loads(runs)) times_us.push_back(load.get_total_us());
  return times_us;
}

}  // namespace parareal
