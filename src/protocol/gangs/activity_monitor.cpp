#include "protocol/gangs/activity_monitor.h"

#include <algorithm>

#include "common/check.h"

namespace parareal {
namespace {

// The balancer evens out smaller differences between tasks.
constexpr int kImbalanceFactor = 4;

}  // namespace

ActivityMonitor::ActivityMonitor(size_t member_count, Instant now)
    : busy_times_(member_count), reported_at_(now), progressed_at_(now) {
  activity_.busy_times = busy_times_;
}

void ActivityMonitor::record_activity(const GangActivity& activity, Instant now) {
  CHECK(activity.busy_times.size() == busy_times_.size(), "a report has {} of {} members",
        activity.busy_times.size(), busy_times_.size());
  reported_at_ = now;
  if (activity.exchange_count != activity_.exchange_count) progressed_at_ = now;
  for (size_t index = 0; index < busy_times_.size(); ++index)
    busy_times_[index] += activity.busy_times[index] - activity_.busy_times[index];
  activity_ = activity;

  std::vector<Duration> times = busy_times_;
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  if (activity.is_solving_unsplit || kImbalanceFactor * *median >= std::ranges::max(times))
    std::ranges::fill(busy_times_, Duration(0));
}

void ActivityMonitor::record_task_start(Instant now) {
  progressed_at_ = now;
  std::ranges::fill(busy_times_, Duration(0));
}

std::optional<int> ActivityMonitor::find_awaited_member(Duration min_time) const {
  const auto busiest = std::ranges::max_element(busy_times_);
  if (*busiest < min_time) return std::nullopt;
  return static_cast<int>(busiest - busy_times_.begin());
}

}  // namespace parareal
