#include "protocol/gangs/gang_recruiter.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <tuple>

#include "protocol/gangs/member_speeds.h"
#include "protocol/gangs/slot_lease_table.h"
#include "protocol/placement/placement.h"
#include "protocol/runs/task_deadline.h"

namespace parareal {
namespace {

using Report = pb::MemberReport;

constexpr Intervals kRefusalAvoidanceTime{2};
// One failure is usually one process. Each further one multiplies the time by 8.
constexpr Intervals kFirstFailureAvoidanceTime{4};
constexpr int kMaxCountedFailureCount = 4;
// Each refusal lets the next node finish this fraction of a fine solve first. The gang thus finds
// idle slots if there are any, and otherwise those that are free soonest.
constexpr double kQueueDelayPerRefusal = 1.0 / 32;
// Each recruit may need a new connection.
constexpr double kRecruitCountPerInterval = 128;
// From this size on, the gathers need much of a core, so a one-slot leader takes no tile.
constexpr int kDedicatedLeaderSize = 24;
// Of the notices to one member that it has finished a fine solve. The first is sent at once.
constexpr Intervals kSuccessNoticePeriod{30};

}  // namespace

pb::Envelope make_member_lease(GangMemberId member_id, bool is_needed) {
  pb::Envelope message;
  message.mutable_member_lease()->set_member_id(member_id);
  message.mutable_member_lease()->set_is_needed(is_needed);
  return message;
}

// Members that were recruited together become ready in quick succession, however long they take.
bool GangRecruiter::has_pending_members() const {
  Instant last_ready_time = kDistantPast;
  bool has_unready_member = false;
  for (const Member& member : members_) {
    if (member.state == Report::STATE_READY) {
      last_ready_time = std::max(last_ready_time, member.state_changed_at);
    } else {
      has_unready_member |= !member.is_waiting_for_slot;
    }
  }
  return has_unready_member &&
         !context_.runtime.has_elapsed(
             last_ready_time, {kTickPeriod.count + members_.size() / kRecruitCountPerInterval});
}

bool GangRecruiter::has_started_member() const {
  return std::ranges::count(members_, Report::STATE_QUEUED, &Member::state) < std::ssize(members_);
}

bool GangRecruiter::is_blocked_by_memory() const {
  return members_.empty() &&
         !context_.runtime.has_elapsed(memory_refused_at_, kRefusalAvoidanceTime) &&
         list_candidates(/*size=*/1, /*max_count=*/1, /*must_avoid_failures=*/true).empty();
}

std::optional<Instant> GangRecruiter::find_work_deadline() const {
  std::optional<Instant> deadline;
  for (const Member& member : members_) {
    if (member.work_deadline && (!deadline || member.work_deadline < deadline))
      deadline = member.work_deadline;
  }
  return deadline;
}

std::set<GangMemberId> GangRecruiter::list_member_ids() const {
  std::set<GangMemberId> member_ids;
  for (const Member& member : members_) member_ids.insert(member.member_id);
  return member_ids;
}

std::vector<uint32_t> GangRecruiter::get_node_hashes() const {
  std::vector<uint32_t> hashes;
  hashes.reserve(members_.size());
  for (const Member& member : members_) hashes.push_back(member.node_hash);
  return hashes;
}

bool GangRecruiter::is_usable(const std::string& node_name, int size) const {
  const NodeConfig& config = context_.runtime.get_config();
  if (node_name == config.name && config.solve_slot_count == 1 && size >= kDedicatedLeaderSize)
    return false;
  const uint64_t version = context_.membership.get_view_version();
  if (std::exchange(view_version_, version) != version) can_solve_by_name_.clear();
  const auto [entry, is_new] = can_solve_by_name_.try_emplace(node_name);
  if (is_new) entry->second = can_solve(context_.membership, node_name, run_.get_problem());
  return entry->second;
}

// The members to keep: ready ones first, and of those the ones on the gang's fullest nodes.
std::vector<const GangRecruiter::Member*> GangRecruiter::rank_members(int size) const {
  std::vector<const Member*> members;
  for (const Member& member : members_) {
    if (!member.is_reclaimed && is_usable(member.node_name, size)) members.push_back(&member);
  }
  std::ranges::stable_sort(members, std::greater(), &Member::state);
  if (std::ssize(members) <= size) return members;
  // By node hash: the member count, and the negated index of the first member.
  std::map<uint32_t, std::pair<int, int>> node_ranks;
  for (int index = 0; const Member* member : members)
    ++node_ranks.try_emplace(member->node_hash, 0, --index).first->second.first;
  std::ranges::stable_sort(members, std::greater(), [&](const Member* member) {
    return std::pair(member->state, node_ranks[member->node_hash]);
  });
  members.resize(size);
  return members;
}

std::vector<GangMemberAddress> GangRecruiter::choose_ready_members(int size) const {
  std::vector<const Member*> members = rank_members(size);
  std::erase_if(members, [&](const Member* member) {
    return member->state != Report::STATE_READY || !context_.membership.find(member->node_name);
  });
  std::vector<double> ratios(members.size());
  std::ranges::transform(members, ratios.begin(), &Member::solve_time_ratio);
  const std::vector<double> speeds = estimate_member_speeds(ratios);
  std::vector<GangMemberAddress> addresses;
  addresses.reserve(members.size());
  for (const Member* member : members) {
    addresses.push_back({context_.membership.find(member->node_name)->process().address(),
                         member->member_id, speeds[addresses.size()]});
  }
  // Consecutive members get adjacent tiles, whose halos then stay within a node.
  std::ranges::stable_sort(addresses, {}, &GangMemberAddress::node_address);
  return addresses;
}

void GangRecruiter::record_fine_solve(const std::vector<GangMemberAddress>& members,
                                      const GangTiming& timing) {
  std::map<GangMemberId, Member*> members_by_id;
  for (Member& member : members_) members_by_id[member.member_id] = &member;
  std::vector<double> ratios;
  for (const GangMemberAddress& address : members) {
    if (!members_by_id.contains(address.member_id)) return;
    ratios.push_back(members_by_id[address.member_id]->solve_time_ratio);
  }
  ratios = measure_solve_time_ratios(timing, ratios);
  for (size_t index = 0; index < members.size(); ++index) {
    Member& member = *members_by_id[members[index].member_id];
    member.measured_ratio = ratios[index];
    if (!context_.runtime.restart_if_elapsed(member.success_sent_at, kSuccessNoticePeriod))
      continue;
    pb::Envelope message = make_member_lease(member.member_id, /*is_needed=*/true);
    message.mutable_member_lease()->set_has_solved(true);
    context_.messenger.send(member.node_name, std::move(message));
  }
}

void GangRecruiter::expire_leases() {
  std::vector<GangMemberId> member_ids;
  for (Member& member : members_) {
    const pb::Member* node = context_.membership.find(member.node_name);
    if (!node || !context_.membership.is_alive(*node) ||
        context_.runtime.has_elapsed(member.reported_at, kMemberLeaseTimeout)) {
      member_ids.push_back(member.member_id);
    } else if (node->process().is_leaving() && !member.work_deadline) {
      member.work_deadline = context_.runtime.get_time() + kHandoverWorkTime;
    }
  }
  for (const GangMemberId member_id : member_ids) leave_node(member_id);
}

void GangRecruiter::reclaim_excess_members() {
  NodeSlotCounts held_counts;
  for (Member& member : members_) {
    const int slot_limit = ledger_.get_slot_limit(key_.run_id, member.node_hash);
    if (!member.is_reclaimed && slot_limit < std::ssize(members_))
      member.is_reclaimed = ++held_counts[member.node_hash] > slot_limit;
  }
}

void GangRecruiter::resize(int size, const std::vector<GangMemberAddress>& busy_members) {
  const Runtime& runtime = context_.runtime;
  std::set<GangMemberId> kept_ids;
  size_t missing_count = size;
  for (const Member* member : rank_members(size)) {
    kept_ids.insert(member->member_id);
    // A member that is late in starting is hedged by another.
    missing_count -= member->state != Report::STATE_STARTING ||
                     runtime.get_time() - member->state_changed_at < kUntimedDeadline;
  }
  for (const GangMemberAddress& member : busy_members) kept_ids.insert(member.member_id);
  release_members([&](const Member& member) {
    if (kept_ids.contains(member.member_id)) return false;
    const bool is_hedge =
        missing_count > 0 && !member.is_reclaimed && is_usable(member.node_name, size);
    missing_count -= is_hedge;
    // The grant depends on the members, so it may rise again at once. On the leader's own node,
    // recruiting and releasing would then alternate within one event.
    if (!is_hedge && !runtime.has_elapsed(member.state_changed_at, kTickPeriod))
      exhausted_at_ = runtime.get_time();
    return !is_hedge;
  });

  if (missing_count == 0 || !runtime.has_elapsed(exhausted_at_, kTickPeriod)) return;
  std::vector<std::string> names =
      list_candidates(size, missing_count, /*must_avoid_failures=*/true);
  if (names.empty() && members_.empty() && !avoidances_.empty())
    names = list_candidates(size, missing_count, /*must_avoid_failures=*/false);
  if (names.size() < missing_count) exhausted_at_ = runtime.get_time();
  for (const std::string& name : names) recruit_member(name);
}

bool GangRecruiter::is_avoided(const std::string& node_name, bool must_avoid_failures) const {
  const auto entry = avoidances_.find(node_name);
  const Instant now = context_.runtime.get_time();
  return entry != avoidances_.end() &&
         (now < entry->second.refusal_end_time ||
          (must_avoid_failures && now < entry->second.failure_end_time));
}

// Halos and gathers are not relayed.
bool GangRecruiter::has_broken_link(const pb::Member& node) const {
  const pb::LoadSample sample = loads_.get_sample(node);
  return std::ranges::any_of(sample.unreachable_names(), [&](const std::string& name) {
    return name == context_.runtime.get_name() ||
           std::ranges::count(members_, name, &Member::node_name) > 0;
  });
}

// One name for each of the best `max_count` slots that seem free of gangs, best first. To span few
// nodes, the gang fills those that it has, then takes one that suffices, or else the emptiest ones.
std::vector<std::string> GangRecruiter::list_candidates(int size, size_t max_count,
                                                        bool must_avoid_failures) const {
  const pb::Member& self = context_.membership.get_self();
  const pb::SlotDemand* own_demand = ledger_.find(key_);
  // Gangs that recruit at the same time prefer different nodes.
  const uint64_t seed = compute_hash(key_.run_id) + key_.end_index;
  NodeSlotCounts held_counts;
  for (const Member& member : members_) ++held_counts[member.node_hash];
  const auto count_own_slots = [&](const pb::Member& node) {
    const auto entry = held_counts.find(compute_short_hash(node.name()));
    return entry == held_counts.end() ? 0 : entry->second;
  };
  using Rank = std::tuple<double, int, int, bool, int, bool, uint64_t, std::string_view>;
  std::vector<std::pair<Rank, const pb::Member*>> nodes;
  for (const pb::Member* node : ledger_.list_free_nodes(own_demand)) {
    // Tiles are weighted by speed, but a single member sets the pace. Steps of 20% hide noise.
    const double ratio = size == 1 ? loads_.get_sample(*node).solve_time_ratio() : 1;
    const int free_count = ledger_.count_free_slots(*node, own_demand);
    nodes.emplace_back(Rank(ratio > 1 ? std::floor(5 * (ratio - 1)) : 0, -count_own_slots(*node),
                            -std::min<int>(free_count, max_count), node != &self, free_count,
                            node->process().failure_domain() != self.process().failure_domain(),
                            compute_hash(node->name(), seed), node->name()),
                       node);
  }
  // Each refusal causes a call, so only the nodes that are needed are ordered and checked.
  std::priority_queue queue(std::greater<>(), std::move(nodes));
  std::vector<std::string> names;
  for (; !queue.empty() && names.size() < max_count; queue.pop()) {
    const pb::Member& node = *queue.top().second;
    const std::string& name = node.name();
    if (is_avoided(name, must_avoid_failures)) continue;
    const uint32_t node_hash = compute_short_hash(name);
    const int64_t count = std::min({ledger_.count_free_slots(node, own_demand), size,
                                    ledger_.get_slot_limit(key_.run_id, node_hash)}) -
                          count_own_slots(node);
    if (count > 0 && is_usable(name, size) && !context_.late_nodes.contains(name) &&
        !has_broken_link(node))
      names.resize(std::min(names.size() + count, max_count), name);
  }
  return names;
}

void GangRecruiter::recruit_member(const std::string& node_name) {
  const GangMemberId member_id = context_.runtime.generate_id();
  // Without a timing, only the number of refusals can tell that no slot is idle.
  const double solve_us =
      std::max<double>(run_.estimate_fine_solve_us(),
                       refusal_count_ * context_.runtime.get_duration(kRetryPeriod).count());
  const Instant now = context_.runtime.get_time();
  members_.push_back({member_id, node_name, compute_short_hash(node_name), now, now});
  pb::Envelope message = run_.make_envelope(0);
  pb::RecruitRequest& request = *message.mutable_recruit_request();
  request.set_member_id(member_id);
  *request.mutable_role() = key_.get_role();
  request.set_max_queue_delay_us(
      limit_estimate(refusal_count_ * kQueueDelayPerRefusal * solve_us).count());
  const auto handle_reply = [this, member_id](const pb::Envelope* reply) {
    // A report may have overtaken the reply, and then the lease has its own timeout.
    const auto member = std::ranges::find(members_, member_id, &Member::member_id);
    if (!reply && member != members_.end() && member->state != Report::STATE_QUEUED) return;
    Report report = reply ? reply->member_report() : Report();
    report.set_member_id(member_id);
    handle_report(report);
  };
  context_.messenger.call(node_name, std::move(message), guard_.wrap(handle_reply));
}

void GangRecruiter::release_members(const std::function<bool(const Member&)>& predicate) {
  std::erase_if(members_, [&](const Member& member) {
    if (!predicate(member)) return false;
    if (member.is_reclaimed) record_refusal(member.node_name);
    pb::Envelope message = make_member_lease(member.member_id, /*is_needed=*/false);
    message.mutable_member_lease()->set_solve_time_ratio(member.measured_ratio);
    context_.messenger.send(member.node_name, std::move(message));
    return true;
  });
}

void GangRecruiter::record_refusal(const std::string& node_name) {
  ++refusal_count_;
  avoidances_[node_name].refusal_end_time =
      context_.runtime.get_time() + context_.runtime.get_duration(kRefusalAvoidanceTime);
}

void GangRecruiter::leave_node(GangMemberId member_id) {
  const auto member = std::ranges::find(members_, member_id, &Member::member_id);
  if (member != members_.end()) avoid_node(member->node_name, /*min_failure_count=*/1);
}

void GangRecruiter::suspect_node(GangMemberId member_id) {
  const auto member = std::ranges::find(members_, member_id, &Member::member_id);
  if (member == members_.end() || member->state == Report::STATE_QUEUED) return;
  pb::Envelope message = run_.make_envelope(0);
  message.mutable_self_test_request();
  context_.messenger.send(member->node_name, std::move(message));
  avoid_node(member->node_name, /*min_failure_count=*/2);
}

void GangRecruiter::avoid_node(std::string node_name, int min_failure_count) {
  release_members([&](const Member& member) { return member.node_name == node_name; });
  Avoidance& avoidance = avoidances_[std::move(node_name)];
  avoidance.failure_count =
      std::clamp(avoidance.failure_count + 1, min_failure_count, kMaxCountedFailureCount);
  avoidance.failure_end_time =
      context_.runtime.get_time() + context_.runtime.get_duration(kFirstFailureAvoidanceTime) *
                                        (1 << (3 * (avoidance.failure_count - 1)));
}

bool GangRecruiter::handle_report(const Report& report) {
  const auto member = std::ranges::find(members_, report.member_id(), &Member::member_id);
  if (member == members_.end()) return false;
  const Instant now = context_.runtime.get_time();
  if (report.state() == Report::STATE_ENDED || !Report::State_IsValid(report.state())) {
    record_refusal(member->node_name);
    if (report.lacks_memory()) memory_refused_at_ = now;
    has_start_failure_ |= member->state == Report::STATE_STARTING;
    if (member->state == Report::STATE_QUEUED) {
      members_.erase(member);
    } else {
      leave_node(member->member_id);
    }
    change_call_.request();
    return false;
  }
  member->reported_at = now;
  if (report.state() < member->state) return true;
  member->solve_time_ratio = report.solve_time_ratio();
  if (report.state() > member->state) {
    refusal_count_ /= 2;
    member->state_changed_at = now;
  }
  auto known = std::tie(member->state, member->is_waiting_for_slot, member->is_reclaimed);
  const std::tuple reported(report.state(), report.is_waiting_for_slot(), report.is_reclaimed());
  if (known != reported) change_call_.request();
  known = reported;
  return true;
}

}  // namespace parareal
