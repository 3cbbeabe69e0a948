#include "protocol/record/tick_schedule.h"

#include <algorithm>

namespace parareal {

void TickSchedule::suspend(const std::string& run_id, std::optional<int64_t> delay_ms) {
  run_ids_.erase(run_id);
  if (!delay_ms) return;
  steady_deadline_ms_ =
      std::min(steady_deadline_ms_, context_.runtime.get_steady_time_ms() + *delay_ms);
}

bool TickSchedule::take_invalidation() {
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(view_version_, view_version) == view_version &&
      context_.runtime.get_steady_time_ms() < steady_deadline_ms_) {
    return false;
  }
  steady_deadline_ms_ = kNoDeadlineMs;
  return true;
}

}  // namespace parareal
