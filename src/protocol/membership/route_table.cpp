#include "protocol/membership/route_table.h"

#include <algorithm>
#include <tuple>

namespace parareal {
namespace {

// Longer than the gap between heartbeats. With the probes, a relay is found before a suspicion.
constexpr Intervals kSilenceTimeout{1.125};
constexpr Intervals kProbeTimeout{0.5};
// The delays of the operating system and of TCP do not scale with the heartbeat interval.
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(500);
constexpr int kBulkProbeTimeoutFactor = 4;
// After this many rounds, a search slows down by kSearchBackoffFactor.
constexpr int kFastSearchRoundCount = 12;
constexpr int kSearchBackoffFactor = 8;
// Per round of all searches together. Each costs a handshake, so on an overloaded host, where every
// peer seems silent, more of them would sustain the overload.
constexpr size_t kMaxNewRelayCount = 3;
// A link that delays a steady stream of messages is never silent.
constexpr Intervals kLatencyCheckPeriod{30};
// A peer that resumes or restarts may answer through a relay first. Its link is therefore reported
// only after this many immediate retries have failed.
constexpr int kConfirmationProbeCount = 2;
// An overlay network may hold the first packets of an idle link for seconds in each direction.
// Retries within this time confirm nothing.
constexpr Duration kMaxLinkSetupTime = std::chrono::seconds(10);
constexpr Intervals kDirectRetryPeriod{4};
constexpr Intervals kUnusedDirectRetryPeriod{20};

}  // namespace

Duration get_probe_timeout(const Runtime& runtime, Traffic traffic) {
  return std::max(runtime.get_duration(kProbeTimeout), kMinProbeTimeout) *
         (traffic == Traffic::kBlobs ? kBulkProbeTimeoutFactor : 1);
}

const Route& RouteTable::use_route(const std::string& address, bool expects_receipt) {
  Peer& peer = peers_[address];
  if (peer.used_at == kDistantPast)
    peer.first_used_at = peer.latency_checked_at = runtime_.get_time();
  peer.used_at = runtime_.get_time();
  if (expects_receipt && !peer.unanswered_since) peer.unanswered_since = peer.used_at;
  return peer.route;
}

void RouteTable::record_receipt(const std::string& address) {
  if (const auto peer = peers_.find(address); peer != peers_.end()) {
    peer->second.received_at = runtime_.get_time();
    peer->second.unanswered_since.reset();
  }
}

void RouteTable::check_route(const std::string& address, Intervals min_period) {
  Peer& peer = peers_[address];
  if (peer.first_used_at == kDistantPast) peer.first_used_at = runtime_.get_time();
  if (peer.search_round_count == 0 && runtime_.has_elapsed(peer.searched_at, min_period)) {
    search_route(address, peer);
  }
}

void RouteTable::suggest_relay(const std::string& relay_name) {
  if (last_relay_name_.empty()) last_relay_name_ = relay_name;
}

void RouteTable::handle_tick() {
  search_count_ = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.search_round_count > 0; });
  if (traffic_ == Traffic::kMessages && membership_.count_members() > kMaxFullMeshSize)
    send_control_probe();
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    entry = maintain_peer(entry->first, entry->second) ? std::next(entry) : peers_.erase(entry);
  }
}

Duration RouteTable::get_timeout() const {
  return std::chrono::duration_cast<Duration>(round_trips_.get_timeout_factor() *
                                              get_probe_timeout(runtime_, traffic_));
}

// While any probe has been unanswered for a tick, the other direct links are probed in turn.
void RouteTable::send_control_probe() {
  const Instant now = runtime_.get_time();
  const auto is_searching = [](const auto& entry) { return entry.second.search_round_count > 0; };
  const Duration timeout = get_probe_timeout(runtime_, traffic_);
  if (now - control_probed_at_ < timeout || std::ranges::none_of(peers_, is_searching)) return;
  const auto entry = std::ranges::min_element(peers_, {}, [&](const auto& candidate) {
    const auto& [address, peer] = candidate;
    return std::tuple(runtime_.has_elapsed(peer.received_at, kFailureTimeout),
                      !peer.route.relay_name.empty(), is_searching(candidate),
                      peer.control_probed_at, std::string_view(address));
  });
  control_probed_at_ = entry->second.control_probed_at = now;
  const pb::Member* member = membership_.find_by_address(entry->first);
  if (!member) return;
  send_probe_(traffic_, {member->name()}, [this, now, timeout](bool is_answered) {
    if (is_answered) round_trips_.record_answer(1.0 * (runtime_.get_time() - now) / timeout, now);
  });
}

std::string RouteTable::find_relay_name(const std::string& address) const {
  const auto peer = peers_.find(address);
  return peer == peers_.end() ? "" : peer->second.route.relay_name;
}

bool RouteTable::has_receipt_since(const std::string& address, Instant time) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && peer->second.received_at > time;
}

std::set<std::string> RouteTable::list_relayed_peers() const {
  std::set<std::string> names;
  for (const auto& [address, peer] : peers_) {
    if (peer.direct_retry_count > kConfirmationProbeCount) names.insert(peer.route.peer_name);
  }
  return names;
}

bool RouteTable::maintain_peer(const std::string& address, Peer& peer) {
  const bool is_used = !runtime_.has_elapsed(peer.used_at, kRequestLifetime);
  if (peer.search_round_count > 0) {
    const bool is_fast = peer.search_round_count < kFastSearchRoundCount;
    if (!is_fast && !is_used) return false;
    const Duration period = (is_fast ? 1 : kSearchBackoffFactor) * get_timeout();
    return runtime_.get_time() - peer.searched_at < period || search_route(address, peer);
  }
  if (peer.unanswered_since &&
      runtime_.has_elapsed(*peer.unanswered_since,
                           {round_trips_.get_timeout_factor() * kSilenceTimeout.count})) {
    return search_route(address, peer);
  }
  if (!peer.route.relay_name.empty()) {
    retry_direct_link(address, peer);
    return membership_.is_alive(peer.route.peer_name);
  }
  if (is_used && traffic_ == Traffic::kMessages &&
      runtime_.restart_if_elapsed(peer.latency_checked_at, kLatencyCheckPeriod)) {
    return search_route(address, peer);
  }
  return is_used;
}

// The first round tests the present route, since many messages need no answer, and a blob may await
// its regeneration. Each later one tests the direct link and a random relay.
bool RouteTable::search_route(const std::string& address, Peer& peer) {
  const pb::Member* member = membership_.find_by_address(address);
  if (!member || !membership_.is_alive(member->name())) return false;
  peer.route.peer_name = member->name();
  const Instant previous_round_time = std::exchange(peer.searched_at, runtime_.get_time());
  if (peer.search_round_count++ > 0) {
    peer.route.relay_name.clear();
    // A relay cannot help while the other links are slow too. In a full mesh it costs no handshake.
    const bool may_relay_help =
        traffic_ == Traffic::kBlobs || membership_.count_members() <= kMaxFullMeshSize ||
        peer.search_round_count > kFastSearchRoundCount ||
        round_trips_.has_prompt_answer_since(previous_round_time - get_timeout());
    const bool may_try_new_relay =
        may_relay_help && (search_count_ <= kMaxNewRelayCount ||
                           runtime_.pick_index(search_count_) < kMaxNewRelayCount);
    const std::string relay_name = may_try_new_relay ? pick_relay(peer) : last_relay_name_;
    if (!relay_name.empty() && relay_name != member->name()) probe_route(address, peer, relay_name);
  }
  probe_route(address, peer, peer.route.relay_name);
  return true;
}

void RouteTable::retry_direct_link(const std::string& address, Peer& peer) {
  Duration period = get_timeout();
  if (peer.direct_retry_count > kConfirmationProbeCount) {
    const bool is_used = peer.used_at > peer.direct_probed_at;
    period = std::max(
        period, runtime_.get_duration(is_used ? kDirectRetryPeriod : kUnusedDirectRetryPeriod));
  }
  if (runtime_.get_time() - peer.direct_probed_at < period) return;
  const bool may_be_in_setup = membership_.count_members() > kMaxFullMeshSize &&
                               runtime_.get_time() - peer.first_used_at < kMaxLinkSetupTime;
  if (!may_be_in_setup && peer.direct_retry_count++ == kConfirmationProbeCount) {
    runtime_.write_log(LogLevel::kWarning,
                       "the link to node={} is broken or slow; using relay={} for {}",
                       peer.route.peer_name, peer.route.relay_name,
                       traffic_ == Traffic::kBlobs ? "blobs" : "messages");
  }
  probe_route(address, peer, "");
}

std::string RouteTable::pick_relay(Peer& peer) {
  std::vector<std::string> names;
  for (const pb::Member* member : membership_.get_nodes()) {
    const std::string& name = member->name();
    if (name != runtime_.get_name() && name != peer.route.peer_name && membership_.is_alive(name))
      names.push_back(name);
  }
  if (names.empty()) return {};
  const auto is_tried = [&](const auto& name) { return peer.tried_relay_names.contains(name); };
  if (std::ranges::all_of(names, is_tried)) peer.tried_relay_names.clear();
  std::erase_if(names, is_tried);
  const std::string& name = std::ranges::count(names, last_relay_name_) > 0
                                ? last_relay_name_
                                : names[runtime_.pick_index(names.size())];
  peer.tried_relay_names.insert(name);
  return name;
}

void RouteTable::probe_route(const std::string& address, Peer& peer,
                             const std::string& relay_name) {
  if (relay_name.empty()) peer.direct_probed_at = runtime_.get_time();
  send_probe_(traffic_, {peer.route.peer_name, relay_name},
              [this, address, relay_name, sent_at = runtime_.get_time()](bool has_succeeded) {
                const auto entry = peers_.find(address);
                if (has_succeeded && runtime_.get_time() - sent_at <= get_timeout() &&
                    entry != peers_.end())
                  handle_probe_success(entry->second, relay_name);
              });
}

void RouteTable::handle_probe_success(Peer& peer, const std::string& relay_name) {
  // A relay's answer that follows the direct one changes nothing.
  if (std::exchange(peer.search_round_count, 0) == 0 && !relay_name.empty()) return;
  peer.route.relay_name = relay_name;
  peer.tried_relay_names.clear();
  if (!relay_name.empty()) {
    last_relay_name_ = relay_name;
  } else if (std::exchange(peer.direct_retry_count, 0) > kConfirmationProbeCount) {
    runtime_.write_log(LogLevel::kInfo, "the link to node={} works again", peer.route.peer_name);
  }
}

}  // namespace parareal
