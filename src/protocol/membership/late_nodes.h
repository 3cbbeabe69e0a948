// The nodes that have missed a heartbeat but do not count as dead yet. This is a hint for routing
// work: it is not gossiped, and it has no effect on membership, copies or votes.
#pragma once

#include <map>
#include <string>

#include "protocol/membership/messenger.h"

namespace parareal {

class LateNodes {
 public:
  LateNodes(Runtime& runtime, Messenger& messenger);

  bool contains(const std::string& name) const { return added_times_.contains(name); }
  // Increases with each change of `contains`.
  uint64_t get_version() const { return version_; }

  // The entry expires once the failure detector has had the time to decide.
  void add(const std::string& name);
  void remove(const std::string& name) { version_ += added_times_.erase(name); }
  // Adds `late_name` on the node `recipient_name`, which may not be its neighbour.
  void send_notice(const std::string& recipient_name, const std::string& late_name);
  void handle_tick();

 private:
  Runtime& runtime_;
  Messenger& messenger_;
  std::map<std::string, Instant> added_times_;
  uint64_t version_ = 0;
};

}  // namespace parareal
