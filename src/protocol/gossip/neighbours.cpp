#include "protocol/gossip/neighbours.h"

#include <algorithm>
#include <bit>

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

Members order_ring_from(Members members, const pb::Member& first_member) {
  Members ring = order_ring(std::move(members));
  std::ranges::rotate(ring, std::ranges::find(ring, &first_member));
  return ring;
}

}  // namespace

std::vector<std::string> Neighbours::get_live_names() const {
  std::vector<std::string> names;
  for (const Neighbour& entry : entries_) {
    if (context_.membership.is_alive(entry.name)) names.push_back(entry.name);
  }
  return names;
}

std::vector<std::string> Neighbours::get_live_storage_names() const {
  std::vector<std::string> names = get_live_names();
  std::erase_if(names,
                [&](const auto& name) { return !context_.membership.is_storage_node(name); });
  return names;
}

const Neighbour* Neighbours::find(const std::string& name) const {
  const auto entry = std::ranges::lower_bound(entries_, name, {}, &Neighbour::name);
  return entry != entries_.end() && entry->name == name ? &*entry : nullptr;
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
  std::erase_if(entries_, [&](const Neighbour& entry) {
    const pb::Member* member = membership.find(entry.name);
    return !member || (is_compute_node(*member) && member->mode() == pb::NODE_MODE_REMOVED);
  });
  for (auto& [name, last_contact_time, has_sent_heartbeat, is_in_full_mesh] : entries_) {
    const pb::Member& member = *membership.find(name);
    const Intervals timeout =
        has_sent_heartbeat || is_in_full_mesh ? kSuspicionTimeout : kFirstHeartbeatTimeout;
    last_contact_time = std::min(last_contact_time + pause, runtime.get_time());
    if (runtime.get_time() - last_contact_time >= get_late_timeout()) context_.late_nodes.add(name);
    if (member.process().is_suspected()) {
      // A refutation gets a whole timeout before the next suspicion.
      last_contact_time = runtime.get_time();
    } else if (runtime.has_elapsed(last_contact_time, timeout)) {
      suspect(member);
      last_contact_time = runtime.get_time();  // The refutation may precede the next tick.
    }
  }
}

void Neighbours::suspect(const pb::Member& member) {
  context_.runtime.write_log(is_compute_node(member) ? LogLevel::kInfo : LogLevel::kWarning,
                             "suspecting node={}: no heartbeat", member.name());
  context_.membership.suspect(member.name());
  pb::Envelope message;
  *message.mutable_rumors()->add_members() = member;
  context_.messenger.send(member.name(), std::move(message));
}

Duration Neighbours::get_late_timeout() const {
  const Runtime& runtime = context_.runtime;
  return runtime.get_duration(kRetryPeriod) +
         std::max({runtime.get_duration(kMinLateIntervals), kMinLateDuration,
                   kHeartbeatDelayFactor * heartbeat_delay_});
}

void Neighbours::choose_neighbours() {
  const Membership& membership = context_.membership;
  const Members ring = order_ring_from(membership.get_nodes(), membership.get_self());
  const bool has_compute_nodes =
      std::ranges::any_of(ring, [](const pb::Member* member) { return is_compute_node(*member); });
  // The offsets depend on the size, so each join would otherwise replace most links of all nodes.
  const size_t nominal_size = has_compute_nodes && ring.size() > kMaxFullMeshSize
                                  ? std::max(std::bit_floor(ring.size()), kMaxFullMeshSize + 1) + 1
                                  : ring.size();
  std::map<std::string, bool> is_in_full_mesh_by_name;
  broadcast_names_ =
      choose_on_ring(ring, get_neighbour_offsets(nominal_size), is_in_full_mesh_by_name);
  if (has_compute_nodes && !context_.runtime.is_compute_node()) {
    const Members storage_ring = order_ring_from(membership.get_roster(), membership.get_self());
    choose_on_ring(storage_ring, get_neighbour_offsets(storage_ring.size()),
                   is_in_full_mesh_by_name);
  }
  successor_names_.clear();
  for (size_t index = 1; ring.size() > kMaxFullMeshSize && index < ring.size(); ++index) {
    successor_names_.push_back(ring[index]->name());
  }

  const std::vector<Neighbour> previous_entries = std::exchange(entries_, {});
  for (const auto& [name, is_in_full_mesh] : is_in_full_mesh_by_name) {
    const auto previous = std::ranges::find(previous_entries, name, &Neighbour::name);
    entries_.push_back(previous != previous_entries.end()
                           ? *previous
                           : Neighbour{name, context_.runtime.get_time()});
    entries_.back().is_in_full_mesh = is_in_full_mesh;
  }
  chosen_view_version_ = observed_view_version_;
  chosen_roster_view_version_ = membership.get_roster_view_version();
  chosen_at_ = context_.runtime.get_time();
}

std::vector<std::string> Neighbours::choose_on_ring(
    const Members& ring, const std::vector<size_t>& offsets,
    std::map<std::string, bool>& is_in_full_mesh_by_name) const {
  const bool is_full_mesh = ring.size() <= kMaxFullMeshSize;
  std::vector<std::string> broadcast_names;
  for (size_t offset_index = 0; const size_t offset : offsets) {
    const bool is_broadcast_offset = offset_index++ % kBroadcastOffsetStride == 0 && !is_full_mesh;
    for (const size_t direction : {size_t{1}, ring.size() - 1}) {
      // The neighbour itself, and behind a dead one the next live node.
      for (size_t distance = offset; distance < ring.size(); ++distance) {
        const pb::Member& member = *ring[distance * direction % ring.size()];
        const bool is_alive = context_.membership.is_alive(member);
        if (is_alive || distance == offset) is_in_full_mesh_by_name[member.name()] |= is_full_mesh;
        if (!is_alive) continue;
        if (is_broadcast_offset && direction == 1) broadcast_names.push_back(member.name());
        break;
      }
    }
  }
  return broadcast_names;
}

}  // namespace parareal
