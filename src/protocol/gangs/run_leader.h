// The node that publishes a run's demand and answers its sweep requests with a gang. Any node can
// take over at any time, and two leaders only duplicate work.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/gangs/demand_estimate.h"
#include "protocol/gangs/gang.h"
#include "protocol/gangs/usage_meter.h"

namespace parareal {

struct LeaderServices {
  NodeContext& context;
  BlobTable& blobs;
  BlobExchange& exchange;
  const LoadTable& loads;
  DemandTable& demands;
  GangAttemptId last_attempt_id = 0;
};

class RunLeader {
 public:
  // Claims the run for the sake of `slice_index`.
  RunLeader(LeaderServices& services, std::shared_ptr<Run> run, int slice_index);

  // False once the run has ended or another node has taken over. Then call `dissolve_gang`.
  bool is_current() const;
  void dissolve_gang();
  GangAttemptId get_attempt_id() const { return gang_.get_attempt_id(); }
  void request_advance() { advance_call_.request(); }

  void handle_request(const pb::Envelope& message);
  // Returns whether the member is still needed.
  bool handle_member_report(const pb::Envelope& message);
  void handle_result(const pb::TaskResult& result, const GangTiming& timing);
  void handle_failure(const GangFailure& failure);

 private:
  struct Request {
    pb::SweepRequest request;
    std::string requester_name;
    Instant received_at;
    std::optional<int> answered_gang_size;
  };

  void record_fallback(int slice_index);
  void advance();
  void maintain_sweeps();
  void answer_requests();
  SweepQueue::Limits get_limits() const;
  void publish_demand();

  LeaderServices& services_;
  NodeContext& context_;
  std::shared_ptr<Run> run_;
  DeferredCall advance_call_;
  SweepQueue queue_;
  GangRecruiter recruiter_;
  Gang gang_;
  UsageMeter meter_{{}, context_.runtime.get_time()};

  std::map<std::pair<std::string, std::string>, Request> requests_;  // By task and requester.
  // The kinds and slices of tasks that failed on the gang. Their owners run them on one slot.
  std::set<std::pair<pb::TaskKind, int>> unsplit_tasks_;
  int failure_count_ = 0;  // Since the last result.
  Instant failure_reported_at_ = kDistantPast;

  ChainProgress progress_;
  pb::Task latest_task_;
  Instant busy_at_ = kDistantPast;  // When the gang last had a task to do.
  pb::RunDemand demand_;
  const Instant claimed_at_ = context_.runtime.get_time();
  Instant published_at_ = kDistantPast;  // kDistantPast makes the next publication urgent.
};

}  // namespace parareal
