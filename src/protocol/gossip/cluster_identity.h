// Keeps the nodes of different clusters apart.
//
// Invariants: a node exchanges state only within its configured cluster, and never starts one. Its
// disk enters the cluster through the reply of a member, `cluster create` or `cluster recover`.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/cluster_id.h"
#include "protocol/context/node_context.h"

namespace parareal {

// The ID, and then its aliases. Empty for an identity without an ID.
std::vector<ClusterId> list_cluster_ids(const pb::ClusterIdentity& identity);
bool has_common_id(const std::vector<ClusterId>& first, const std::vector<ClusterId>& second);
// Makes the lowest of `ids` and the identity's own its ID, and the others its aliases.
void add_cluster_ids(pb::ClusterIdentity& identity, const std::vector<ClusterId>& ids);
// Has no ID if the disk is in no cluster, or if that row was damaged.
pb::ClusterIdentity load_cluster_identity(const StoredState& stored_state);
// Whether the metadata has rows that only a member stores.
bool has_cluster_rows(const std::map<std::string, std::string>& metadata);
// The metadata of a new cluster's first node.
std::map<std::string, std::string> make_founding_rows(const pb::ClusterIdentity& identity);

class ClusterIdentity {
 public:
  ClusterIdentity(NodeContext& context, const StoredState& stored_state);

  const pb::ClusterIdentity& get_value() const { return value_; }
  // Whether the disk is in the cluster. Otherwise the value has only the configured ID.
  bool is_stored() const { return is_stored_; }

  // Returns whether the sender is in this node's cluster or waits to join it, and logs if not.
  bool check_sender(const pb::Envelope& message);
  // Stores the identity of a sender that has passed check_sender and is in the cluster.
  void merge_identity(const pb::Envelope& message);
  // Names the latest node of another cluster. Empty if there was none recently.
  std::string describe_conflict() const;

 private:
  NodeContext& context_;
  pb::ClusterIdentity value_;
  bool is_stored_;
  std::string conflict_description_;
  Instant conflict_time_ = kDistantPast;
};

}  // namespace parareal
