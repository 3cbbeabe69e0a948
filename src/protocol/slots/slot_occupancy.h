// Counts the slots that gangs hold on each node.
#pragma once

#include <string_view>
#include <unordered_map>
#include <vector>

#include "protocol/gang.pb.h"
#include "protocol/membership/membership.h"
#include "protocol/slots/slot_request.h"

namespace parareal {

uint32_t compute_short_hash(std::string_view text);

class SlotOccupancy {
 public:
  explicit SlotOccupancy(const Membership& membership) : membership_(membership) {}

  void replace_members(const pb::SlotDemand& previous, const pb::SlotDemand& current);

  int count_free_slots(const pb::Member& member, const pb::SlotDemand* ignored) const;
  // The members of the roster for which count_free_slots is positive, in order of name.
  std::vector<const pb::Member*> list_free_nodes(const pb::SlotDemand* ignored) const;
  // The slots that can be recruited, whether they are held or not.
  int count_usable_slots() const { return get_roster_cache().usable_slot_count; }
  const NodeSlotCounts& get_usable_nodes() const;

 private:
  struct NodeSlots {
    const pb::Member* member;
    const int* held_count;
    uint32_t hash;
    int slot_count;
  };
  struct RosterCache {
    uint64_t view_version = 0;
    std::vector<NodeSlots> nodes;
    int usable_slot_count = 0;
    NodeSlotCounts usable_nodes{};  // Empty until it is needed.
  };

  const RosterCache& get_roster_cache() const;

  const Membership& membership_;
  // By node hash. roster_cache_ points to the values, so none is erased.
  mutable std::unordered_map<uint32_t, int> held_counts_;
  mutable RosterCache roster_cache_;
};

}  // namespace parareal
