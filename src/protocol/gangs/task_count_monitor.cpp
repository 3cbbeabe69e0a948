#include "protocol/gangs/task_count_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace parareal {
namespace {

// The time in which a change of load reaches every node.
constexpr Intervals kReportDelay{4};
// For tasks whose reports are in transit.
constexpr double kHeadroomFactor = 1.25;

}  // namespace

int TaskCountMonitor::limit_task_count(int predicted_count, std::optional<int> reported_count) {
  if (!reported_count) unreported_at_ = runtime_.get_time();
  if (runtime_.restart_if_elapsed(period_started_at_, kReportDelay))
    previous_peak_count_ = std::exchange(peak_count_, 0);
  peak_count_ = std::max(peak_count_, reported_count.value_or(0));
  if (!runtime_.has_elapsed(unreported_at_, kReportDelay)) return predicted_count;
  const double limit =
      std::ceil(kHeadroomFactor * std::max({peak_count_, previous_peak_count_, 1}));
  return std::min(predicted_count, static_cast<int>(limit));
}

}  // namespace parareal
