#include "gang/slow_member_detector.h"

#include <algorithm>

namespace parareal {
namespace {

// The balancer evens out smaller differences.
constexpr double kSlowMemberFactor = 4;

}  // namespace

void SlowMemberDetector::record_activity(int member_index,
                                         const pb::GangControl::Activity& activity) {
  activities_[member_index] = activity;
  // The first report includes the member's busy time in earlier attempts.
  if (!has_reported_[member_index]) baselines_[member_index] = activity;
  has_reported_[member_index] = true;
}

double SlowMemberDetector::get_busy_time_s(size_t index) const {
  return activities_[index].busy_time_s() - baselines_[index].busy_time_s();
}

std::optional<int> SlowMemberDetector::find_slow_member(std::span<const double> cost_shares) {
  size_t suspect_index = 0;
  for (size_t index = 0; index < cost_shares.size(); ++index) {
    if (get_busy_time_s(index) > get_busy_time_s(suspect_index)) suspect_index = index;
  }
  const double busy_time_s = get_busy_time_s(suspect_index);
  size_t waiting_count = 0;
  size_t faster_count = 0;
  for (size_t index = 0; index < cost_shares.size(); ++index) {
    // A larger tile may take longer.
    const double limit_s = busy_time_s / kSlowMemberFactor *
                           std::min(1.0, cost_shares[index] / cost_shares[suspect_index]);
    waiting_count += get_busy_time_s(index) < limit_s;
    // This member may have computed the suspect's current phase before the baseline.
    faster_count += get_busy_time_s(index) + activities_[index].longest_phase_s() < limit_s;
  }
  const size_t required_count = std::max<size_t>(1, cost_shares.size() / 2);
  if (waiting_count < required_count) baselines_ = activities_;
  if (faster_count < required_count || busy_time_s < timeout_s_) return std::nullopt;
  return static_cast<int>(suspect_index);
}

}  // namespace parareal
