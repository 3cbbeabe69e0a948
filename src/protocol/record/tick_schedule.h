// Which record replicas get ticks. That of an ended run usually needs none, so the work of an idle
// node does not grow with its history.
#pragma once

#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

class TickSchedule {
 public:
  explicit TickSchedule(NodeContext& context) : context_(context) {}

  void resume(const std::string& run_id) { run_ids_.insert(run_id); }
  // `delay_ms` is the time until the replica next has work, if it ever has.
  void suspend(const std::string& run_id, std::optional<int64_t> delay_ms = {});
  std::vector<std::string> get_run_ids() const { return {run_ids_.begin(), run_ids_.end()}; }

  // Whether the membership has changed or a deadline has passed since the last call.
  // The caller must then check every replica.
  bool take_invalidation();

 private:
  static constexpr int64_t kNoDeadlineMs = std::numeric_limits<int64_t>::max();

  NodeContext& context_;
  std::set<std::string> run_ids_;
  uint64_t view_version_ = 0;
  int64_t steady_deadline_ms_ = kNoDeadlineMs;
};

}  // namespace parareal
