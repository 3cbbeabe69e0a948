// The leader's side of a gang's membership: recruits slots, renews their leases and releases them.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "protocol/core/gang_environment.h"
#include "protocol/gossip/load_table.h"
#include "protocol/runs/run_directory.h"
#include "protocol/slots/slot_ledger.h"

namespace parareal {

// Any subset of the members can run an attempt, so a gang never waits for a slot while it holds
// another, and two gangs cannot deadlock.
class GangRecruiter {
 public:
  // `change_call` is requested when a member's state changes.
  GangRecruiter(NodeContext& context, const SlotLedger& ledger, const LoadTable& loads, Run& run,
                const GangKey& key, DeferredCall& change_call)
      : context_(context),
        ledger_(ledger),
        loads_(loads),
        run_(run),
        key_(key),
        change_call_(change_call) {}

  // Whether more members should be ready in a moment.
  bool has_pending_members() const;
  // Whether some member has a slot, ready or not.
  bool has_started_member() const;
  bool has_reclaimed_member() const { return std::ranges::any_of(members_, &Member::is_reclaimed); }
  // The earliest time after which the leaving node of a member may exit.
  std::optional<Instant> find_work_deadline() const;
  // Whether, since the last call, a member has ended while it created its model.
  bool take_start_failure() { return std::exchange(has_start_failure_, false); }
  // Whether the gang has no member and no node left to ask, and some have just refused for memory.
  bool is_blocked_by_memory() const;
  std::set<GangMemberId> list_member_ids() const;
  std::vector<uint32_t> get_node_hashes() const;
  // The best `size` of the members that are ready, or all of them.
  std::vector<GangMemberAddress> choose_ready_members(int size) const;

  // Measures the members' speeds, which their nodes then report to later gangs. Also tells
  // those nodes that their workers succeed.
  void record_fine_solve(const std::vector<GangMemberAddress>& members, const GangTiming& timing);
  void expire_leases();
  // Marks the members beyond the ledger's slot limit of their node as reclaimed.
  void reclaim_excess_members();
  // Recruits or releases members. Those in `busy_members` stay.
  void resize(int size, const std::vector<GangMemberAddress>& busy_members);
  // Releases all members on this one's node, and avoids the node for longer each time.
  void leave_node(GangMemberId member_id);
  // As leave_node, for a member that kept the gang waiting. The node tests itself.
  void suspect_node(GangMemberId member_id);
  // Returns whether the member is still needed.
  bool handle_report(const pb::MemberReport& report);

 private:
  struct Member {
    GangMemberId member_id;
    std::string node_name;
    uint32_t node_hash;
    Instant state_changed_at;
    Instant reported_at;
    Instant success_sent_at = kDistantPast;
    std::optional<Instant> work_deadline{};  // Set once its node is seen to be leaving.
    bool is_waiting_for_slot = false;
    bool is_reclaimed = false;
    pb::MemberReport::State state = pb::MemberReport::STATE_QUEUED;
    // As in LoadSample: what its node reports, and what this gang has measured.
    double solve_time_ratio = 0;
    double measured_ratio = 0;
  };
  struct Avoidance {
    Instant refusal_end_time = kDistantPast;
    Instant failure_end_time = kDistantPast;
    int failure_count = 0;
  };

  bool is_usable(const std::string& node_name, int size) const;
  bool is_avoided(const std::string& node_name, bool must_avoid_failures) const;
  bool has_broken_link(const pb::Member& node) const;
  std::vector<const Member*> rank_members(int size) const;
  std::vector<std::string> list_candidates(int size, size_t max_count,
                                           bool must_avoid_failures) const;
  void recruit_member(const std::string& node_name);
  void release_members(const std::function<bool(const Member&)>& predicate);
  void record_refusal(const std::string& node_name);
  void avoid_node(std::string node_name, int min_failure_count);

  NodeContext& context_;
  const SlotLedger& ledger_;
  const LoadTable& loads_;
  Run& run_;
  const GangKey& key_;
  DeferredCall& change_call_;
  std::vector<Member> members_;  // In order of recruitment.
  // Caches can_solve for `view_version_`.
  mutable std::unordered_map<std::string, bool> can_solve_by_name_;
  mutable uint64_t view_version_ = 0;
  std::map<std::string, Avoidance> avoidances_;
  int refusal_count_ = 0;  // Halved by each member that gets its slot.
  bool has_start_failure_ = false;
  Instant exhausted_at_ = kDistantPast;
  Instant memory_refused_at_ = kDistantPast;
  CallbackGuard guard_;
};

pb::Envelope make_member_lease(GangMemberId member_id, bool is_needed);

}  // namespace parareal
