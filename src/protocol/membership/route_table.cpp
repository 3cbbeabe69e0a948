#include "protocol/membership/route_table.h"

#include <algorithm>

namespace parareal {
namespace {

// Longer than the gap between heartbeats. With the probes, a relay is found before a suspicion.
constexpr Intervals kSilenceTimeout{1.125};
constexpr Intervals kProbeTimeout{0.5};
// The delays of the operating system and of TCP do not scale with the heartbeat interval.
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(500);
// After this many rounds, a search slows down by kSearchBackoffFactor.
constexpr int kFastSearchRoundCount = 12;
constexpr int kSearchBackoffFactor = 8;
// Per round of all searches together. Each costs a handshake, so on an overloaded host, where every
// peer seems silent, more of them would sustain the overload.
constexpr size_t kMaxNewRelayCount = 3;
// A link that delays a steady stream of messages is never silent.
constexpr Intervals kLatencyCheckPeriod{30};
constexpr Intervals kDirectRetryPeriod{4};
constexpr Intervals kUnusedDirectRetryPeriod{60};

Duration get_probe_timeout(const Runtime& runtime) {
  return std::max(runtime.get_duration(kProbeTimeout), kMinProbeTimeout);
}

}  // namespace

std::string RelaySearch::pick_relay(Runtime& runtime, const Membership& membership,
                                    const std::string& peer_name,
                                    const std::string& preferred_name) {
  std::vector<std::string> names;
  for (const pb::Member* member : membership.get_roster()) {
    const std::string& name = member->name();
    if (name != runtime.get_name() && name != peer_name && membership.is_alive(name))
      names.push_back(name);
  }
  const auto is_tried = [&](const std::string& name) { return tried_names_.contains(name); };
  if (names.empty()) return {};
  if (std::ranges::all_of(names, is_tried)) tried_names_.clear();
  std::erase_if(names, is_tried);
  const bool has_preferred = std::ranges::count(names, preferred_name) > 0;
  return *tried_names_
              .insert(has_preferred ? preferred_name : names[runtime.pick_index(names.size())])
              .first;
}

const RouteTable::Route& RouteTable::use_route(const std::string& address) {
  Peer& peer = peers_[address];
  if (peer.used_at == kDistantPast) peer.latency_checked_at = runtime_.get_time();
  peer.used_at = runtime_.get_time();
  if (!peer.unanswered_since) peer.unanswered_since = peer.used_at;
  return peer.route;
}

std::string RouteTable::find_relay_name(const std::string& peer_name) const {
  const pb::Member* member = membership_.find(peer_name);
  const auto peer = member ? peers_.find(member->process().address()) : peers_.end();
  return peer == peers_.end() ? "" : peer->second.route.relay_name;
}

std::set<std::string> RouteTable::list_relayed_peers() const {
  std::set<std::string> names;
  for (const auto& [address, peer] : peers_) {
    if (!peer.route.relay_name.empty()) names.insert(peer.route.peer_name);
  }
  return names;
}

void RouteTable::record_receipt(const std::string& address) {
  if (const auto peer = peers_.find(address); peer != peers_.end()) {
    peer->second.unanswered_since.reset();
  }
}

void RouteTable::handle_probe(const pb::Envelope& message) {
  pb::RouteProbe probe = message.route_probe();
  const pb::Member* sender = membership_.find(message.sender().name());
  if (!sender || sender->process().address() != message.sender_address()) return;
  Peer& peer = peers_[message.sender_address()];
  peer.route.peer_name = sender->name();
  if (!probe.is_answer()) {
    probe.set_is_answer(true);
    send_probe_(sender->name(), probe);
    if (probe.relay_name().empty()) return;
    if (last_relay_name_.empty()) last_relay_name_ = probe.relay_name();
    // If only the direction towards the sender is broken, this node notices no silence.
    if (peer.search_round_count == 0 && runtime_.has_elapsed(peer.probed_at, kSilenceTimeout)) {
      search_route(message.sender_address(), peer);
    }
    return;
  }
  const bool is_timely = probe.sent_at_us() == peer.probed_at.count() &&
                         runtime_.get_time() - peer.probed_at <= get_probe_timeout(runtime_);
  // A relay's answer that follows the direct one changes nothing.
  if (is_timely && (std::exchange(peer.search_round_count, 0) > 0 || probe.relay_name().empty())) {
    set_relay(peer, probe.relay_name());
  }
}

void RouteTable::handle_tick() {
  search_count_ = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.search_round_count > 0; });
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    entry = maintain_peer(entry->first, entry->second) ? std::next(entry) : peers_.erase(entry);
  }
}

bool RouteTable::maintain_peer(const std::string& address, Peer& peer) {
  if (peer.search_round_count > 0) {
    const int factor = peer.search_round_count < kFastSearchRoundCount ? 1 : kSearchBackoffFactor;
    return runtime_.get_time() - peer.probed_at < factor * get_probe_timeout(runtime_) ||
           search_route(address, peer);
  }
  if (peer.unanswered_since && runtime_.has_elapsed(*peer.unanswered_since, kSilenceTimeout)) {
    return search_route(address, peer);
  }
  if (peer.route.relay_name.empty()) {
    if (runtime_.has_elapsed(peer.used_at, kRequestLifetime)) return false;
    return !runtime_.restart_if_elapsed(peer.latency_checked_at, kLatencyCheckPeriod) ||
           search_route(address, peer);
  }
  const bool is_used = peer.used_at > peer.probed_at;
  if (runtime_.has_elapsed(peer.probed_at,
                           is_used ? kDirectRetryPeriod : kUnusedDirectRetryPeriod)) {
    probe_route(peer, "");
  }
  return membership_.is_alive(peer.route.peer_name);
}

// The first round tests the present route, since many messages need no answer. Each later one tests
// the direct link and a random relay.
bool RouteTable::search_route(const std::string& address, Peer& peer) {
  const pb::Member* member = membership_.find_by_address(address);
  if (!member || !membership_.is_alive(member->name())) return false;
  peer.route.peer_name = member->name();
  if (peer.search_round_count++ > 0) {
    peer.route.relay_name.clear();
    const bool may_try_new_relay = search_count_ <= kMaxNewRelayCount ||
                                   runtime_.pick_index(search_count_) < kMaxNewRelayCount;
    const std::string relay_name =
        may_try_new_relay
            ? peer.relay_search.pick_relay(runtime_, membership_, member->name(), last_relay_name_)
            : last_relay_name_;
    if (!relay_name.empty() && relay_name != member->name()) probe_route(peer, relay_name);
  }
  probe_route(peer, peer.route.relay_name);
  return true;
}

void RouteTable::probe_route(Peer& peer, const std::string& relay_name) {
  peer.probed_at = runtime_.get_time();
  pb::RouteProbe probe;
  probe.set_sent_at_us(peer.probed_at.count());
  probe.set_relay_name(relay_name);
  send_probe_(peer.route.peer_name, probe);
}

void RouteTable::set_relay(Peer& peer, const std::string& relay_name) {
  peer.relay_search = {};
  if (!relay_name.empty()) last_relay_name_ = relay_name;
  if (std::exchange(peer.route.relay_name, relay_name).empty() == relay_name.empty()) return;
  if (relay_name.empty()) {
    runtime_.write_log(LogLevel::kInfo, "the link to node={} works again", peer.route.peer_name);
  } else {
    runtime_.write_log(LogLevel::kWarning, "the link to node={} is broken or slow; using relay={}",
                       peer.route.peer_name, relay_name);
  }
}

}  // namespace parareal
