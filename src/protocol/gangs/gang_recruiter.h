// The leader's side of a gang's membership: recruits slots, renews their leases and releases them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/core/gang_environment.h"
#include "protocol/demands/demand_table.h"
#include "protocol/gossip/load_table.h"
#include "protocol/runs/run_directory.h"

namespace parareal {

// Any subset of the members can run an attempt, so a gang never waits for a slot while it holds
// another, and two gangs cannot deadlock.
class GangRecruiter {
 public:
  // `change_call` is requested when a member's state changes.
  GangRecruiter(NodeContext& context, const DemandTable& demands, const LoadTable& loads, Run& run,
                DeferredCall& change_call)
      : context_(context), demands_(demands), loads_(loads), run_(run), change_call_(change_call) {}

  // Includes the members that still wait for their slots, but not those that are leaving.
  int get_size() const;
  // Whether some member should become ready without waiting for another task.
  bool is_forming() const;
  // Whether a run of a higher priority is active.
  bool is_outranked() const { return demands_.has_priority_above(run_.get_job()->priority()); }
  bool contains(GangMemberId member_id) const;
  std::vector<uint32_t> get_node_hashes() const;
  // The best `size` of the members that are ready, or all of them.
  std::vector<GangMemberAddress> choose_ready_members(int size) const;

  // Recruits or releases members. Those in `busy_members` stay.
  void resize(int size, const std::vector<GangMemberAddress>& busy_members);
  // Releases the member, and avoids its node for a while.
  void reject_member(GangMemberId member_id);
  // Returns whether the member is still needed.
  bool handle_report(const pb::MemberReport& report);

 private:
  struct Member {
    GangMemberId member_id;
    std::string node_name;
    Instant recruited_at;
    Instant reported_at;
    bool is_behind_task = false;
    pb::MemberReport::State state = pb::MemberReport::STATE_QUEUED;
    double solve_time_ratio = 0;
  };

  bool is_usable(const std::string& node_name, int size) const;
  bool has_broken_link(const pb::Member& node) const;
  std::vector<const Member*> rank_members(int size) const;
  std::vector<std::string> list_candidates(int size) const;
  void recruit_member(const std::string& node_name);
  void release_member(GangMemberId member_id);
  void avoid_node(const std::string& node_name, Intervals duration);

  NodeContext& context_;
  const DemandTable& demands_;
  const LoadTable& loads_;
  Run& run_;
  DeferredCall& change_call_;
  std::vector<Member> members_;  // In order of recruitment.
  std::map<std::string, Instant> avoidance_end_times_;
  int refusal_count_ = 0;  // Halved by each member that becomes ready.
  Instant exhausted_at_ = kDistantPast;
  CallbackGuard guard_;
};

pb::Envelope make_member_lease(GangMemberId member_id, bool is_needed);

}  // namespace parareal
