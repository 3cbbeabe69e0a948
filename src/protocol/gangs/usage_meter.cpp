#include "protocol/gangs/usage_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace parareal {
namespace {

// Each task multiplies the weight of the earlier ones by this factor.
constexpr double kDecayFactor = 0.9;
// A task counts as at most this many times the mean, since an outage predicts no later task.
constexpr double kMaxCostFactor = 2;
// The open slices of a run that accepts them one by one are half done on average.
constexpr double kOpenSliceProgress = 0.5;

}  // namespace

void UsageMeter::set_slot_counts(int gang_size, double task_slot_count, Instant now) {
  accumulate_slot_time(now);
  gang_size_ = gang_size;
  task_slot_count_ = task_slot_count;
}

void UsageMeter::record_gang_task(double work, const GangTiming& timing, Instant now) {
  accumulate_slot_time(now);
  const double slot_us = std::exchange(gang_slot_us_, 0);
  Duration busy_time{};
  for (const GangTiming::Member& member : timing.members) busy_time += member.busy_time;
  usage_.set_task_count(usage_.task_count() + 1);
  usage_.set_wasted_slot_us(std::max(0.0, usage_.wasted_slot_us() + slot_us - busy_time.count()));
  if (!(work > 0)) return;
  usage_.set_total_work(usage_.total_work() + work);
  // The first task also starts the workers and opens their links, so the second replaces it.
  recent_work_ = (usage_.task_count() > 2 ? kDecayFactor * recent_work_ : 0) + work;
  const auto update_mean = [&](double mean, double value) {
    return std::lerp(mean, value, work / recent_work_);
  };
  const double max_cost_us =
      usage_.task_count() > 2 ? kMaxCostFactor * usage_.slot_us_per_work() : HUGE_VAL;
  usage_.set_slot_us_per_work(
      update_mean(usage_.slot_us_per_work(), std::min(slot_us / work, max_cost_us)));
  usage_.set_mean_size(update_mean(usage_.mean_size(), gang_size_));
  // The first task's exchanges also wait for their links.
  if (usage_.task_count() == 1 || busy_time <= Duration(0)) return;
  const double ratio = 1.0 * std::ssize(timing.members) * timing.solve_time / busy_time;
  const double mean_ratio = usage_.solve_cost_ratio();
  usage_.set_solve_cost_ratio(
      mean_ratio > 0 ? update_mean(mean_ratio, std::min(ratio, kMaxCostFactor * mean_ratio))
                     : ratio);
}

void UsageMeter::write_demand(pb::SlotDemand& demand) {
  if (usage_.task_count() > 0) *demand.mutable_gang_usage() = usage_;
  if (demand.fine_solve_us() == 0) return;
  const double saved_work =
      std::max(std::exchange(task_work_, demand.task_work()) - demand.task_work(), 0.0);
  const double granted_work = std::exchange(task_slot_us_, 0) / demand.fine_solve_us();
  const double max_work =
      demand.gang_work() > 0 ? kOpenSliceProgress * demand.open_task_count() : demand.task_work();
  unsaved_task_work_ = std::clamp(unsaved_task_work_ + granted_work - saved_work, 0.0, max_work);
  demand.set_unsaved_task_work(unsaved_task_work_);
}

void UsageMeter::accumulate_slot_time(Instant now) {
  const double interval_us = (now - std::exchange(updated_at_, now)).count();
  gang_slot_us_ += gang_size_ * interval_us;
  task_slot_us_ += task_slot_count_ * interval_us;
}

}  // namespace parareal
