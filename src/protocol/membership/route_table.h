// Chooses the route of the messages to each peer: the direct link, or one relay while that link is
// broken in either direction or very slow.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "protocol/membership/membership.h"
#include "protocol/wire.pb.h"

namespace parareal {

// Proposes relays to one peer, each live node once before any twice.
class RelaySearch {
 public:
  // Returns `preferred_name` if it is live and untried, else a random node; empty if there is none.
  std::string pick_relay(Runtime& runtime, const Membership& membership,
                         const std::string& peer_name, const std::string& preferred_name);

 private:
  std::set<std::string> tried_names_;
};

class RouteTable {
 public:
  struct Route {
    std::string peer_name;
    std::string relay_name;  // Empty for the direct link.
  };
  // Sends `probe` through its relay_name, whatever the present route.
  using ProbeSender =
      std::function<void(const std::string& peer_name, const pb::RouteProbe& probe)>;

  RouteTable(Runtime& runtime, const Membership& membership, ProbeSender send_probe)
      : runtime_(runtime), membership_(membership), send_probe_(std::move(send_probe)) {}

  // Records that a message is sent to `address`, and returns its route.
  const Route& use_route(const std::string& address);
  // Empty unless messages to `peer_name` are relayed.
  std::string find_relay_name(const std::string& peer_name) const;
  std::set<std::string> list_relayed_peers() const;

  void record_receipt(const std::string& address);
  void handle_probe(const pb::Envelope& message);
  void handle_tick();

 private:
  struct Peer {
    Route route;
    Instant used_at = kDistantPast;
    // Of the first message that was sent after the last one received.
    std::optional<Instant> unanswered_since;
    Instant probed_at = kDistantPast;
    Instant latency_checked_at = kDistantPast;
    // Rounds of probes since one was last answered in time.
    int search_round_count = 0;
    RelaySearch relay_search;
  };

  // Returns whether the entry is still needed.
  bool maintain_peer(const std::string& address, Peer& peer);
  bool search_route(const std::string& address, Peer& peer);
  void probe_route(Peer& peer, const std::string& relay_name);
  void set_relay(Peer& peer, const std::string& relay_name);

  Runtime& runtime_;
  const Membership& membership_;
  ProbeSender send_probe_;
  size_t search_count_ = 0;  // At the last tick.
  std::string last_relay_name_;
  std::unordered_map<std::string, Peer> peers_;  // By address.
};

}  // namespace parareal
