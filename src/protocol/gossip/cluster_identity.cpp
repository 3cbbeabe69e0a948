#include "protocol/gossip/cluster_identity.h"

#include <algorithm>
#include <set>
#include <vector>

namespace parareal {
namespace {

constexpr const char* kClusterKey = "cluster";
// Three times the period with which a node contacts the seeds that are not in its roster.
constexpr Intervals kConflictLifetime{30};

std::string describe_conflict(const std::string& name, const std::string& address) {
  return fmt::format(
      "node {} and the node at address={} have data directories of different clusters; check "
      "data_directory and seed_addresses on both, and keep both directories",
      name, address);
}

using DiskIds = google::protobuf::RepeatedField<uint64_t>;

bool has_any_id(const pb::ClusterIdentity& identity) {
  return !identity.disk_ids().empty() || !identity.former_disk_ids().empty();
}

const DiskIds& get_present_or_former_ids(const pb::ClusterIdentity& identity) {
  return identity.disk_ids().empty() ? identity.former_disk_ids() : identity.disk_ids();
}

bool has_common_id(const DiskIds& sorted_ids, const DiskIds& other_ids) {
  return std::ranges::any_of(other_ids, [&](uint64_t id) {
    return std::binary_search(sorted_ids.begin(), sorted_ids.end(), id);
  });
}

// Nodes that are waiting to join store only their disk IDs and each other's entries.
bool has_cluster_rows(const StoredState& stored_state, const Membership& membership) {
  return std::ranges::any_of(stored_state.metadata,
                             [&](const auto& row) {
                               return row.first != kIdentityKey &&
                                      !row.first.starts_with(kMemberKeyPrefix);
                             }) ||
         membership.get_roster().size() < membership.count_members();
}

std::set<uint64_t> collect_roster_disk_ids(NodeContext& context) {
  std::set<uint64_t> ids;
  for (const auto& [name, member] : context.membership.get_table().get_entries()) {
    ids.insert(member.known_disk_ids().begin(), member.known_disk_ids().end());
  }
  return ids;
}

std::set<uint64_t> collect_voter_disk_ids(NodeContext& context, const StoredState& stored_state) {
  std::set<uint64_t> ids;
  const auto add_holders = [&](const pb::RunSummary& summary) {
    for (const pb::NodeReference& holder : summary.holders()) ids.insert(holder.disk_id());
  };
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    add_holders(summary);
  }
  for (const auto& record : load_messages<pb::StoredRecord>(stored_state, "record/")) {
    add_holders(record.decided().summary());
  }
  for (const auto& roster : load_messages<pb::SettledRoster>(stored_state, kSettledRosterKey)) {
    for (const auto& entry : roster.entries()) ids.insert(entry.node().disk_id());
  }
  return ids;
}

}  // namespace

ClusterIdentity::ClusterIdentity(NodeContext& context, const StoredState& stored_state)
    : context_(context) {
  for (auto& value : load_messages<pb::ClusterIdentity>(stored_state, kClusterKey)) {
    value_ = std::move(value);
    publish_hash();
  }
  if (!is_empty()) return;
  std::set<uint64_t> ids = collect_roster_disk_ids(context);
  if (stored_state.metadata.contains(kJoinKey)) {
    add_ids({ids.begin(), ids.end()});
    return;
  }
  ids.merge(collect_voter_disk_ids(context, stored_state));
  // Rows that name no other disk have nothing to spread, and this disk's ID may be new.
  has_former_rows_ = has_cluster_rows(stored_state, context.membership) && ids.size() > 1;
  if (!has_former_rows_) {
    ids = {stored_state.member_list.cluster_disk_ids.begin(),
           stored_state.member_list.cluster_disk_ids.end()};
  }
  value_.mutable_former_disk_ids()->Assign(ids.begin(), ids.end());
}

void ClusterIdentity::found_cluster() {
  if (!is_empty()) return;
  DiskIds disk_ids;
  disk_ids.Add(context_.membership.get_self_reference().disk_id());
  add_ids(disk_ids);
}

void ClusterIdentity::forget_former_cluster() {
  if (!has_former_rows_) value_.clear_former_disk_ids();
}

bool ClusterIdentity::is_same_cluster(const pb::ClusterIdentity& other) const {
  if (has_common_id(get_present_or_former_ids(value_), get_present_or_former_ids(other))) {
    return true;
  }
  // Damage may have destroyed every row that has the founder's disk ID.
  return !other.former_disk_ids().empty() &&
         std::ranges::any_of(context_.membership.get_table().get_entries(), [&](const auto& entry) {
           return has_common_id(other.former_disk_ids(), entry.second.known_disk_ids());
         });
}

bool ClusterIdentity::accept_request(const pb::Envelope& request) {
  const pb::ClusterIdentity& other = request.cluster_identity();
  // A node takes an identity only from a reply.
  if (is_empty() && !other.disk_ids().empty()) return false;
  if (has_any_id(other) && !(has_any_id(value_) && is_same_cluster(other))) return false;
  foreign_reply_times_by_address_.erase(request.sender_address());
  add_ids(other.disk_ids());
  return true;
}

bool ClusterIdentity::accept_reply(const std::string& address, const pb::Envelope& reply) {
  if (!accept_request(reply)) {
    const pb::ClusterIdentity& other = reply.cluster_identity();
    if (other.disk_ids().empty()) {
      // A founder needs the runs of damaged nodes, and is then bound to their cluster.
      if (has_any_id(value_) || reply.rumors().runs().empty()) return false;
      value_ = other;
    } else if (may_take_identity(reply)) {
      value_.Clear();
      add_ids(other.disk_ids());
    } else {
      if (!is_empty() || has_former_rows_) record_conflict(address);
      return false;
    }
  }
  has_former_rows_ |= is_empty() && !reply.rumors().runs().empty();
  foreign_reply_times_by_address_.erase(address);
  return true;
}

bool ClusterIdentity::may_take_identity(const pb::Envelope& reply) const {
  if (is_empty()) return !has_any_id(value_) || reply.rumors().is_callers_former_cluster();
  // Two nodes that are both alone must not swap their identities.
  return context_.membership.count_members() == 1 &&
         context_.catalog.get_table().get_entries().empty() && reply.rumors().members_size() > 1;
}

void ClusterIdentity::record_conflict(const std::string& address) {
  Instant& time = foreign_reply_times_by_address_.try_emplace(address, kDistantPast).first->second;
  if (context_.runtime.has_elapsed(time, kConflictLifetime)) {
    context_.runtime.write_log(LogLevel::kError, "{}",
                               describe_conflict(context_.runtime.get_name(), address));
  }
  time = context_.runtime.get_time();
}

// One foreign node must not stop a cluster that has runs.
Result<void> ClusterIdentity::check_conflict() const {
  const NodeConfig& config = context_.runtime.get_config();
  const std::string* foreign_address = nullptr;
  int64_t foreign_seed_count = 0;
  for (const auto& [address, time] : foreign_reply_times_by_address_) {
    if (context_.runtime.has_elapsed(time, kConflictLifetime)) continue;
    foreign_address = &address;
    if (!context_.membership.find_by_address(address)) {
      foreign_seed_count += std::ranges::count(config.seed_addresses, address);
    }
  }
  if (!foreign_address) return {};
  const int64_t member_seed_count =
      std::ranges::count_if(config.seed_addresses, [&](const std::string& address) {
        return address != config.address && context_.membership.find_by_address(address);
      });
  const bool has_runs = !context_.catalog.get_table().get_entries().empty();
  if (context_.is_ready && has_runs && foreign_seed_count <= member_seed_count) return {};
  return Error{ErrorCode::kUnavailable, describe_conflict(config.name, *foreign_address)};
}

void ClusterIdentity::add_ids(const google::protobuf::RepeatedField<uint64_t>& disk_ids) {
  if (std::ranges::includes(value_.disk_ids(), disk_ids)) return;
  std::set<uint64_t> ids(disk_ids.begin(), disk_ids.end());
  ids.insert(value_.disk_ids().begin(), value_.disk_ids().end());
  value_.mutable_disk_ids()->Assign(ids.begin(), ids.end());
  value_.clear_former_disk_ids();
  context_.metadata.put(kClusterKey, value_);
  publish_hash();
}

void ClusterIdentity::publish_hash() {
  context_.messenger.set_cluster_hash(compute_hash(value_.SerializeAsString()));
}

}  // namespace parareal
