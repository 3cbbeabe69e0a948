// Collects the runs that the other members know. That settles a changed roster, and lets a
// restarted node, whose disk may be an old one, count fully in the creation of runs again. A node
// usually asks only its neighbours, which pass on what they have collected.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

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
  bool is_queried(const std::string& name) const;
  // Discards what was collected under another roster.
  void follow_roster();
  // With `should_repeat`, also asks the members whose next answer may add something.
  void query_members(bool should_repeat);
  bool needs_answer(const std::string& name, bool should_repeat) const;
  void handle_query(const pb::Envelope& message);
  void handle_reply(const pb::Envelope& reply);
  void check_settlement();
  void check_catch_up();
  // Those of the collected runs that the catalog still lacks.
  std::vector<pb::RunSummary> get_unpublished_runs() const;

  NodeContext& context_;
  const Neighbours& neighbours_;
  RecordService& records_;

  uint64_t roster_hash_ = 0;
  Members roster_;
  // Whether a catch-up asks all members, and not only the neighbours.
  bool is_catch_up_direct_ = false;
  // As Handover.answers.
  std::string answers_;
  std::map<std::string, DirectAnswer> direct_senders_by_name_;
  std::map<std::string, pb::RunSummary> collected_runs_by_content_;

  std::set<std::string> pending_names_;
  size_t next_query_index_ = 0;  // Modulo the roster's size.
  Instant progress_time_ = kDistantPast;
  Instant last_retry_time_ = kDistantPast;
  DeferredCall query_call_;
};

}  // namespace parareal
