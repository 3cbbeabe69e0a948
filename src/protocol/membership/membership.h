// The roster, the compute nodes, and this node's view of who is alive.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/membership/gossip_table.h"
#include "protocol/state.pb.h"

namespace parareal {

inline constexpr const char* kIdentityKey = "identity";
inline constexpr const char* kMemberKeyPrefix = "member/";
inline constexpr size_t kMaxNeighbourOffsetCount = 8;
// Up to this size of the roster, all nodes are neighbours.
inline constexpr size_t kMaxFullMeshSize = 2 * kMaxNeighbourOffsetCount + 1;

// The join of two entries of one name: commutative, associative and idempotent.
pb::Member merge_members(const pb::Member& first, const pb::Member& second);

bool has_model(const pb::Member& member, const std::string& model_id);

inline bool is_compute_node(const pb::Member& member) {
  return member.role() == pb::NODE_ROLE_COMPUTE;
}

inline bool is_suspected_or_removed(const pb::Member& member) {
  return member.process().is_suspected() || member.mode() == pb::NODE_MODE_REMOVED;
}

// Why a compute node with a storage node's name stops.
std::string describe_reserved_name(const std::string& name);

class Membership {
 public:
  Membership(Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state);

  // The storage nodes, removed ones included.
  GossipTable<pb::Member>& get_table() { return table_; }
  // It is not stored. An entry expires once its node has been suspected or removed for
  // kComputeNodeExpiry. A node that lacks such an entry does not adopt it.
  GossipTable<pb::Member>& get_compute_table();
  // Compute nodes are forgotten: a name that was known may give nullptr later, and a pointer to the
  // entry of another node is valid only while get_view_version() is unchanged.
  const pb::Member* find(const std::string& name) const {
    const pb::Member* member = table_.find(name);
    return member ? member : compute_table_.find(name);
  }
  // The member that last announced `address`, or nullptr.
  const pb::Member* find_by_address(const std::string& address) const;
  const pb::Member& get_self() const { return *find(runtime_.get_name()); }
  const pb::NodeReference& get_self_reference() const { return self_reference_; }
  // The storage nodes that are not removed, dead ones included, in order of name. Only these vote,
  // hold records and have copies that count.
  std::vector<const pb::Member*> get_roster() const;
  // The roster and the compute nodes that are not forgotten, in order of name.
  std::vector<const pb::Member*> get_nodes() const;
  // Copies what slice placement reads of every node into contiguous memory.
  struct ComputeNode {
    std::string name;
    int slot_count;
    const pb::Member* member;
  };
  // Valid until get_view_version() changes.
  const std::vector<ComputeNode>& get_compute_nodes() const;
  uint64_t get_forgotten_node_count() const { return forgotten_node_count_; }
  // False for an unknown name.
  bool is_storage_node(const std::string& name) const;
  // Of both roles, removed ones included.
  size_t count_members() const {
    return table_.get_entries().size() + compute_table_.get_entries().size();
  }
  // Of the roster's names, disks and failure domains, which determine a run's voters.
  uint64_t get_roster_hash() const { return roster_hash_; }
  // The number of joins, replaced disks and removals so far.
  uint64_t count_roster_changes() const;
  // `listener` is called after each change of the roster's hash.
  void set_roster_listener(Callback listener) { roster_listener_ = std::move(listener); }

  // Changes whenever any of the answers below may have changed.
  uint64_t get_view_version() const { return view_version_; }
  // Of any node's entry.
  Instant get_last_change_time() const { return last_change_time_; }
  // Likewise, for the answers about storage nodes.
  uint64_t get_roster_view_version() const { return roster_view_version_; }
  bool is_alive(const std::string& name) const;
  // `member` is an entry of this node's table.
  bool is_alive(const pb::Member& member) const;
  // Whether that very disk is alive.
  bool is_alive(const pb::NodeReference& node) const;
  // Whether the node may be given new work and data.
  bool is_eligible(const std::string& name) const;
  bool is_eligible_despite_links(const std::string& name) const;
  // Whether the node reports that most of its links are bad, and the cluster can work without it.
  bool has_bad_links(const std::string& name) const;
  // Whether the node is eligible, has the model and is not avoided for a fault of it.
  bool can_compute(const std::string& name, const std::string& model_id) const;
  bool can_compute_despite_links(const std::string& name, const std::string& model_id) const;
  // A retired disk never answers again: it was wiped, or its node was removed.
  bool is_retired(const pb::NodeReference& node) const;
  // Whether that disk is retired because its node has started with another one.
  bool is_replaced(const pb::NodeReference& node) const;
  // Whether what that disk holds must move: it is retired, draining, or dead for kRepairDelay.
  bool needs_replacement(const pb::NodeReference& node) const;
  // Whether the node is dead, and most nodes are or just were. Such nodes probably return with
  // their disks, so what they have saved is not recomputed.
  bool is_expected_to_return(const std::string& name) const;
  // Whether this node has restarted so recently that other nodes may still be starting.
  bool has_just_restarted() const;
  // Whether the node is recovering from a disk that lacks one of its earlier starts. False proves
  // nothing: a rollback leaves no trace unless a node has seen a start that it undid.
  bool has_old_disk(const std::string& name) const;
  // Equal on two nodes if they know of the same starts of `nodes`, or of all members of the roster.
  uint64_t hash_starts(const google::protobuf::RepeatedPtrField<pb::NodeReference>& nodes) const;
  uint64_t hash_starts() const;
  // Both are empty or 0 for an unknown name.
  const std::string& get_failure_domain(const std::string& name) const;
  uint64_t get_boot_id(const std::string& name) const;

  void merge(const pb::Member& member, bool is_rumor);
  void suspect(const std::string& name);
  // A node that hears from no other counts all as dead. It publishes no suspicion for that, since
  // its own link is the likely cause.
  void set_isolated(bool is_isolated);
  bool is_isolated() const { return isolated_since_.has_value(); }
  // Marks this compute node as removed, without stopping it.
  void record_exit();
  void set_mode(const std::string& name, pb::NodeMode mode);
  void set_disk_full(bool is_disk_full);
  void update_own_process(const std::function<void(pb::Member::Process&)>& update);
  // Makes the record holders check every copy on this node again, as they do after a restart.
  void renew_boot_id();
  // Ends has_old_disk for this node, which has caught up with all its records.
  void clear_old_disk_mark();
  // Turns old suspicions into deaths, and forgets compute nodes. `pause` is time for which this
  // node did not run.
  void handle_tick(Duration pause);

 private:
  struct Suspicion {
    Instant since;
    bool is_dead = false;
  };

  struct ForgottenMode {
    uint64_t disk_id;
    pb::NodeMode mode;
    uint64_t version;
  };
  static constexpr size_t kMaxForgottenModeCount = 4096;

  bool has_faulty_majority(const std::string& model_id) const;
  bool can_exclude_bad_links() const;
  void detect_outage(Duration pause);
  void record_start(pb::Member& self);
  void publish_self(pb::Member self, bool is_disk_full);
  void handle_own_entry(pb::Member self);
  void merge_compute_node(const pb::Member& member, bool is_rumor);
  pb::Member restore_forgotten_mode(pb::Member member) const;
  void forget_compute_node(const std::string& name);
  void forget_other_compute_nodes();
  void discard_stale_compute_nodes();
  void advance_view_version(bool is_roster_affected);
  void unindex_address(const pb::Member& member);
  void index_address(const pb::Member& member);
  void store(const pb::Member& member, bool is_rumor);

  Runtime& runtime_;
  GossipTable<pb::Member> table_;
  GossipTable<pb::Member> compute_table_{is_suspected_or_removed};
  pb::NodeReference self_reference_;
  pb::Member::Process own_process_;
  std::unordered_map<std::string, Suspicion> suspicions_;
  std::unordered_map<std::string, std::string> names_by_address_;
  uint64_t view_version_ = 1;
  Instant last_change_time_ = kDistantPast;
  uint64_t roster_view_version_ = 1;
  uint64_t forgotten_node_count_ = 0;
  // Of the forgotten compute nodes whose modes an operator has changed. Oldest first.
  std::deque<ForgottenMode> forgotten_modes_;
  // Caches get_compute_nodes, with the view version.
  mutable std::pair<uint64_t, std::vector<ComputeNode>> compute_nodes_;
  std::optional<Instant> isolated_since_;
  Instant last_active_time_ = runtime_.get_time();
  Instant long_pause_end_time_ = kDistantPast;
  // Caches has_faulty_majority by model ID, with the view version.
  mutable std::unordered_map<std::string, std::pair<uint64_t, bool>> faulty_majorities_;
  // Caches can_exclude_bad_links, with the view version.
  mutable std::pair<uint64_t, bool> bad_link_exclusion_;
  Instant restarted_at_ = kDistantPast;
  Instant outage_seen_at_ = kDistantPast;
  uint64_t roster_hash_ = 0;
  Callback roster_listener_;
};

inline bool is_same_disk(const pb::NodeReference& first, const pb::NodeReference& second) {
  return first.disk_id() == second.disk_id() && first.name() == second.name();
}

}  // namespace parareal
