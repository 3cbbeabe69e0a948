#include "protocol/gangs/slot_lease_table.h"

#include <algorithm>
#include <tuple>

#include "protocol/placement/placement.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

using Report = pb::MemberReport;

// The time in which the ledger frees a slot for a new task.
constexpr Intervals kReclaimDelay{2};
// Renewals are most of a leader's messages, and its whole gang waits while it handles them.
constexpr Intervals kRenewalPeriod{kMemberLeaseTimeout.count / 3};

}  // namespace

SlotLeaseTable::SlotLeaseTable(NodeContext& context, RunDirectory& runs, const SlotLedger& ledger,
                               Scheduler& scheduler)
    : context_(context),
      runs_(runs),
      ledger_(ledger),
      scheduler_(scheduler),
      update_call_(context.runtime, [this] { update_leases(); }) {
  context.messenger.set_run_handler(pb::Envelope::kRecruitRequest,
                                    std::bind_front(&SlotLeaseTable::handle_recruit_request, this));
  context.messenger.set_handler(pb::Envelope::kMemberLease,
                                std::bind_front(&SlotLeaseTable::handle_lease, this));
}

void SlotLeaseTable::handle_member_ready(GangMemberId member_id) {
  const auto lease = leases_.find(member_id);
  if (lease == leases_.end()) return;
  lease->second.has_model = true;
  request_update();
}

void SlotLeaseTable::handle_member_failed(GangMemberId member_id, const std::string& message) {
  const auto lease = leases_.find(member_id);
  if (lease != leases_.end())
    scheduler_.handle_failed(lease->second.task_id, TaskFailure::kWorkerDied, message);
}

void SlotLeaseTable::update_leases() {
  if (leases_.empty()) return;
  const std::set<GangMemberId> reclaimed_ids = choose_reclaimed_members();
  for (auto& [member_id, lease] : leases_) {
    const bool has_changed = update_report(lease, reclaimed_ids.contains(member_id));
    const Intervals period =
        lease.confirmed_at >= lease.reported_at ? kRenewalPeriod : kRetryPeriod;
    if (context_.runtime.restart_if_elapsed(lease.reported_at, period) || has_changed)
      context_.messenger.send(lease.leader_name, make_report_message(lease));
  }
  std::erase_if(leases_, [](const auto& entry) {
    return entry.second.report.state() == Report::STATE_ENDED;
  });
}

Report::State SlotLeaseTable::advance_lease(Lease& lease) {
  if (context_.runtime.has_elapsed(lease.confirmed_at, kMemberLeaseTimeout))
    return Report::STATE_ENDED;
  const bool is_new = lease.task_id == 0;
  if (is_new) {
    if (!lease.run->fetch_job(lease.leader_name, update_call_)) {
      // The leader would await this member instead of recruiting one that can store the inputs.
      const bool lacks_space = lease.run->has_definition() && lease.run->lacks_space_for_input();
      return lacks_space ? Report::STATE_ENDED : Report::STATE_QUEUED;
    }
    ScheduledTask task;
    task.run = lease.run;
    task.member_id = lease.report.member_id();
    task.gang_end_index = lease.report.role().end_index();
    task.is_stealable = false;
    task.handler = [](const TaskOutcome&) {};
    lease.task_id = scheduler_.submit(std::move(task));
  }
  const ScheduledTask* task = scheduler_.find_task(lease.task_id);
  if (!task) return Report::STATE_ENDED;
  if (task->has_started()) return lease.has_model ? Report::STATE_READY : Report::STATE_STARTING;
  // The other gangs may keep their memory for hours.
  lease.report.set_lacks_memory(scheduler_.count_missing_memory_bytes(*task) > 0);
  const bool is_refused =
      lease.report.lacks_memory() ||
      (is_new && scheduler_.estimate_queue_delay(*task) > lease.max_queue_delay);
  return is_refused ? Report::STATE_ENDED : Report::STATE_QUEUED;
}

bool SlotLeaseTable::update_report(Lease& lease, bool is_reclaimed) {
  Report& report = lease.report;
  const auto get_flags = [&] {
    return std::tuple(report.state(), report.is_waiting_for_slot(), report.is_reclaimed());
  };
  const auto previous_flags = get_flags();
  report.set_state(advance_lease(lease));
  if (report.state() == Report::STATE_ENDED) scheduler_.cancel(lease.task_id);
  const ScheduledTask* task = scheduler_.find_task(lease.task_id);
  report.set_is_waiting_for_slot(task && !task->has_started() &&
                                 scheduler_.estimate_queue_delay(*task) > Duration(0));
  report.set_is_reclaimed(is_reclaimed);
  report.set_solve_time_ratio(scheduler_.get_measured_solve_time_ratio());
  return get_flags() != previous_flags;
}

pb::Envelope SlotLeaseTable::make_report_message(const Lease& lease) const {
  pb::Envelope message = lease.run->make_envelope(0);
  *message.mutable_member_report() = lease.report;
  return message;
}

bool SlotLeaseTable::can_run_elsewhere(const ScheduledTask& task) const {
  const Membership& membership = context_.membership;
  const Duration waiting_time = context_.runtime.get_time() - task.submitted_at;
  // Of the chain's tasks, only coarse solves are delegated.
  if (task.is_chain() && !task.is_chain_solve()) return false;
  // The ledger may name a slot that never takes the task.
  if (!task.can_move() || waiting_time > get_stall_timeout(context_.runtime, *task.run))
    return false;
  return std::ranges::any_of(ledger_.list_free_nodes(), [&](const pb::Member* node) {
    return node != &membership.get_self() &&
           ledger_.count_free_slots(*node) >= task.get_slot_count() &&
           can_solve(membership, node->name(), task.job->problem());
  });
}

std::set<GangMemberId> SlotLeaseTable::choose_reclaimed_members() const {
  const auto get_rank = [](const ScheduledTask* task) { return task->get_rank(); };
  const int unreserved_count = scheduler_.get_unreserved_slot_count();
  const ScheduledTask* waiting_task = nullptr;
  std::vector<const ScheduledTask*> members;
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (task.is_member()) {
      members.push_back(&task);
    } else if (!task.needs_idle_slot() && task.state != ScheduledTask::State::kRunning &&
               task.state != ScheduledTask::State::kDelegated &&
               context_.runtime.has_elapsed(task.submitted_at, kReclaimDelay) &&
               (!waiting_task || get_rank(&task) < get_rank(waiting_task)) &&
               (task.get_slot_count() > unreserved_count ||
                scheduler_.count_missing_memory_bytes(task) > 0) &&
               !can_run_elsewhere(task)) {
      waiting_task = &task;
    }
  }
  if (!waiting_task) return {};
  std::erase_if(members, [&](auto* member) { return get_rank(member) < get_rank(waiting_task); });
  std::ranges::stable_sort(members, {}, [&](const ScheduledTask* member) {
    return std::pair(-get_rank(member), member->has_started());
  });
  std::set<GangMemberId> member_ids;
  // Only the last member of a gang frees its memory.
  int64_t missing_bytes = scheduler_.count_missing_memory_bytes(*waiting_task);
  for (const ScheduledTask* member : members) {
    if (missing_bytes <= 0 || !member->has_started() || member_ids.contains(member->member_id))
      continue;
    missing_bytes -= scheduler_.get_memory_bytes(*member);
    for (const ScheduledTask* other : members) {
      if (other->get_gang() == member->get_gang()) member_ids.insert(other->member_id);
    }
  }
  const int missing_count = waiting_task->get_slot_count() - unreserved_count;
  if (missing_bytes > 0 || missing_count > std::ssize(members)) return {};
  for (const ScheduledTask* member : members) {
    if (std::ssize(member_ids) < missing_count) member_ids.insert(member->member_id);
  }
  return member_ids;
}

void SlotLeaseTable::handle_recruit_request(const pb::Envelope& message) {
  const pb::RecruitRequest& request = message.recruit_request();
  const GangMemberId member_id = request.member_id();
  pb::Envelope reply;
  if (member_id != 0 && context_.is_ready &&
      context_.runtime.get_environment().get_gang_environment() &&
      (leases_.contains(member_id) ||
       (std::ssize(leases_) < context_.runtime.get_config().solve_slot_count &&
        !scheduler_.is_testing_node(runs_.get_run(message.run_id()).get())))) {
    Lease& lease = leases_[member_id];
    lease.run = runs_.get_run(message.run_id());
    lease.run->merge_progress(message.progress());
    lease.leader_name = message.sender().name();
    lease.max_queue_delay = Duration(request.max_queue_delay_us());
    lease.reported_at = lease.confirmed_at = context_.runtime.get_time();
    lease.report.set_member_id(member_id);
    *lease.report.mutable_role() = request.role();
    update_report(lease, lease.report.is_reclaimed());
    reply = make_report_message(lease);
    if (lease.report.state() == Report::STATE_ENDED) leases_.erase(member_id);
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

void SlotLeaseTable::handle_lease(const pb::Envelope& message) {
  const auto lease = leases_.find(message.member_lease().member_id());
  if (lease == leases_.end()) return;
  lease->second.confirmed_at = context_.runtime.get_time();
  if (message.member_lease().has_solved() && lease->second.has_model)
    context_.health.record_fine_solve(get_model_id(lease->second.run->get_problem()));
  if (message.member_lease().is_needed()) return;
  scheduler_.record_solve_time_ratio(message.member_lease().solve_time_ratio());
  scheduler_.cancel(leases_.extract(lease).mapped().task_id);
}

}  // namespace parareal
