#include "protocol/gossip/neighbours.h"

#include <algorithm>
#include <set>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

// Each join shifts the ring, and new neighbours cost TLS handshakes. A large cluster therefore
// chooses again only when the view has settled, or at the latest after kMaxChoiceAge.
constexpr Intervals kSettlingTime{1};
constexpr Intervals kMaxChoiceAge{10};
constexpr size_t kSmallNeighbourCount = 8;
// A new neighbour needs a connection first. Each false death would bring further new neighbours.
constexpr Intervals kFirstHeartbeatTimeout{10};
// A broadcast follows every third offset of the ring, in one direction: 25 hops among 512 nodes.
constexpr size_t kBroadcastOffsetStride = 3;
// A neighbour is late once its heartbeat is overdue by all of the following. The delays of the
// operating system and of TCP do not scale with the heartbeat interval.
constexpr Intervals kMinLateIntervals{0.5};
constexpr Duration kMinLateDuration = std::chrono::milliseconds(500);
constexpr int kHeartbeatDelayFactor = 2;
// Each tick reduces heartbeat_delay_ by this fraction of it, which halves it in 9 intervals.
constexpr int kHeartbeatDelayDecayDivisor = 50;

}  // namespace

std::vector<std::string> Neighbours::get_live_names() const {
  std::vector<std::string> names;
  for (const Neighbour& entry : entries_) {
    if (context_.membership.is_alive(*entry.member)) names.push_back(entry.name);
  }
  return names;
}

bool Neighbours::contains(const std::string& name) const {
  return std::ranges::binary_search(entries_, name, {}, &Neighbour::name);
}

std::vector<std::string> Neighbours::get_broadcast_names() const {
  return broadcast_names_.empty() ? get_live_names() : broadcast_names_;
}

void Neighbours::record_contact(const std::string& name) {
  const auto entry = std::ranges::find(entries_, name, &Neighbour::name);
  if (entry == entries_.end()) return;
  entry->has_sent_heartbeat = true;
  const Runtime& runtime = context_.runtime;
  const Duration gap =
      runtime.get_time() - std::exchange(entry->last_contact_time, runtime.get_time());
  heartbeat_delay_ = std::max(heartbeat_delay_, gap - runtime.get_duration(kRetryPeriod));
  context_.late_nodes.remove(name);
}

void Neighbours::handle_tick(Duration pause) {
  const Runtime& runtime = context_.runtime;
  Membership& membership = context_.membership;
  if (std::exchange(observed_view_version_, membership.get_view_version()) !=
      membership.get_view_version()) {
    view_changed_at_ = runtime.get_time();
  }
  if (chosen_view_version_ != observed_view_version_ &&
      (entries_.size() < kSmallNeighbourCount ||
       runtime.has_elapsed(view_changed_at_, kSettlingTime) ||
       runtime.has_elapsed(chosen_at_, kMaxChoiceAge))) {
    choose_neighbours();
  }

  heartbeat_delay_ -= heartbeat_delay_ / kHeartbeatDelayDecayDivisor;
  const bool is_full_mesh = broadcast_names_.empty();
  for (auto& [name, member, last_contact_time, has_sent_heartbeat] : entries_) {
    const Intervals timeout =
        has_sent_heartbeat || is_full_mesh ? kSuspicionTimeout : kFirstHeartbeatTimeout;
    last_contact_time = std::min(last_contact_time + pause, runtime.get_time());
    if (runtime.get_time() - last_contact_time >= get_late_timeout()) context_.late_nodes.add(name);
    if (member->process().is_suspected()) {
      // A refutation gets a whole timeout before the next suspicion.
      last_contact_time = runtime.get_time();
    } else if (runtime.has_elapsed(last_contact_time, timeout)) {
      runtime.write_log(LogLevel::kWarning, "suspecting node={}: no heartbeat", name);
      membership.suspect(name);
      last_contact_time = runtime.get_time();  // The refutation may precede the next tick.
      pb::Envelope message;
      *message.mutable_rumors()->add_members() = *member;
      context_.messenger.send(name, std::move(message));
    }
  }
}

Duration Neighbours::get_late_timeout() const {
  const Runtime& runtime = context_.runtime;
  return runtime.get_duration(kRetryPeriod) +
         std::max({runtime.get_duration(kMinLateIntervals), kMinLateDuration,
                   kHeartbeatDelayFactor * heartbeat_delay_});
}

void Neighbours::choose_neighbours() {
  const Members ring = order_ring(context_.membership.get_nodes());
  const size_t own_index = std::ranges::find(ring, &context_.membership.get_self()) - ring.begin();
  std::set<std::string> chosen_names;
  broadcast_names_.clear();
  for (size_t offset_index = 0; const size_t offset : get_neighbour_offsets(ring.size())) {
    const bool is_broadcast_offset =
        offset_index++ % kBroadcastOffsetStride == 0 && ring.size() > kMaxFullMeshSize;
    for (const size_t direction : {size_t{1}, ring.size() - 1}) {
      // The neighbour itself, and behind a dead one the next live node.
      for (size_t distance = offset; distance < ring.size(); ++distance) {
        const std::string& name = ring[(own_index + distance * direction) % ring.size()]->name();
        const bool is_alive = context_.membership.is_alive(name);
        if (is_alive || distance == offset) chosen_names.insert(name);
        if (!is_alive) continue;
        if (is_broadcast_offset && direction == 1) broadcast_names_.push_back(name);
        break;
      }
    }
  }
  const std::vector<Neighbour> previous_entries = std::exchange(entries_, {});
  for (const std::string& name : chosen_names) {
    const auto previous = std::ranges::find(previous_entries, name, &Neighbour::name);
    entries_.push_back(
        previous != previous_entries.end()
            ? *previous
            : Neighbour{name, context_.membership.find(name), context_.runtime.get_time()});
  }
  chosen_view_version_ = observed_view_version_;
  chosen_at_ = context_.runtime.get_time();
}

}  // namespace parareal
