#include "protocol/gangs/leader_table.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {

LeaderTable::LeaderTable(const LeaderServices& services)
    : services_(services), context_(services.context) {
  context_.messenger.set_run_handler(pb::Envelope::kSweepRequest,
                                     std::bind_front(&LeaderTable::handle_sweep_request, this));
  context_.messenger.set_run_handler(pb::Envelope::kMemberReport,
                                     std::bind_front(&LeaderTable::handle_member_report, this));
  services.ledger.set_listener([this] { handle_tick(); });
}

std::string LeaderTable::find_leader(const std::shared_ptr<Run>& run, const GangKey& key,
                                     int slice_index, const std::string& silent_name) {
  const std::string& own_name = context_.runtime.get_name();
  const pb::SlotDemand* demand = services_.ledger.find(key);
  const auto can_lead = [&](const std::string& name) {
    const Membership& membership = context_.membership;
    return can_solve(membership, name, run->get_problem()) ||
           (membership.is_alive(name) && membership.find(name)->process().is_leaving());
  };
  if (demand && demand->leader_name() != own_name && demand->leader_name() != silent_name &&
      !demand->has_resignation() && can_lead(demand->leader_name())) {
    return demand->leader_name();
  }
  remove_former_leaders();
  if (demand && demand->has_resignation()) leaders_.erase(key);
  leaders_.try_emplace(key, services_, run, key, slice_index);
  return own_name;
}

void LeaderTable::announce_run(const std::shared_ptr<Run>& run, int slice_index) {
  const GangKey key(run->get_id());
  if (!services_.ledger.is_obsolete(key)) find_leader(run, key, slice_index);
}

bool LeaderTable::has_acting_leader() const {
  return !std::ranges::all_of(leaders_,
                              [](const auto& entry) { return entry.second.has_resigned(); });
}

void LeaderTable::handle_tick() {
  remove_former_leaders();
  for (auto& [key, leader] : leaders_) leader.request_advance();
}

void LeaderTable::handle_activity(GangAttemptId attempt_id, const GangActivity& activity) {
  if (GangLeader* leader = find_attempt(attempt_id)) leader->handle_activity(activity);
}

void LeaderTable::handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                                       const GangTiming& timing) {
  for (const pb::Blob& output : result.outputs()) services_.blobs.handle_added(output.digest());
  if (GangLeader* leader = find_attempt(attempt_id)) leader->handle_result(result, timing);
}

void LeaderTable::handle_failed(GangAttemptId attempt_id, const GangFailure& failure) {
  if (GangLeader* leader = find_attempt(attempt_id)) leader->handle_failure(failure);
}

GangLeader* LeaderTable::find_attempt(GangAttemptId attempt_id) {
  for (auto& [key, leader] : leaders_) {
    if (leader.get_attempt_id() == attempt_id) return &leader;
  }
  return nullptr;
}

void LeaderTable::remove_former_leaders() {
  for (auto& [key, leader] : leaders_) {
    if (!leader.is_current()) leader.dissolve_gang();
  }
  std::erase_if(leaders_, [](const auto& entry) { return !entry.second.is_current(); });
}

void LeaderTable::handle_sweep_request(const pb::Envelope& message) {
  const GangKey key(message.run_id(), message.sweep_request().role());
  const auto leader = leaders_.find(key);
  if (leader != leaders_.end() && leader->second.is_current())
    return leader->second.handle_request(message);
  // The sender has missed a takeover.
  services_.ledger.send_demand(key, message.sender().name());
}

void LeaderTable::handle_member_report(const pb::Envelope& message) {
  const auto leader = leaders_.find(GangKey(message.run_id(), message.member_report().role()));
  const bool is_needed = leader != leaders_.end() && leader->second.handle_member_report(message);
  if (message.member_report().state() == pb::MemberReport::STATE_ENDED) return;
  context_.messenger.send(message.sender().name(),
                          make_member_lease(message.member_report().member_id(), is_needed));
}

}  // namespace parareal
