// Chooses the route of one kind of traffic to each peer: the direct link, or one relay while that
// link is broken in either direction or very slow. Only probes change a route.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "protocol/membership/membership.h"
#include "protocol/membership/round_trip_monitor.h"

namespace parareal {

// A link that carries messages may be too slow for blobs, or may refuse new connections.
enum class Traffic { kMessages, kBlobs };

struct Route {
  std::string peer_name;
  std::string relay_name{};  // Empty for the direct link.
};

using ProbeHandler = std::function<void(bool has_succeeded)>;

// Of a probe's round trip, in a cluster that is not overloaded.
Duration get_probe_timeout(const Runtime& runtime, Traffic traffic);

class RouteTable {
 public:
  using ProbeSender =
      std::function<void(Traffic traffic, const Route& route, ProbeHandler handler)>;

  RouteTable(Runtime& runtime, const Membership& membership, RoundTripMonitor& round_trips,
             Traffic traffic, ProbeSender send_probe)
      : runtime_(runtime),
        membership_(membership),
        round_trips_(round_trips),
        traffic_(traffic),
        send_probe_(std::move(send_probe)) {}

  // Records traffic with `address`, and returns its route. If `expects_receipt`, the route is
  // probed unless record_receipt follows in time.
  const Route& use_route(const std::string& address, bool expects_receipt);
  void record_receipt(const std::string& address);
  // Probes the route to `address`, unless that was done within `min_period`.
  void check_route(const std::string& address, Intervals min_period);
  // The next search starts with `relay_name`, unless a relay has succeeded already.
  void suggest_relay(const std::string& relay_name);
  void handle_tick();

  // Empty unless the traffic with `address` is relayed.
  std::string find_relay_name(const std::string& address) const;
  bool has_receipt_since(const std::string& address, Instant time) const;
  // The relayed peers whose direct link has failed repeated probes.
  std::set<std::string> list_relayed_peers() const;

 private:
  struct Peer {
    Route route;
    Instant first_used_at = kDistantPast;
    Instant used_at = kDistantPast;
    Instant received_at = kDistantPast;
    // Of the first message that was sent after the last one received.
    std::optional<Instant> unanswered_since;
    Instant searched_at = kDistantPast;
    Instant direct_probed_at = kDistantPast;
    Instant latency_checked_at = kDistantPast;
    Instant control_probed_at = kDistantPast;
    // Rounds of probes since one last succeeded.
    int search_round_count = 0;
    std::set<std::string> tried_relay_names;
    // Probes of the direct link since a relay replaced it.
    int direct_retry_count = 0;
  };

  // Both return whether the entry is still needed.
  bool maintain_peer(const std::string& address, Peer& peer);
  bool search_route(const std::string& address, Peer& peer);
  Duration get_timeout() const;
  void send_control_probe();
  void retry_direct_link(const std::string& address, Peer& peer);
  // Returns each live node once before any twice; empty if there is none.
  std::string pick_relay(Peer& peer);
  void probe_route(const std::string& address, Peer& peer, const std::string& relay_name);
  void handle_probe_success(Peer& peer, const std::string& relay_name);

  Runtime& runtime_;
  const Membership& membership_;
  RoundTripMonitor& round_trips_;
  const Traffic traffic_;
  ProbeSender send_probe_;
  size_t search_count_ = 0;  // At the last tick.
  Instant control_probed_at_ = kDistantPast;
  std::string last_relay_name_;
  std::unordered_map<std::string, Peer> peers_;  // By address.
};

}  // namespace parareal
