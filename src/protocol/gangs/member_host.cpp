#include "protocol/gangs/member_host.h"

#include <algorithm>

namespace parareal {
namespace {

using Report = pb::MemberReport;

// A task that needs this node, or for which a chain waits, gets a slot back after this long.
constexpr Intervals kStarvationTimeout{2};
// A solve that any node could steal waits for this many fine solves more.
constexpr int kStarvationSolveCount = 4;

}  // namespace

MemberHost::MemberHost(NodeContext& context, RunDirectory& runs, Scheduler& scheduler)
    : context_(context),
      runs_(runs),
      scheduler_(scheduler),
      update_call_(context.runtime, [this] { update(); }) {
  context.messenger.set_run_handler(pb::Envelope::kRecruitRequest,
                                    std::bind_front(&MemberHost::handle_recruit_request, this));
  context.messenger.set_handler(pb::Envelope::kMemberLease,
                                std::bind_front(&MemberHost::handle_lease, this));
}

void MemberHost::handle_member_failed(GangMemberId member_id, const std::string& message) {
  const auto member = members_.find(member_id);
  if (member != members_.end())
    scheduler_.handle_failed(member->second.task_id, TaskFailure::kWorkerDied, message);
}

void MemberHost::update() {
  for (auto& [member_id, member] : members_) {
    const Report::State state = advance_member(member_id, member);
    const bool has_changed = std::exchange(member.state, state) != state;
    if (state == Report::STATE_ENDED) scheduler_.cancel(member.task_id);
    if (context_.runtime.restart_if_elapsed(member.reported_at, kRetryPeriod) || has_changed) {
      context_.messenger.send(member.leader_name, make_report(member_id, member));
    }
  }
  std::erase_if(members_,
                [](const auto& entry) { return entry.second.state == Report::STATE_ENDED; });
}

Report::State MemberHost::advance_member(GangMemberId member_id, Member& member) {
  if (context_.runtime.has_elapsed(member.confirmed_at, kMemberLeaseTimeout))
    return Report::STATE_ENDED;
  if (member.task_id == 0) {
    if (!member.run->fetch_job(member.leader_name, update_call_)) return Report::STATE_QUEUED;
    ScheduledTask task;
    task.run = member.run;
    task.member_id = member_id;
    task.is_stealable = false;
    task.handler = [](const TaskOutcome&) {};
    member.task_id = scheduler_.submit(std::move(task));
    if (scheduler_.estimate_queue_delay(*scheduler_.find_task(member.task_id)) >
        member.max_queue_delay) {
      return Report::STATE_ENDED;
    }
  }
  const ScheduledTask* task = scheduler_.find_task(member.task_id);
  if (!task) return Report::STATE_ENDED;
  if (is_starving_task(*task))
    return task->has_started() ? Report::STATE_LEAVING : Report::STATE_ENDED;
  return task->has_started() ? Report::STATE_READY : Report::STATE_QUEUED;
}

bool MemberHost::is_starving_task(const ScheduledTask& member) const {
  const int unreserved_count = scheduler_.get_unreserved_slot_count();
  return std::ranges::any_of(scheduler_.get_tasks(), [&](const auto& entry) {
    const ScheduledTask& task = entry.second;
    if (task.is_member() || task.is_hedge || task.is_repair ||
        task.get_slot_count() <= unreserved_count || task.state == ScheduledTask::State::kRunning ||
        task.state == ScheduledTask::State::kDelegated ||
        get_priority_rank(task.job->priority()) > get_priority_rank(member.job->priority())) {
      return false;
    }
    const bool can_wait = task.is_stealable && !task.is_chain();
    return context_.runtime.has_elapsed(task.submitted_at + can_wait * kStarvationSolveCount *
                                                                task.estimate_fine_solve_time(),
                                        kStarvationTimeout) &&
           (!can_wait || task.run->estimate_fine_solve_us() > 0);
  });
}

pb::Envelope MemberHost::make_report(GangMemberId member_id, const Member& member) const {
  pb::Envelope message = member.run->make_envelope(0);
  Report& report = *message.mutable_member_report();
  report.set_member_id(member_id);
  report.set_state(member.state);
  const ScheduledTask* task = scheduler_.find_task(member.task_id);
  report.set_is_behind_task(task && !task->has_started() &&
                            scheduler_.estimate_queue_delay(*task) > Duration(0));
  report.set_solve_time_ratio(scheduler_.get_measured_solve_time_ratio());
  return message;
}

void MemberHost::handle_recruit_request(const pb::Envelope& message) {
  const GangMemberId member_id = message.recruit_request().member_id();
  pb::Envelope reply;
  if (member_id != 0 && context_.is_ready &&
      context_.runtime.get_environment().get_gang_environment() &&
      (members_.contains(member_id) ||
       std::ssize(members_) < context_.runtime.get_config().solve_slot_count)) {
    Member& member = members_[member_id];
    member.run = runs_.get_run(message.run_id());
    member.run->merge_progress(message.progress());
    member.leader_name = message.sender().name();
    member.max_queue_delay = Duration(message.recruit_request().max_queue_delay_us());
    member.reported_at = member.confirmed_at = context_.runtime.get_time();
    member.state = advance_member(member_id, member);
    reply = make_report(member_id, member);
    if (member.state == Report::STATE_ENDED)
      scheduler_.cancel(members_.extract(member_id).mapped().task_id);
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

void MemberHost::handle_lease(const pb::Envelope& message) {
  const auto member = members_.find(message.member_lease().member_id());
  if (member == members_.end()) return;
  member->second.confirmed_at = context_.runtime.get_time();
  if (!message.member_lease().is_needed())
    scheduler_.cancel(members_.extract(member).mapped().task_id);
}

}  // namespace parareal
