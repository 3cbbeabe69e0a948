#include "protocol/membership/storage_view.h"

#include <algorithm>

#include "protocol/core/hashing.h"

namespace parareal {
namespace {

// These change often, and leave no stored data with fewer copies than it could have.
void clear_transient_fields(pb::Member::Process& process) {
  process.clear_incarnation();
  process.clear_is_suspected();
  process.clear_initial_free_disk_bytes();
  process.clear_models();
  process.clear_model_faults();
  process.clear_declined_slices();
}

}  // namespace

uint64_t hash_storage_view(const Membership& membership) {
  uint64_t hash = membership.get_roster_hash();
  for (const pb::Member* member : membership.get_roster()) {
    pb::Member entry = *member;
    clear_transient_fields(*entry.mutable_process());
    pb::NodeReference node;
    node.set_name(member->name());
    node.set_disk_id(member->process().disk_id());
    hash = compute_hash(
        fmt::format("{} {} {} {}", entry.SerializeAsString(), membership.is_alive(node),
                    membership.needs_replacement(node), membership.is_eligible(node.name())),
        hash);
  }
  return hash;
}

bool has_pending_suspicion(const Membership& membership) {
  return std::ranges::any_of(membership.get_roster(), [&](const pb::Member* member) {
    return member->process().is_suspected() && membership.is_alive(*member);
  });
}

}  // namespace parareal
