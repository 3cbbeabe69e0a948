// The few nodes with which this one exchanges heartbeats, and their failure detection.
// All nodes form one ring. The storage nodes form a second one, so that they stay connected
// whichever compute nodes leave.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

struct Neighbour {
  std::string name;
  Instant last_contact_time;
  bool has_sent_heartbeat = false;
  bool is_in_full_mesh = false;
};

class Neighbours {
 public:
  explicit Neighbours(NodeContext& context) : context_(context) {}

  // Includes dead neighbours, so that a healed partition is noticed, and until the next tick
  // forgotten ones.
  const std::vector<Neighbour>& get_entries() const { return entries_; }
  std::vector<std::string> get_live_names() const;
  std::vector<std::string> get_live_storage_names() const;
  // A message reaches the cluster if every node forwards it to these. In a large cluster they are
  // three, so a node that misses all three copies needs another source.
  std::vector<std::string> get_broadcast_names() const;
  const Neighbour* find(const std::string& name) const;
  bool contains(const std::string& name) const { return find(name) != nullptr; }
  // The other nodes in the order of the ring. Empty in a full mesh.
  const std::vector<std::string>& get_successor_names() const { return successor_names_; }

  // Whether the neighbours were chosen from the present roster.
  bool is_current() const {
    return chosen_roster_view_version_ == context_.membership.get_roster_view_version();
  }

  void record_contact(const std::string& name);
  // Also tells the node, so that it can refute the suspicion.
  void suspect(const pb::Member& member);
  // Follows the roster, and marks silent neighbours as late and then as suspected. `pause` is time
  // for which this node did not run, and therefore could not hear anybody.
  void handle_tick(Duration pause);

 private:
  void choose_neighbours();
  // `ring` starts with this node. Returns the ring's broadcast names.
  std::vector<std::string> choose_on_ring(
      const std::vector<const pb::Member*>& ring, const std::vector<size_t>& offsets,
      std::map<std::string, bool>& is_in_full_mesh_by_name) const;
  Duration get_late_timeout() const;

  NodeContext& context_;
  std::vector<Neighbour> entries_;            // In order of name.
  std::vector<std::string> broadcast_names_;  // Empty in a full mesh.
  std::vector<std::string> successor_names_;
  // A decaying maximum of the time by which any neighbour's heartbeat was overdue.
  Duration heartbeat_delay_{};
  uint64_t chosen_view_version_ = 0;
  uint64_t chosen_roster_view_version_ = 0;
  Instant chosen_at_ = kDistantPast;
  uint64_t observed_view_version_ = 0;
  Instant view_changed_at_ = kDistantPast;
};

}  // namespace parareal
