#include "protocol/placement/delivering_node.h"

#include <fmt/ranges.h>

#include "protocol/core/hashing.h"
#include "protocol/placement/placement.h"

namespace parareal {

std::string get_store_name(const pb::Job& job) {
  return job.deliver_to().substr(0, job.deliver_to().find('/'));
}

Result<void> check_store(const Membership& membership, const pb::Job& job) {
  std::set<std::string> names;
  for (const pb::Member* member : membership.get_roster())
    names.insert(member->process().store_names().begin(), member->process().store_names().end());
  return check_store(names, job);
}

Result<void> check_store(const std::set<std::string>& store_names, const pb::Job& job) {
  if (job.deliver_to().empty() || store_names.contains(get_store_name(job))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "deliver_to={:?} names an unknown store; expected one of [{}], the tables "
                    "[stores.NAME] in the storage nodes' configuration",
                    job.deliver_to(), fmt::join(store_names, ", "));
}

std::string find_delivering_node(const Membership& membership, const pb::RunSummary& run) {
  Members members = membership.get_roster();
  std::erase_if(members, [&](const pb::Member* member) {
    return !membership.is_alive(*member) || member->is_fenced() ||
           std::ranges::count(member->process().store_names(), run.store_name()) == 0;
  });
  sort_by_rendezvous_hash(members, run.run_id(),
                          [](const pb::Member* member) { return member->name(); });
  std::ranges::stable_partition(members, [&](const pb::Member* member) {
    return member->mode() == pb::NODE_MODE_ACTIVE && !member->process().is_disk_full() &&
           !membership.has_bad_links(member->name());
  });
  // A node copies each blob to its own disk first.
  std::ranges::stable_partition(members, [&](const pb::Member* member) {
    return member->process().initial_free_disk_bytes() >= run.delivery_blob_size_bytes();
  });
  return members.empty() ? "" : members.front()->name();
}

}  // namespace parareal
