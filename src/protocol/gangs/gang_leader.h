// The node that publishes a gang's demand and answers its sweep requests. Any node can take over at
// any time, and two leaders only duplicate work.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/gangs/demand_estimate.h"
#include "protocol/gangs/demand_publisher.h"
#include "protocol/gangs/gang.h"
#include "protocol/gangs/slot_concession.h"
#include "protocol/gangs/task_count_monitor.h"
#include "protocol/gangs/usage_meter.h"

namespace parareal {

struct LeaderServices {
  NodeContext& context;
  BlobTable& blobs;
  BlobExchange& exchange;
  const LoadTable& loads;
  SlotLedger& ledger;
  uint64_t last_id = 0;
};

class GangLeader {
 public:
  // Claims the gang for the sake of `slice_index`.
  GangLeader(LeaderServices& services, std::shared_ptr<Run> run, GangKey key, int slice_index);

  // Once this is false, call `dissolve_gang`.
  bool is_current() const { return publisher_.is_current(); }
  void dissolve_gang();
  // It then only supplies its results, until another node takes over.
  bool has_resigned() const { return demand_.has_resignation(); }
  GangAttemptId get_attempt_id() const { return gang_.get_attempt_id(); }
  void request_advance() { advance_call_.request(); }

  void handle_request(const pb::Envelope& message);
  // Returns whether the member is still needed.
  bool handle_member_report(const pb::Envelope& message);
  void handle_activity(const GangActivity& activity) { gang_.record_activity(activity); }
  void handle_result(const pb::TaskResult& result, const GangTiming& timing);
  void handle_failure(const GangFailure& failure);

 private:
  struct Request {
    pb::SweepRequest request;
    std::string requester_name;
    Instant received_at;
    std::optional<std::pair<pb::SweepReply::State, int>> answered_state_and_size;
  };

  int get_end_index() const;
  int get_failure_count() const;
  int get_fallback_count() const;
  bool is_declined(const pb::Task& task) const;
  void count_failure(const pb::Task& task, GangFailure::Cause cause);
  void decline_slices(const pb::Task& task, int slice_count);
  void advance_gang();
  // Whether the gang has no member, and other gangs hold every slot that it could use.
  bool is_behind_other_gangs() const;
  // Whether this is a storage node, and compute nodes own all of the run's slices.
  bool is_displaced() const;
  bool should_resign() const;
  void resign_leadership();
  void abandon_attempt();
  bool has_request_with_input() const;
  void maintain_sweeps();
  pb::SweepReply::State get_state() const;
  void answer_requests();
  SweepQueue::Limits get_limits() const;
  int find_unmeasured_size() const;
  void update_excluded_nodes();
  bool awaits_window_extension() const;
  void update_demand();

  LeaderServices& services_;
  NodeContext& context_;
  std::shared_ptr<Run> run_;
  const GangKey key_;
  DeferredCall advance_call_;
  SweepQueue queue_{run_->get_problem()};
  GangRecruiter recruiter_;
  Gang gang_;
  DemandPublisher publisher_;
  pb::SlotDemand& demand_ = publisher_.get_demand();
  UsageMeter meter_{demand_, context_.runtime.get_time()};
  SlotConcession concession_{context_.runtime};
  TaskCountMonitor task_counts_{context_.runtime};

  std::map<std::pair<std::string, std::string>, Request> requests_;  // By task and requester.
  pb::SweepReply::State state_ = pb::SweepReply::STATE_QUEUED;
  std::set<int> split_error_slice_indexes_;  // The demand has only the latest.
  ChainProgress progress_;
  // The former leader's unfinished task, until it is resumed or its state is lost.
  std::optional<pb::Resignation> inherited_task_;
  std::string former_leader_name_;
  // Such a node has claimed the gang as a substitute, and would claim it again.
  const bool was_displaced_at_claim_ = is_displaced();
  std::optional<uint64_t> exclusion_view_version_;  // Of demand_.excluded_node_hashes.
  pb::Task latest_task_;
  int last_size_ = 0;               // Of the gang, at the latest result.
  int next_slice_index_;            // After the latest result.
  Instant busy_at_ = kDistantPast;  // When the gang last had a task to do.
  const Instant claimed_at_ = context_.runtime.get_time();
  // When the gang last had a running task, no task, no grant or no slot to get.
  Instant unblocked_at_ = claimed_at_;
  Instant declined_at_ = claimed_at_;
  Instant failure_reported_at_ = kDistantPast;
};

}  // namespace parareal
