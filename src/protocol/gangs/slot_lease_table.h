// This node's gang members: leases slots to leaders, and takes them back.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/scheduling/scheduler.h"

namespace parareal {

// A lease expires on both sides after this long without a message.
inline constexpr Intervals kMemberLeaseTimeout = kFailureTimeout;

class SlotLeaseTable {
 public:
  SlotLeaseTable(NodeContext& context, RunDirectory& runs, const SlotLedger& ledger,
                 Scheduler& scheduler);

  // Call after each scheduling pass.
  void request_update() { update_call_.request(); }
  void handle_member_ready(GangMemberId member_id);
  void handle_member_failed(GangMemberId member_id, const std::string& message);

 private:
  struct Lease {
    std::shared_ptr<Run> run;
    std::string leader_name;
    Duration max_queue_delay{};
    TaskId task_id = 0;  // 0 while the job is fetched.
    bool has_model = false;
    pb::MemberReport report;
    Instant reported_at{};
    Instant confirmed_at{};
  };

  void update_leases();
  pb::MemberReport::State advance_lease(Lease& lease);
  // Returns whether the report has changed.
  bool update_report(Lease& lease, bool is_reclaimed);
  pb::Envelope make_report_message(const Lease& lease) const;
  bool can_run_elsewhere(const ScheduledTask& task) const;
  // The fewest members whose slots and memory let the most urgent task start that can run nowhere
  // else.
  std::set<GangMemberId> choose_reclaimed_members() const;
  void handle_recruit_request(const pb::Envelope& message);
  void handle_lease(const pb::Envelope& message);

  NodeContext& context_;
  RunDirectory& runs_;
  const SlotLedger& ledger_;
  Scheduler& scheduler_;
  std::map<GangMemberId, Lease> leases_;
  DeferredCall update_call_;
};

}  // namespace parareal
