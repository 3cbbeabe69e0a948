#include "protocol/record/tick_schedule.h"

#include <algorithm>

namespace parareal {

void TickSchedule::suspend(const std::string& run_id, std::optional<int64_t> deadline_ms) {
  run_ids_.erase(run_id);
  earliest_deadline_ms_ = std::min(earliest_deadline_ms_, deadline_ms.value_or(kNoDeadlineMs));
}

bool TickSchedule::take_invalidation() {
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(view_version_, view_version) == view_version &&
      context_.runtime.get_environment().get_wall_time_ms() < earliest_deadline_ms_) {
    return false;
  }
  earliest_deadline_ms_ = kNoDeadlineMs;
  return true;
}

}  // namespace parareal
