#include "protocol/gossip/cluster_identity.h"

#include <algorithm>
#include <set>

namespace parareal {
namespace {

// Three times the period with which a node contacts the seeds that are not in its roster.
constexpr Intervals kConflictLogPeriod{30};

}  // namespace

std::vector<ClusterId> list_cluster_ids(const pb::ClusterIdentity& identity) {
  if (identity.id() == 0) return {};
  std::vector<ClusterId> ids{identity.id()};
  std::ranges::copy(identity.alias_ids(), std::back_inserter(ids));
  return ids;
}

bool has_common_id(const std::vector<ClusterId>& first, const std::vector<ClusterId>& second) {
  return std::ranges::find_first_of(first, second) != first.end();
}

void add_cluster_ids(pb::ClusterIdentity& identity, const std::vector<ClusterId>& ids) {
  std::set<ClusterId> sorted_ids(ids.begin(), ids.end());
  sorted_ids.insert(identity.alias_ids().begin(), identity.alias_ids().end());
  sorted_ids.insert(identity.id());
  sorted_ids.erase(0);
  if (sorted_ids.empty()) return;
  identity.set_id(*sorted_ids.begin());
  identity.mutable_alias_ids()->Assign(std::next(sorted_ids.begin()), sorted_ids.end());
}

pb::ClusterIdentity load_cluster_identity(const StoredState& stored_state) {
  const auto identities = load_messages<pb::ClusterIdentity>(stored_state, kClusterKey);
  return identities.empty() ? pb::ClusterIdentity() : identities.front();
}

bool has_cluster_rows(const std::map<std::string, std::string>& metadata) {
  const auto first_run = metadata.lower_bound(kRunKeyPrefix);
  return metadata.contains(kJoinKey) || metadata.contains(kSettledRosterKey) ||
         (first_run != metadata.end() && first_run->first.starts_with(kRunKeyPrefix));
}

std::map<std::string, std::string> make_founding_rows(const pb::ClusterIdentity& identity) {
  return {{kClusterKey, identity.SerializeAsString()},
          {kJoinKey, pb::StoredJoin().SerializeAsString()}};
}

ClusterIdentity::ClusterIdentity(NodeContext& context, const StoredState& stored_state)
    : context_(context), value_(load_cluster_identity(stored_state)), is_stored_(value_.id() != 0) {
  const ClusterId configured_id = context.runtime.get_config().cluster_id;
  context.messenger.set_cluster_id(value_.id());
  if (!is_stored_) value_.set_id(configured_id);
  CHECK(
      context.runtime.is_compute_node() || has_common_id(list_cluster_ids(value_), {configured_id}),
      "a node with cluster_id={:016x} starts on a disk with cluster_id={:016x}", configured_id,
      value_.id());
}

bool ClusterIdentity::check_sender(const pb::Envelope& message) {
  const pb::ClusterIdentity& other = message.cluster_identity();
  if (has_common_id(list_cluster_ids(value_), list_cluster_ids(other))) return true;
  Runtime& runtime = context_.runtime;
  // A compute node without an ID stores nothing, so it may join any cluster.
  if ((runtime.is_compute_node() && value_.id() == 0) ||
      (message.sender_role() == pb::NODE_ROLE_COMPUTE && other.id() == 0))
    return true;
  if (runtime.restart_if_elapsed(conflict_time_, kConflictLogPeriod)) {
    conflict_description_ = fmt::format(
        "node {} has cluster_id={}, but the node at address={} has cluster_id={}; nodes of "
        "different clusters exchange nothing",
        runtime.get_name(), format_cluster_id(value_.id()), message.sender_address(),
        format_cluster_id(other.id()));
    runtime.write_log(LogLevel::kWarning, "{}", conflict_description_);
  }
  return false;
}

void ClusterIdentity::merge_identity(const pb::Envelope& message) {
  const pb::ClusterIdentity& other = message.cluster_identity();
  const std::vector<ClusterId> former_ids = list_cluster_ids(value_);
  CHECK(former_ids.empty() || has_common_id(former_ids, list_cluster_ids(other)),
        "cluster_id={:016x} would merge with cluster_id={:016x}", value_.id(), other.id());
  if (is_stored_ && std::ranges::includes(former_ids, list_cluster_ids(other))) return;
  if (!std::exchange(is_stored_, true)) value_ = other;
  add_cluster_ids(value_, list_cluster_ids(other));
  context_.metadata.put(kClusterKey, value_);
  context_.messenger.set_cluster_id(value_.id());
}

std::string ClusterIdentity::describe_conflict() const {
  const bool is_outdated =
      context_.runtime.has_elapsed(conflict_time_, {2 * kConflictLogPeriod.count});
  return is_outdated ? std::string() : conflict_description_;
}

}  // namespace parareal
