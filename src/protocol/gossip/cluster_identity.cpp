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

}  // namespace

ClusterIdentity::ClusterIdentity(NodeContext& context, const StoredState& stored_state)
    : context_(context) {
  for (auto& value : load_messages<pb::ClusterIdentity>(stored_state, kClusterKey)) {
    value_ = std::move(value);
    publish_hash();
  }
  if (!is_empty() || !stored_state.metadata.contains(kJoinKey)) return;
  google::protobuf::RepeatedField<uint64_t> disk_ids;
  for (const auto& [name, member] : context.membership.get_table().get_entries()) {
    disk_ids.MergeFrom(member.known_disk_ids());
  }
  add_ids(disk_ids);
}

void ClusterIdentity::found_cluster() {
  if (!is_empty()) return;
  google::protobuf::RepeatedField<uint64_t> disk_ids;
  disk_ids.Add(context_.membership.get_self_reference().disk_id());
  add_ids(disk_ids);
}

bool ClusterIdentity::accept_request(const pb::Envelope& request) {
  const pb::ClusterIdentity& other = request.cluster_identity();
  if (!other.disk_ids().empty() && !has_common_id(other)) return false;
  foreign_reply_times_by_address_.erase(request.sender_address());
  add_ids(other.disk_ids());
  return true;
}

bool ClusterIdentity::accept_reply(const std::string& address, const pb::Envelope& reply) {
  if (!accept_request(reply)) {
    const bool is_unused = context_.membership.count_members() == 1 &&
                           context_.catalog.get_table().get_entries().empty();
    // Two nodes that are both alone must not swap their identities.
    if (!is_empty() && !(is_unused && reply.rumors().members_size() > 1)) {
      Instant& time =
          foreign_reply_times_by_address_.try_emplace(address, kDistantPast).first->second;
      if (context_.runtime.has_elapsed(time, kConflictLifetime)) {
        context_.runtime.write_log(LogLevel::kError, "{}",
                                   describe_conflict(context_.runtime.get_name(), address));
      }
      time = context_.runtime.get_time();
      return false;
    }
    value_.Clear();
    add_ids(reply.cluster_identity().disk_ids());
  }
  foreign_reply_times_by_address_.erase(address);
  return true;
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

bool ClusterIdentity::has_common_id(const pb::ClusterIdentity& other) const {
  return std::ranges::any_of(other.disk_ids(), [&](uint64_t id) {
    return std::binary_search(value_.disk_ids().begin(), value_.disk_ids().end(), id);
  });
}

void ClusterIdentity::add_ids(const google::protobuf::RepeatedField<uint64_t>& disk_ids) {
  if (std::ranges::includes(value_.disk_ids(), disk_ids)) return;
  std::set<uint64_t> ids(disk_ids.begin(), disk_ids.end());
  ids.insert(value_.disk_ids().begin(), value_.disk_ids().end());
  value_.mutable_disk_ids()->Assign(ids.begin(), ids.end());
  context_.metadata.put(kClusterKey, value_);
  publish_hash();
}

void ClusterIdentity::publish_hash() {
  context_.messenger.set_cluster_hash(compute_hash(value_.SerializeAsString()));
}

}  // namespace parareal
