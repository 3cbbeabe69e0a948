// Tells from a driver's periodic reports whether a gang advances, and for whom it waits.
#pragma once

#include <optional>

#include "protocol/core/environment.h"

namespace parareal {

// One instance covers one attempt.
class ActivityMonitor {
 public:
  ActivityMonitor(size_t member_count, Instant now);

  void record_activity(const GangActivity& activity, Instant now);
  void record_task_start(Instant now);

  Instant get_report_time() const { return reported_at_; }
  // When a task last started or a member last finished an exchange.
  Instant get_progress_time() const { return progressed_at_; }
  // The member that has been busy for `min_time` while at least half of the members mostly waited.
  // Its tile may simply be costly, so this is no evidence of a fault.
  std::optional<int> find_awaited_member(Duration min_time) const;

 private:
  GangActivity activity_;
  // Each member's busy time since the gang was last balanced.
  std::vector<Duration> busy_times_;
  Instant reported_at_;
  Instant progressed_at_;
};

}  // namespace parareal
