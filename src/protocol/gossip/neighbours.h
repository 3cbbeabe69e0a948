// The few nodes with which this one exchanges heartbeats, and their failure detection.
#pragma once

#include <string>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

struct Neighbour {
  std::string name;
  const pb::Member* member;
  Instant last_contact_time;
  bool has_sent_heartbeat = false;
};

class Neighbours {
 public:
  explicit Neighbours(NodeContext& context) : context_(context) {}

  // Includes dead neighbours, so that a healed partition is noticed.
  const std::vector<Neighbour>& get_entries() const { return entries_; }
  std::vector<std::string> get_live_names() const;
  // A message reaches the cluster if every node forwards it to these. In a large cluster they are
  // three, so a node that misses all three copies needs another source.
  std::vector<std::string> get_broadcast_names() const;
  bool contains(const std::string& name) const;

  // Whether the neighbours were chosen from the present roster.
  bool is_current() const { return chosen_view_version_ == context_.membership.get_view_version(); }

  void record_contact(const std::string& name);
  // Follows the roster, and marks silent neighbours as late and then as suspected. `pause` is time
  // for which this node did not run, and therefore could not hear anybody.
  void handle_tick(Duration pause);

 private:
  void choose_neighbours();
  Duration get_late_timeout() const;

  NodeContext& context_;
  std::vector<Neighbour> entries_;            // In order of name.
  std::vector<std::string> broadcast_names_;  // Empty in a full mesh.
  // A decaying maximum of the time by which any neighbour's heartbeat was overdue.
  Duration heartbeat_delay_{};
  uint64_t chosen_view_version_ = 0;
  Instant chosen_at_ = kDistantPast;
  uint64_t observed_view_version_ = 0;
  Instant view_changed_at_ = kDistantPast;
};

}  // namespace parareal
