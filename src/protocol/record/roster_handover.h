// Collects the runs that the other members know. That settles a changed roster, and lets a
// restarted node, whose disk may be an old one, count fully in the creation of runs again. For the
// former a node asks only its neighbours, which pass on what they have collected.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/limits.h"
#include "protocol/gossip/neighbours.h"
#include "protocol/placement/placement.h"
#include "protocol/record/record_service.h"

namespace parareal {

class RosterHandover {
 public:
  RosterHandover(NodeContext& context, const Neighbours& neighbours, RecordService& records);

  void handle_tick();

 private:
  struct DirectAnswer {
    pb::NodeReference sender;
    bool is_caught_up = false;
    bool knows_same_starts = false;
  };

  bool is_needed() const;
  bool is_full_mesh() const { return roster_.size() <= kMaxFullMeshSize; }
  // Whether the member is asked to settle the roster.
  bool is_settlement_peer(const std::string& name) const;
  // Discards what was collected under another roster.
  void follow_roster();
  pb::Envelope make_query() const;
  // With `should_repeat`, also asks the members whose next answer may add something.
  void query_members(bool should_repeat);
  // Sends one query of a throttled catch-up.
  void query_next_member(bool should_repeat);
  // Returns whether it has sent the query.
  bool query_member(const std::string& name, const pb::Envelope& query, bool should_repeat);
  bool needs_answer(const std::string& name, bool should_repeat) const;
  void handle_query(const pb::Envelope& message);
  void handle_reply(const pb::Envelope& reply);
  void check_settlement();
  Quorum make_catch_up_quorum() const;
  void check_catch_up();
  // The condition of check_catch_up, for the groups of one run that no answer has named.
  bool is_run_new(const std::string& run_id) const;
  // Those of the collected runs that the catalog still lacks.
  std::vector<pb::RunSummary> get_unpublished_runs() const;

  NodeContext& context_;
  const Neighbours& neighbours_;
  RecordService& records_;

  uint64_t roster_hash_ = 0;
  Members roster_;
  // Whether a catch-up asks the members in sequence.
  bool is_catch_up_throttled_ = false;
  // As Handover.answers.
  std::string answers_;
  std::map<std::string, DirectAnswer> direct_senders_by_name_;
  std::map<std::string, pb::RunSummary> collected_runs_by_content_;

  std::set<std::string> pending_names_;
  size_t next_query_index_ = 0;  // Modulo the roster's size.
  // Likewise. Nodes that restart together begin at different members.
  size_t next_catch_up_index_ = compute_hash(context_.runtime.get_name()) % kMaxNodeCount;
  Instant progress_time_ = kDistantPast;
  Instant last_retry_time_ = kDistantPast;
  DeferredCall query_call_;
};

}  // namespace parareal
