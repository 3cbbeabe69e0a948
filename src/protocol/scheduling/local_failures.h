// Recognizes the tasks that this node repeats without a chance of success, such as those of a run
// for which its disk is too small.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <string>

#include "protocol/core/environment.h"
#include "protocol/membership/catalog.h"

namespace parareal {

class LocalFailures {
 public:
  void record_failure(const std::string& run_id, Duration active_time) {
    Entry& entry = entries_[run_id];
    entry.longest_time = std::max(entry.longest_time, active_time);
    has_repeated_failure_ = ++entry.count >= kMinCount;
  }
  void record_success(const std::string& run_id) {
    entries_.erase(run_id);
    has_repeated_failure_ = false;
  }
  void erase_ended_runs(const Catalog& catalog) {
    std::erase_if(entries_, [&](const auto& entry) { return catalog.has_ended(entry.first); });
  }

  // Whether the latest task to end was such a repetition.
  bool has_repeated_failure() const { return has_repeated_failure_; }
  // False once the task has clearly outlasted its failed predecessors.
  bool is_expected_to_fail(const std::string& run_id, Duration active_time) const {
    const auto entry = entries_.find(run_id);
    return entry != entries_.end() && entry->second.count >= kMinCount &&
           active_time <= 2 * entry->second.longest_time + std::chrono::seconds(1);
  }

 private:
  static constexpr int kMinCount = 3;
  // Since the run's latest success on this node.
  struct Entry {
    int count = 0;
    Duration longest_time{};
  };

  std::map<std::string, Entry> entries_;  // By run ID.
  bool has_repeated_failure_ = false;
};

}  // namespace parareal
