#include "protocol/gangs/gang_recruiter.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>

#include "protocol/gangs/member_host.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

using Report = pb::MemberReport;

constexpr Intervals kRefusalAvoidanceTime{2};
constexpr Intervals kFailureAvoidanceTime{60};
// Each refusal lets the next node finish this fraction of a fine solve first. The gang thus finds
// idle slots if there are any, and otherwise those that are free soonest.
constexpr double kQueueDelayPerRefusal = 1.0 / 32;
// Each recruit may need a new connection.
constexpr double kRecruitCountPerInterval = 128;
// From this size on, the gathers need much of a core, so a one-slot leader takes no tile.
constexpr int kDedicatedLeaderSize = 24;

}  // namespace

pb::Envelope make_member_lease(GangMemberId member_id, bool is_needed) {
  pb::Envelope message;
  message.mutable_member_lease()->set_member_id(member_id);
  message.mutable_member_lease()->set_is_needed(is_needed);
  return message;
}

int GangRecruiter::get_size() const {
  return std::ssize(members_) - std::ranges::count(members_, Report::STATE_LEAVING, &Member::state);
}

bool GangRecruiter::is_forming() const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    return member.state == Report::STATE_QUEUED && !member.is_behind_task &&
           !context_.runtime.has_elapsed(
               member.recruited_at,
               {kTickPeriod.count + members_.size() / kRecruitCountPerInterval});
  });
}

bool GangRecruiter::contains(GangMemberId member_id) const {
  return std::ranges::count(members_, member_id, &Member::member_id) > 0;
}

std::vector<uint32_t> GangRecruiter::get_node_hashes() const {
  std::vector<uint32_t> hashes;
  hashes.reserve(members_.size());
  for (const Member& member : members_) hashes.push_back(compute_short_hash(member.node_name));
  return hashes;
}

bool GangRecruiter::is_usable(const std::string& node_name, int size) const {
  const NodeConfig& config = context_.runtime.get_config();
  if (node_name == config.name && config.solve_slot_count == 1 && size >= kDedicatedLeaderSize)
    return false;
  return can_solve(context_.membership, node_name, run_.get_problem());
}

// The members to keep, ready ones first.
std::vector<const GangRecruiter::Member*> GangRecruiter::rank_members(int size) const {
  std::vector<const Member*> members;
  for (const Report::State state : {Report::STATE_READY, Report::STATE_QUEUED}) {
    for (const Member& member : members_) {
      if (member.state == state && std::ssize(members) < size &&
          is_usable(member.node_name, size)) {
        members.push_back(&member);
      }
    }
  }
  return members;
}

std::vector<GangMemberAddress> GangRecruiter::choose_ready_members(int size) const {
  std::vector<const Member*> members = rank_members(size);
  std::erase_if(members, [](const Member* member) { return member->state != Report::STATE_READY; });
  const bool has_speeds = std::ranges::all_of(members, [](const Member* member) {
    return member->solve_time_ratio >= 1 && std::isfinite(member->solve_time_ratio);
  });
  std::vector<GangMemberAddress> addresses;
  addresses.reserve(members.size());
  for (const Member* member : members) {
    addresses.push_back({context_.membership.find(member->node_name)->process().address(),
                         member->member_id, has_speeds ? 1 / member->solve_time_ratio : 1});
  }
  // Consecutive members get adjacent tiles, whose halos then stay within a node.
  std::ranges::stable_sort(addresses, {}, &GangMemberAddress::node_address);
  return addresses;
}

void GangRecruiter::resize(int size, const std::vector<GangMemberAddress>& busy_members) {
  std::erase_if(members_, [&](const Member& member) {
    return !context_.membership.is_alive(member.node_name) ||
           context_.runtime.has_elapsed(member.reported_at, kMemberLeaseTimeout);
  });
  std::set<GangMemberId> surplus_ids;
  for (const Member& member : members_) surplus_ids.insert(member.member_id);
  for (const Member* member : rank_members(size)) surplus_ids.erase(member->member_id);
  const size_t missing_count = size - (members_.size() - surplus_ids.size());
  for (const GangMemberAddress& member : busy_members) surplus_ids.erase(member.member_id);
  for (const GangMemberId member_id : surplus_ids) release_member(member_id);

  if (missing_count == 0 || !context_.runtime.has_elapsed(exhausted_at_, kTickPeriod)) return;
  std::erase_if(avoidance_end_times_,
                [&](const auto& entry) { return entry.second <= context_.runtime.get_time(); });
  std::vector<std::string> names = list_candidates(size);
  if (names.size() < missing_count) exhausted_at_ = context_.runtime.get_time();
  names.resize(std::min(names.size(), missing_count));
  for (const std::string& name : names) recruit_member(name);
}

// Halos and gathers are not relayed.
bool GangRecruiter::has_broken_link(const pb::Member& node) const {
  const pb::LoadSample sample = loads_.get_sample(node);
  return std::ranges::any_of(sample.unreachable_names(), [&](const std::string& name) {
    return name == context_.runtime.get_name() ||
           std::ranges::count(members_, name, &Member::node_name) > 0;
  });
}

// One name for each slot that seems free of gangs, best first.
std::vector<std::string> GangRecruiter::list_candidates(int size) const {
  const pb::Member& self = context_.membership.get_self();
  std::vector<std::tuple<double, bool, int, bool, uint64_t, std::string>> slots;
  for (const pb::Member* node : context_.membership.get_roster()) {
    const std::string& name = node->name();
    const int free_count = demands_.count_free_slots(*node, run_.get_id());
    if (free_count <= 0 || avoidance_end_times_.contains(name) || !is_usable(name, size) ||
        context_.late_nodes.contains(name) || has_broken_link(*node)) {
      continue;
    }
    // Tiles are weighted by speed, but a single member sets the pace. Steps of 20% hide noise.
    const double ratio = loads_.get_sample(*node).solve_time_ratio();
    const double speed_rank = size == 1 && ratio > 1 ? std::floor(5 * (ratio - 1)) : 0;
    for (int count = std::ranges::count(members_, name, &Member::node_name);
         count < std::min(free_count, size); ++count) {
      slots.emplace_back(speed_rank, node != &self, -free_count,
                         node->process().failure_domain() != self.process().failure_domain(),
                         compute_hash(name, compute_hash(run_.get_id())), name);
    }
  }
  std::ranges::sort(slots);
  std::vector<std::string> names;
  names.reserve(slots.size());
  for (auto& slot : slots) names.push_back(std::get<std::string>(std::move(slot)));
  return names;
}

void GangRecruiter::recruit_member(const std::string& node_name) {
  const GangMemberId member_id = context_.runtime.generate_id();
  // Without a timing, only the number of refusals can tell that no slot is idle.
  const double solve_us =
      std::max<double>(run_.estimate_fine_solve_us(),
                       refusal_count_ * context_.runtime.get_duration(kRetryPeriod).count());
  const Instant now = context_.runtime.get_time();
  members_.push_back({member_id, node_name, now, now});
  pb::Envelope message = run_.make_envelope(0);
  message.mutable_recruit_request()->set_member_id(member_id);
  message.mutable_recruit_request()->set_max_queue_delay_us(
      static_cast<int64_t>(std::min(refusal_count_ * kQueueDelayPerRefusal * solve_us, 1e15)));
  const auto handle_reply = [this, member_id](const pb::Envelope* reply) {
    Report report = reply ? reply->member_report() : Report();
    report.set_member_id(member_id);
    handle_report(report);
  };
  context_.messenger.call(node_name, std::move(message), guard_.wrap(handle_reply));
}

void GangRecruiter::release_member(GangMemberId member_id) {
  const auto member = std::ranges::find(members_, member_id, &Member::member_id);
  context_.messenger.send(member->node_name, make_member_lease(member_id, /*is_needed=*/false));
  if (member->state == Report::STATE_LEAVING) avoid_node(member->node_name, kFailureAvoidanceTime);
  members_.erase(member);
}

void GangRecruiter::reject_member(GangMemberId member_id) {
  const auto member = std::ranges::find(members_, member_id, &Member::member_id);
  if (member == members_.end()) return;
  avoid_node(member->node_name, kFailureAvoidanceTime);
  release_member(member_id);
}

void GangRecruiter::avoid_node(const std::string& node_name, Intervals duration) {
  avoidance_end_times_[node_name] =
      context_.runtime.get_time() + context_.runtime.get_duration(duration);
}

bool GangRecruiter::handle_report(const Report& report) {
  const auto member = std::ranges::find(members_, report.member_id(), &Member::member_id);
  if (member == members_.end()) return false;
  member->reported_at = context_.runtime.get_time();
  member->solve_time_ratio = report.solve_time_ratio();
  if (!std::exchange(member->is_behind_task, report.is_behind_task()) && report.is_behind_task()) {
    change_call_.request();
  }
  // A member never returns to the queue, so such a report is a stale one.
  if (report.state() == member->state || report.state() == Report::STATE_QUEUED) return true;
  change_call_.request();
  if (report.state() == Report::STATE_READY || report.state() == Report::STATE_LEAVING) {
    refusal_count_ /= 2;
    member->state = report.state();
    return true;
  }
  ++refusal_count_;
  avoid_node(member->node_name, kRefusalAvoidanceTime);
  members_.erase(member);
  return false;
}

}  // namespace parareal
