// Joins the cluster and keeps the roster and the catalog equal on all nodes. A change spreads as a
// rumor; heartbeats carry a hash of both tables, and a node pulls whatever the rumors missed.
//
// Invariant: a node becomes ready only by merging the tables of an intact member or of all members,
// or if its intact disk says that it is the only member. An empty disk needs the first.
// The tables of a compute node never make a storage node ready.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/context/node_context.h"
#include "protocol/gossip/cluster_identity.h"
#include "protocol/gossip/failure_sweep.h"
#include "protocol/gossip/link_monitor.h"
#include "protocol/gossip/load_table.h"
#include "protocol/gossip/name_arbiter.h"
#include "protocol/gossip/neighbours.h"

namespace parareal {

// A field of every heartbeat that a higher layer writes and reads.
struct HeartbeatPayload {
  std::function<void(pb::Heartbeat& heartbeat)> write;
  std::function<void(const std::string& sender_name, const pb::Heartbeat& heartbeat)> read;
};

class Gossip {
 public:
  Gossip(NodeContext& context, const StoredState& stored_state, Neighbours& neighbours,
         LoadTable& loads);

  void add_payload(HeartbeatPayload payload) { payloads_.push_back(std::move(payload)); }
  void handle_tick(Duration pause);
  // Tells the neighbours that this compute node has exited.
  void announce_exit();

  // Whether the node has joined, and has waited briefly for a settled roster that contains it.
  // Before that, the cluster tolerates no more failures than it did without this node.
  bool has_completed_join() const;
  ClusterId get_cluster_id() const { return identity_.get_value().id(); }
  // Fails with kUnavailable until the node has joined its cluster.
  Result<void> check_joined() const;
  // As check_joined, but a member that has restarted and found no other passes too, so that an
  // operator learns which nodes are absent, and that they cannot be removed.
  Result<void> check_roster_access() const;

 private:
  uint64_t get_table_hash() const;
  void contact_seeds();
  void update_absent_seeds();
  void try_start_alone();
  bool has_merged_all_members() const;
  void contact_former_members();
  void store_member_list();
  void send_heartbeat(const std::string& address, bool is_answer);
  void contact_next_dead_member();
  void send_rumors();
  std::set<std::string> choose_rumor_recipients(const pb::Rumors& rumors);
  void add_table_differences(const pb::Envelope& message, pb::Envelope& reply);
  void pull_tables(const std::string& address);

  void handle_heartbeat(const pb::Envelope& message);
  void handle_table_request(const pb::Envelope& message);
  // Returns whether it has sent the refusal.
  bool refuse_duplicate_name(const pb::Envelope& request);
  bool stop_node_if_retired(const pb::Envelope& message);
  void merge_member(const pb::NodeReference& sender, const pb::Member& member, bool should_spread);
  void merge_rumors(const pb::Envelope& message, bool should_spread);
  void become_ready();

  NodeContext& context_;
  Neighbours& neighbours_;
  LoadTable& loads_;
  ClusterIdentity identity_;
  NameArbiter name_arbiter_{context_, identity_};
  FailureSweep failure_sweep_{context_, neighbours_};
  LinkMonitor link_monitor_{context_, neighbours_};
  std::vector<HeartbeatPayload> payloads_;
  // The node had joined before it was restarted, and knows other members.
  bool has_stored_roster_ = false;
  const bool has_stored_join_;
  const bool is_first_start_;
  // At some time since its start, the node was the only member.
  bool is_sole_member_ = false;
  // The disk was a member's, but its tables may lack entries.
  bool is_damaged_member_ = false;
  std::set<std::string> merged_names_;  // The nodes whose tables a damaged member has merged.
  // A member has answered, although its catalog may not have arrived whole.
  bool has_found_cluster_ = false;
  const Instant started_at_;
  std::string last_visited_name_ = context_.runtime.get_name();
  std::set<std::string> absent_seed_addresses_;  // Those that are not in the roster.
  MemberList stored_member_list_;
  uint64_t stored_view_version_ = 0;
  // An old disk may lack these members.
  std::vector<std::string> unanswered_member_addresses_;
  std::set<std::string> pulling_addresses_;
  Instant ready_at_{};
  Instant last_heartbeat_time_ = kDistantPast;
  Instant last_pull_time_ = kDistantPast;
  Instant last_dead_node_pull_time_ = kDistantPast;
  Instant last_identity_pull_time_ = kDistantPast;
  Instant last_seed_check_time_;
  DeferredCall rumor_call_;
};

}  // namespace parareal
