// Decides which blobs come through a relay. Besides a link whose messages are relayed, one that
// carries messages may be too slow for states, or may refuse the source's new connections.
#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class BlobRoutes {
 public:
  // While an overdue direct transfer races a relay, both are set.
  struct Choice {
    bool is_direct = true;
    std::string relay_name{};
  };

  explicit BlobRoutes(NodeContext& context) : context_(context) {}

  // Call for each request, repeated ones included.
  Choice choose_route(const Digest& digest, const std::string& source_name);
  void handle_relay_result(const std::string& relay_name, const pb::BlobRelayResult& result);
  // The blob has arrived, or is no longer needed.
  void end_fetch(const Digest& digest, bool has_arrived);
  std::set<std::string> list_slow_sources() const;

 private:
  struct Transfer {
    Instant started_at;
    std::string relay_name{};
    Instant relay_chosen_at = kDistantPast;
    RelaySearch relay_search{};
    int relay_attempt_count = 0;
    bool has_relay_received = false;
  };
  struct SlowSource {
    std::string relay_name;
    Instant detected_at;
    Duration overdue_time;  // For which the earlier route had delivered nothing.
  };

  void record_relayed_transfer(const std::string& source_name, const Transfer& transfer);
  void record_transfer_time(Duration time);
  Duration get_transfer_timeout() const;
  std::string find_known_relay(const std::string& source_name) const;

  NodeContext& context_;
  std::map<Digest, std::map<std::string, Transfer>> transfers_;  // By digest and source name.
  std::map<std::string, SlowSource> slow_sources_;
  std::string last_relay_name_;
  // A decaying maximum of the time of one hop, so that a uniformly slow network relays nothing.
  Duration longest_transfer_time_{};
};

}  // namespace parareal
