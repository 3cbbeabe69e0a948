// Which record replicas get ticks. That of an ended run usually needs none, so the work of an idle
// node does not grow with its history.
#pragma once

#include <map>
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

  bool contains(const std::string& run_id) const { return run_ids_.contains(run_id); }
  // The runs whose `delay_ms` has elapsed since the last call.
  std::vector<std::string> take_due_run_ids();
  // Whether the membership has changed since the last call. The caller must then check every
  // replica.
  bool take_view_change();
  // Likewise, but only for the changes that matter to a record without pending work.
  bool take_storage_change();

 private:
  NodeContext& context_;
  std::set<std::string> run_ids_;
  uint64_t view_version_ = 0;
  uint64_t storage_hash_ = 0;
  std::map<std::string, int64_t> deadlines_ms_;  // Steady time, by run ID.
  std::set<std::pair<int64_t, std::string>> deadline_queue_;
};

}  // namespace parareal
