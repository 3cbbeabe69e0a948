// Moves a slice to another node when its tasks keep failing or it makes no progress, and decides
// when the run itself must be the cause.
#pragma once

#include <optional>
#include <string>

#include "protocol/slices/slice_computation.h"

namespace parareal {

class SliceSupervisor {
 public:
  SliceSupervisor(NodeContext& context, Run& run, int slice_index)
      : context_(context), run_(run), slice_index_(slice_index) {}

  void handle_repeated_failure(const TaskOutcome& outcome);
  // Withdraws the slice's sole_failure_at_ms, since the failures were transient.
  void record_acceptance();
  // Set for a while after workers have died on several nodes. It expires because it cannot end a
  // run that has ended already, whose replay must still succeed.
  std::optional<pb::Failure> get_failure() const;
  // Declines only once, so a slice for which no node has space comes to rest, and then stalls.
  void decline_for_disk_space();

  // Call one of these once per kRetryPeriod. Only a slice that `is_blocking` something stalls.
  void record_progress() { progressed_at_ = checked_at_ = context_.runtime.get_time(); }
  void check_stall(pb::SliceActivity::Phase phase, bool is_blocking);
  // Declines the slice, so that it moves to a node that has not tried it, and names the cause.
  void report_space_backoff();
  // The slice stays here, since no other node could save it either.
  void report_reserved_space();

 private:
  // This node's entry for the slice, or a new one.
  pb::DeclinedSlice get_own_decline() const;
  void set_stall_cause(pb::DeclinedSlice& decline, const std::string& cause) const;
  std::string describe_phase(pb::SliceActivity::Phase phase) const;

  NodeContext& context_;
  Run& run_;
  const int slice_index_;
  // Advanced by the time for which the slice has since waited for a slot.
  Instant progressed_at_ = context_.runtime.get_time();
  Instant checked_at_ = progressed_at_;
  Instant failed_at_ = kDistantPast;
  pb::Failure failure_;
};

}  // namespace parareal
