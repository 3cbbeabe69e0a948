#include "protocol/gangs/gang_sizer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace parareal {
namespace {

// If exchanges cost in proportion to the size, a gang is fastest at a busy share of one half.
constexpr double kFastestBusyShare = 0.5;
// From this share on, one task is enough to grow, and the size is quadrupled.
constexpr double kHighBusyShare = 0.8;
// Otherwise two are needed, since the first task of a size also opens its links.
constexpr int kSampleTaskCount = 2;
constexpr double kMinGain = 1.1;
// If exchanges cost the same at every size, the doubling after one with this gain has kMinGain.
constexpr double kPromisingGain = 1.25;
// A task that is this much slower than the one before a resize has become more costly.
constexpr double kCostJumpFactor = 2;
constexpr int kFirstRetryDelayTaskCount = 16;
constexpr int kMaxRetryDelayDoublingCount = 4;
// A tile's step of this length outweighs an exchange on a slow network.
constexpr double kSafeTileStepUs = 8000;
// The gang waits this long for each new member's links, on a slow network.
constexpr double kJoinTimeUs = 100000;
// A leader that opens over a hundred links at once can lose its heartbeats and leases.
constexpr int kMaxFirstSize = 64;
constexpr int kMaxAddedCount = 32;

}  // namespace

int choose_first_gang_size(double fine_step_us) {
  return static_cast<int>(std::clamp<double>(fine_step_us / kSafeTileStepUs,
                                             GangSizer::kUnmeasuredSize, kMaxFirstSize));
}

int compute_growth_limit(double work_us, int last_size) {
  // In coarse steps, because each change of the limit is published.
  constexpr int kStep = GangSizer::kUnmeasuredSize;
  const double step_count = std::ceil(std::sqrt(std::max(0.0, work_us) / kJoinTimeUs) / kStep);
  return std::max(kMaxFirstSize, static_cast<int>(std::min<double>(kStep * step_count,
                                                                   last_size + kMaxAddedCount)));
}

void GangSizer::record_task(const GangTiming& timing, double work) {
  if (!(work > 0) || timing.solve_time.count() <= 0) return;
  const int size = std::ssize(timing.members);
  const double solve_us = timing.solve_time.count();
  const auto busiest = std::ranges::max(timing.members, {}, &GangTiming::Member::busy_time);
  if (size != sample_.size) sample_ = {.size = size};
  sample_.time_per_work_us = std::min(sample_.time_per_work_us, solve_us / work);
  sample_.busy_share = std::max(sample_.busy_share, busiest.busy_time.count() / solve_us);
  if (--retry_delay_task_count_ <= 0) excessive_size_ = 0;
  const bool is_efficient = sample_.busy_share >= kHighBusyShare && !has_grown_in_vain();
  if (++sample_.task_count < kSampleTaskCount && !is_efficient) return;

  const double gain = compute_growth_gain();
  if (gain >= kMinGain) min_busy_share_ = std::min(kMinBusyShare, sample_.busy_share / 2);
  if (has_grown_in_vain()) {
    shrink_to(base_size_);
  } else if (sample_.busy_share < min_busy_share_ || (size > 1 && sample_.busy_share * size < 1)) {
    shrink_to(static_cast<int>(size * sample_.busy_share / kFastestBusyShare));
  } else if (sample_.busy_share > kFastestBusyShare || gain >= kPromisingGain) {
    const int next_size = size * (is_efficient ? 4 : 2);
    max_size_ = std::max(
        max_size_, excessive_size_ > 0 ? std::min(next_size, excessive_size_ / 2) : next_size);
  }
  if (gain > 0 || base_size_ == 0 || size <= base_size_) {
    base_size_ = size;
    base_gain_ = 1;
  } else if (size != previous_sample_.size) {
    base_gain_ = compute_gain_over_base();
  }
  previous_sample_ = std::exchange(sample_, {});
}

double GangSizer::compute_growth_gain() const {
  const bool has_grown = base_size_ > 0 && 2 * sample_.size >= 3 * base_size_;
  return has_grown ? compute_gain_over_base() : 0;
}

double GangSizer::compute_gain_over_base() const {
  return base_gain_ * previous_sample_.time_per_work_us / sample_.time_per_work_us;
}

// Redundant cells and cache misses count as busy time, so the share alone would not show this.
bool GangSizer::has_grown_in_vain() const {
  const double gain = compute_growth_gain();
  return gain < kMinGain && gain > 1 / kCostJumpFactor;
}

void GangSizer::shrink_to(int size) {
  max_size_ = std::max(size, 1);
  excessive_size_ = sample_.size;
  retry_delay_task_count_ = kFirstRetryDelayTaskCount
                            << std::min(shrink_count_++, kMaxRetryDelayDoublingCount);
}

}  // namespace parareal
