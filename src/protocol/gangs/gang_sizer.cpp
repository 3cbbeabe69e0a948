#include "protocol/gangs/gang_sizer.h"

#include <algorithm>
#include <cmath>

namespace parareal {
namespace {

// Above this efficiency, a comparison with other sizes would only show noise.
constexpr double kHighEfficiency = 0.6;
// Below this one, a smaller gang may be faster.
constexpr double kLowEfficiency = 0.2;
// Twice the slots must be at least this much faster.
constexpr double kMinGainPerDoubling = 0.1;
constexpr int kMemberCountPerWarmUpTask = 64;
// An older sample is forgotten, so that its size is tried again.
constexpr int kSampleLifetimeTaskCount = 96;  // Plus its size, since a large gang is slow to start.

}  // namespace

void GangSizer::record_task(const GangTiming& timing, double work) {
  if (!(work > 0) || timing.solve_time.count() <= 0) return;
  double busy_us = 0;
  for (const GangTiming::Member& member : timing.members) busy_us += member.busy_time.count();
  if (task_count_++ == 0 || busy_us / work < slot_time_per_work_us_)
    slot_time_per_work_us_ = busy_us / work;
  std::erase_if(samples_, [&](const auto& entry) {
    return task_count_ - entry.second.task_index > kSampleLifetimeTaskCount + entry.first;
  });

  const int size = std::ssize(timing.members);
  const double time_per_work_us = timing.solve_time.count() / work;
  const auto [entry, is_new] = samples_.try_emplace(size, size, time_per_work_us);
  Sample& sample = entry->second;
  // Disturbances only ever add time, so a shorter time counts at once.
  sample.time_per_work_us =
      std::min(time_per_work_us, std::lerp(sample.time_per_work_us, time_per_work_us, 0.25));
  sample.task_index = task_count_;
  is_slot_time_reliable_ |= size == 1 || get_efficiency(sample) > kHighEfficiency;
  if (!is_slot_time_reliable_ && get_efficiency(sample) < 2 * kLowEfficiency &&
      (!is_new || samples_.size() > 1)) {
    max_size_ = std::max(size / 4, 1);
    return;
  }
  // The first tasks of a size also open its links and find its halo depth.
  if (++sample.task_count > 1 + size / kMemberCountPerWarmUpTask ||
      get_efficiency(sample) > kHighEfficiency)
    max_size_ = choose_max_size(sample);
}

int GangSizer::choose_max_size(const Sample& latest) const {
  if (const double efficiency = get_efficiency(latest); efficiency > kHighEfficiency) {
    const auto larger = samples_.upper_bound(latest.size + latest.size / 2);
    if (larger == samples_.end() || get_efficiency(larger->second) > kHighEfficiency) {
      return std::max(max_size_, latest.size * (efficiency > 0.8 ? 4 : 2));
    }
  }
  const Sample* best = &samples_.begin()->second;
  for (const auto& [size, sample] : samples_) {
    const double added_fraction = 1 - static_cast<double>(best->size) / size;
    const double required_gain = 1 + 2 * kMinGainPerDoubling * added_fraction;
    if (sample.time_per_work_us * required_gain < best->time_per_work_us) best = &sample;
  }
  const double efficiency = get_efficiency(*best);
  const bool is_gaining =
      efficiency >= kLowEfficiency && efficiency * best->size > 1 + kMinGainPerDoubling;
  const bool has_smaller_sample = 4 * samples_.begin()->first <= 3 * best->size;
  const bool has_larger_sample = 3 * samples_.rbegin()->first >= 4 * best->size;
  if (!is_gaining && !has_smaller_sample) {
    // With a speed-up near 1, halving would take many tasks to reach one slot.
    return std::max(
        1, std::min(best->size / 2, static_cast<int>(efficiency * best->size / kLowEfficiency)));
  }
  if (!is_gaining || has_larger_sample) return best->size;
  return best->size + (efficiency > 2 * kLowEfficiency ? best->size : (best->size + 1) / 2);
}

double GangSizer::get_efficiency(const Sample& sample) const {
  return slot_time_per_work_us_ / (sample.size * sample.time_per_work_us);
}

}  // namespace parareal
