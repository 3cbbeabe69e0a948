#include "simulator/simulated_gangs.h"

#include "simulator/simulated_attempt.h"

namespace parareal::simulator {

void SimulatedGangs::handle_crash() {
  while (!gangs_.empty()) end_gang(gangs_.begin()->first);
  members_.clear();
  idle_worker_counts_.clear();
}

void SimulatedGangs::start_member(GangMemberId member_id, const std::string& run_id,
                                  const std::shared_ptr<const pb::Job>& job) {
  node_.loop_.log("{} starts member {:x} of run {}", node_.get_name(), member_id, run_id);
  node_.loop_.require(members_.try_emplace(member_id, Member{run_id}).second,
                      "environment: {} reuses member_id={}", node_.get_name(), member_id);
  node_.context_.gang_hosts[node_.config_.address] = this;
  if (node_.worker_defect_ == WorkerDefect::kCannotStart) return kill_member(member_id);
  int& idle_count = idle_worker_counts_[run_id];
  const Duration delay = idle_count > 0 ? Duration(0) : node_.get_model_costs(*job).create_duration;
  idle_count = std::max(0, idle_count - 1);
  node_.post(delay, [=, this] {
    if (!members_.contains(member_id)) return;
    members_.at(member_id).is_ready = true;
    node_.node_->handle_gang_member_ready(member_id);
  });
}

void SimulatedGangs::kill_member(GangMemberId member_id) {
  if (members_.erase(member_id) == 0) return;
  node_.post(node_.draw_notification_delay(), [=, this] {
    node_.node_->handle_gang_member_failed(member_id, "the worker was killed");
  });
}

void SimulatedGangs::stop_member(GangMemberId member_id) {
  node_.loop_.log("{} stops member {:x}", node_.get_name(), member_id);
  const auto entry = members_.extract(member_id);
  if (entry && entry.mapped().is_ready) ++idle_worker_counts_[entry.mapped().run_id];
  node_.processor_.cancel_task(member_id);
}

void SimulatedGangs::start_attempt(GangId gang_id, GangAttemptId attempt_id,
                                   const std::string& run_id,
                                   const std::shared_ptr<const pb::Job>& job,
                                   const std::vector<GangMemberAddress>& members) {
  Gang& gang = gangs_[gang_id];
  node_.loop_.require(!attempts_.contains(std::exchange(gang.last_attempt_id, attempt_id)),
                      "environment: {} has two attempts of gang_id={}", node_.get_name(), gang_id);
  if (!gang.driver) {
    gang.driver = std::make_shared<SimulatedDriver>(run_id, job, node_.get_model_costs(*job));
  }
  attempts_[attempt_id] = std::make_shared<SimulatedAttempt>(node_, attempt_id, gang.driver);
  attempts_[attempt_id]->connect_members(members);
}

void SimulatedGangs::submit_task(GangAttemptId attempt_id, const pb::Task& task,
                                 bool must_check_split) {
  attempts_.at(attempt_id)->submit_task(task, must_check_split);
}

void SimulatedGangs::end_attempt(GangAttemptId attempt_id) {
  if (const auto entry = attempts_.extract(attempt_id)) entry.mapped()->stop_members();
}

void SimulatedGangs::end_gang(GangId gang_id) {
  if (const auto entry = gangs_.extract(gang_id)) end_attempt(entry.mapped().last_attempt_id);
}

}  // namespace parareal::simulator
