// Finds the member that keeps its gang waiting because it hangs or is very slow.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gang/gang.pb.h"

namespace parareal {

// Members advance in lockstep, so their busy times over one interval belong to the same steps.
class SlowMemberDetector {
 public:
  SlowMemberDetector(size_t member_count, double timeout_s)
      : timeout_s_(timeout_s),
        activities_(member_count),
        baselines_(member_count),
        has_reported_(member_count) {}

  void record_activity(int member_index, const pb::GangControl::Activity& activity);

  // Call it once per heartbeat interval, with the shares of the solve in progress. Returns a member
  // that has been busy for `timeout_s`, and four times as long as the median member.
  std::optional<int> find_slow_member(std::span<const double> cost_shares);

 private:
  double get_busy_time_s(size_t index) const;

  const double timeout_s_;
  std::vector<pb::GangControl::Activity> activities_;
  std::vector<pb::GangControl::Activity> baselines_;  // From the last call without a suspect.
  std::vector<bool> has_reported_;
};

}  // namespace parareal
