#include "protocol/slots/slot_occupancy.h"

#include <algorithm>

namespace parareal {
namespace {

int count_held_slots(const pb::SlotDemand* demand, uint32_t node_hash) {
  return demand ? std::ranges::count(demand->member_node_hashes(), node_hash) : 0;
}

}  // namespace

uint32_t compute_short_hash(std::string_view text) {
  return static_cast<uint32_t>(compute_hash(text));
}

void SlotOccupancy::replace_members(const pb::SlotDemand& previous, const pb::SlotDemand& current) {
  if (std::ranges::equal(previous.member_node_hashes(), current.member_node_hashes())) return;
  for (const uint32_t hash : previous.member_node_hashes()) --held_counts_[hash];
  for (const uint32_t hash : current.member_node_hashes()) ++held_counts_[hash];
}

int SlotOccupancy::count_free_slots(const pb::Member& member, const pb::SlotDemand* ignored) const {
  const uint32_t hash = compute_short_hash(member.name());
  return member.process().solve_slot_count() - held_counts_[hash] + count_held_slots(ignored, hash);
}

std::vector<const pb::Member*> SlotOccupancy::list_free_nodes(const pb::SlotDemand* ignored) const {
  std::vector<const pb::Member*> members;
  for (const NodeSlots& node : get_roster_cache().nodes) {
    if (node.slot_count + count_held_slots(ignored, node.hash) > *node.held_count)
      members.push_back(node.member);
  }
  return members;
}

const NodeSlotCounts& SlotOccupancy::get_usable_nodes() const {
  if (get_roster_cache().usable_nodes.empty()) {
    for (const NodeSlots& node : roster_cache_.nodes) {
      if (membership_.is_eligible(node.member->name()))
        roster_cache_.usable_nodes[node.hash] += node.slot_count;
    }
  }
  return roster_cache_.usable_nodes;
}

const SlotOccupancy::RosterCache& SlotOccupancy::get_roster_cache() const {
  RosterCache& cache = roster_cache_;
  if (cache.view_version == membership_.get_view_version()) return cache;
  cache = {membership_.get_view_version(), {}};
  std::erase_if(held_counts_, [](const auto& entry) { return entry.second == 0; });
  for (const pb::Member* member : membership_.get_nodes()) {
    const uint32_t hash = compute_short_hash(member->name());
    const int slot_count = member->process().solve_slot_count();
    cache.nodes.push_back({member, &held_counts_[hash], hash, slot_count});
    if (membership_.is_eligible(member->name())) cache.usable_slot_count += slot_count;
  }
  return cache;
}

}  // namespace parareal
