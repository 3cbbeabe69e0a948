#include "protocol/gangs/leader_host.h"

#include "protocol/placement/placement.h"

namespace parareal {

LeaderHost::LeaderHost(const LeaderServices& services)
    : services_(services), context_(services.context) {
  context_.messenger.set_run_handler(pb::Envelope::kSweepRequest,
                                     std::bind_front(&LeaderHost::handle_sweep_request, this));
  context_.messenger.set_run_handler(pb::Envelope::kMemberReport,
                                     std::bind_front(&LeaderHost::handle_member_report, this));
  services.demands.set_listener([this] { handle_tick(); });
}

std::string LeaderHost::find_leader(const std::shared_ptr<Run>& run, int slice_index,
                                    const std::string& silent_name) {
  const std::string& own_name = context_.runtime.get_name();
  const pb::RunDemand* demand = services_.demands.find(run->get_id());
  if (demand && demand->leader_name() != own_name && demand->leader_name() != silent_name &&
      can_solve(context_.membership, demand->leader_name(), run->get_problem())) {
    return demand->leader_name();
  }
  remove_former_leaders();
  leaders_.try_emplace(run->get_id(), services_, run, slice_index);
  return own_name;
}

void LeaderHost::handle_tick() {
  remove_former_leaders();
  for (auto& [run_id, leader] : leaders_) leader.request_advance();
}

void LeaderHost::handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                                      const GangTiming& timing) {
  for (const pb::Blob& output : result.outputs()) services_.blobs.handle_added(output.digest());
  if (RunLeader* leader = find_attempt(attempt_id)) leader->handle_result(result, timing);
}

void LeaderHost::handle_failed(GangAttemptId attempt_id, const GangFailure& failure) {
  if (RunLeader* leader = find_attempt(attempt_id)) leader->handle_failure(failure);
}

RunLeader* LeaderHost::find_attempt(GangAttemptId attempt_id) {
  for (auto& [run_id, leader] : leaders_) {
    if (leader.get_attempt_id() == attempt_id) return &leader;
  }
  return nullptr;
}

void LeaderHost::remove_former_leaders() {
  for (auto& [run_id, leader] : leaders_) {
    if (!leader.is_current()) leader.dissolve_gang();
  }
  std::erase_if(leaders_, [](const auto& entry) { return !entry.second.is_current(); });
}

void LeaderHost::handle_sweep_request(const pb::Envelope& message) {
  const auto leader = leaders_.find(message.run_id());
  if (leader != leaders_.end() && leader->second.is_current())
    return leader->second.handle_request(message);
  // The sender has missed a takeover.
  services_.demands.send_demand(message.run_id(), message.sender().name());
}

void LeaderHost::handle_member_report(const pb::Envelope& message) {
  const auto leader = leaders_.find(message.run_id());
  const bool is_needed = leader != leaders_.end() && leader->second.handle_member_report(message);
  if (message.member_report().state() == pb::MemberReport::STATE_ENDED) return;
  context_.messenger.send(message.sender().name(),
                          make_member_lease(message.member_report().member_id(), is_needed));
}

}  // namespace parareal
