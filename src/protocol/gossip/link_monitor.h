// Probes this node's direct links to its neighbours, and publishes in its roster entry whether most
// of them are bad. Relays cannot help such a node, so the cluster works without it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/gossip/neighbours.h"

namespace parareal {

class LinkMonitor {
 public:
  LinkMonitor(NodeContext& context, const Neighbours& neighbours)
      : context_(context), neighbours_(neighbours) {}

  void handle_tick();

 private:
  void probe_next_neighbour();
  void record_result(const std::string& name, bool is_good);
  void update_verdict();
  // Probes every neighbour once, at the short period.
  void start_fast_pass() { fast_probe_count_ = std::ssize(neighbours_.get_live_names()); }

  NodeContext& context_;
  const Neighbours& neighbours_;
  std::map<std::string, bool> is_good_by_name_;  // The last conclusive probe of each link.
  std::string probed_name_ = context_.runtime.get_name();
  Instant probed_at_ = context_.runtime.get_time();
  Instant checked_at_ = probed_at_;
  int64_t fast_probe_count_ = 0;  // The probes that remain in the fast pass.
  size_t relayed_peer_count_ = 0;
  // Set while most links are bad and this is not published yet.
  std::optional<Instant> failing_since_;
};

}  // namespace parareal
