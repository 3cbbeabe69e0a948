// Detects the nodes that have failed together with all their neighbours. Each node is responsible
// for its successors on the ring, up to the first one from which it receives heartbeats.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/gossip/neighbours.h"

namespace parareal {

class FailureSweep {
 public:
  FailureSweep(NodeContext& context, Neighbours& neighbours)
      : context_(context), neighbours_(neighbours) {}

  // Call it for the heartbeats of all nodes.
  void record_contact(const std::string& name);
  // The unsuspected nodes that have just sent a heartbeat, neighbours or not. After a mass failure
  // they are the only ones that a rumor reaches.
  std::vector<std::string> list_responsive_names() const;
  bool has_swept_recently() const;
  // Returns the nodes that must get a heartbeat now. `pause` is as in Neighbours::handle_tick.
  std::vector<const pb::Member*> handle_tick(Duration pause);

 private:
  void add_survivors(std::vector<const pb::Member*>& members);
  void check_timeouts(const std::vector<const pb::Member*>& probed_members);
  bool is_silent(const std::string& name) const;
  // The unsuspected successors before the first one that is not silent.
  std::vector<const pb::Member*> find_gap(size_t max_size) const;

  NodeContext& context_;
  Neighbours& neighbours_;
  size_t window_size_ = 0;                        // 0 between sweeps.
  std::map<std::string, Instant> probe_times_;    // Of the first probe of each silent successor.
  std::map<std::string, Instant> contact_times_;  // Of the last kSuspicionTimeout.
  Instant last_contact_time_ = kDistantPast;
  Instant probed_at_ = kDistantPast;
  Instant swept_at_ = kDistantPast;
};

}  // namespace parareal
