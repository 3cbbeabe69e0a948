// Tells the nodes of one founding from all others, which may have the same names and credentials.
#pragma once

#include <map>
#include <string>

#include "common/result.h"
#include "protocol/context/node_context.h"

namespace parareal {

// Two nodes are in one cluster if their sets of disk IDs intersect. A new cluster's set has only
// the founder's. A data directory of format 2 takes all that its roster has, which include that
// one.
//
// A node that has lost its identity has former disk IDs instead: those in the intact rows of its
// damaged metadata, or else the identity in its member list. It joins only a cluster that has one.
class ClusterIdentity {
 public:
  ClusterIdentity(NodeContext& context, const StoredState& stored_state);

  const pb::ClusterIdentity& get_value() const { return value_; }
  bool is_empty() const { return value_.disk_ids().empty(); }
  // Does nothing if this node is in a cluster.
  void found_cluster();

  // Lets a node that has no data of its former cluster join any cluster.
  void forget_former_cluster();

  // Whether a node with the identity `other` is or was in this node's present or former cluster.
  bool is_same_cluster(const pb::ClusterIdentity& other) const;
  // Returns whether this node may merge the entry of the sender of a TableRequest.
  bool accept_request(const pb::Envelope& request);
  // The same for the reply. A node with no present or former cluster, or alone in one without runs,
  // joins the sender's.
  bool accept_reply(const std::string& address, const pb::Envelope& reply);

  // Fails with kUnavailable while clients probably expect another cluster at this node's address.
  Result<void> check_conflict() const;

 private:
  bool may_take_identity(const pb::Envelope& reply) const;
  void record_conflict(const std::string& address);
  void add_ids(const google::protobuf::RepeatedField<uint64_t>& disk_ids);
  void publish_hash();

  NodeContext& context_;
  pb::ClusterIdentity value_;
  // The metadata has rows of the former cluster.
  bool has_former_rows_ = false;
  std::map<std::string, Instant> foreign_reply_times_by_address_;
};

}  // namespace parareal
