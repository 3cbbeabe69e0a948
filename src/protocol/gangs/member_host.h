// This node's gang members: grants slots to leaders, and takes them back from silent ones.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/scheduling/scheduler.h"

namespace parareal {

// A member and its leader each give the other up after this long without a message.
inline constexpr Intervals kMemberLeaseTimeout = kFailureTimeout;

class MemberHost {
 public:
  MemberHost(NodeContext& context, RunDirectory& runs, Scheduler& scheduler);

  // Call after each scheduling pass.
  void request_update() { update_call_.request(); }
  void handle_member_failed(GangMemberId member_id, const std::string& message);

 private:
  struct Member {
    std::shared_ptr<Run> run;
    std::string leader_name;
    Duration max_queue_delay{};
    TaskId task_id = 0;  // 0 while the job is fetched.
    pb::MemberReport::State state = pb::MemberReport::STATE_QUEUED;
    Instant reported_at{};
    Instant confirmed_at{};
  };

  void update();
  pb::MemberReport::State advance_member(GangMemberId member_id, Member& member);
  // Whether a task that no other node takes has waited too long for the slot of `member`.
  bool is_starving_task(const ScheduledTask& member) const;
  pb::Envelope make_report(GangMemberId member_id, const Member& member) const;
  void handle_recruit_request(const pb::Envelope& message);
  void handle_lease(const pb::Envelope& message);

  NodeContext& context_;
  RunDirectory& runs_;
  Scheduler& scheduler_;
  std::map<GangMemberId, Member> members_;
  DeferredCall update_call_;
};

}  // namespace parareal
