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
class ClusterIdentity {
 public:
  ClusterIdentity(NodeContext& context, const StoredState& stored_state);

  const pb::ClusterIdentity& get_value() const { return value_; }
  bool is_empty() const { return value_.disk_ids().empty(); }
  // Does nothing if this node is in a cluster.
  void found_cluster();

  // Returns whether this node may merge the entry of the sender of a TableRequest.
  bool accept_request(const pb::Envelope& request);
  // The same for the reply. A node in no cluster, or alone in one without runs, joins the sender's.
  bool accept_reply(const std::string& address, const pb::Envelope& reply);

  // Fails with kUnavailable while clients probably expect another cluster at this node's address.
  Result<void> check_conflict() const;

 private:
  bool has_common_id(const pb::ClusterIdentity& other) const;
  void add_ids(const google::protobuf::RepeatedField<uint64_t>& disk_ids);
  void publish_hash();

  NodeContext& context_;
  pb::ClusterIdentity value_;
  std::map<std::string, Instant> foreign_reply_times_by_address_;
};

}  // namespace parareal
