#include "protocol/execution/task_executor.h"

#include "common/check.h"
#include "common/large_blob.h"
#include "protocol/placement/placement.h"
#include "protocol/scheduling/task_delegator.h"

namespace parareal {
namespace {

using Activity = pb::SliceActivity;
using Reply = pb::SweepReply;

// A gang of one slot gains only by working ahead, so the last tasks of a sweep do without it. At
// the end of the run they do not, since the gang would await them while it holds the slot that they
// need.
constexpr int kUnsplitTailCount = 3;
// Less work does not pay for a gang of its own.
constexpr Intervals kMinSegmentTime{2};

// A longer solve gains more by moving to fast and idle nodes than by staying with its input. A
// coarse chain shares the cluster with solves, which its gang cannot preempt.
bool should_keep_state_resident(const NodeContext& context, const Run& run, const pb::Task& task) {
  const double max_solve_time_per_hop = task.kind() == pb::TASK_KIND_FINE ? 5 : 1;
  const double ratio =
      task.kind() == pb::TASK_KIND_FINE ? 1 : run.get_problem().scheme().predicted_chain_ratio();
  const double solve_us = ratio * run.estimate_fine_solve_us();
  // A gang holds several copies of an array. A command model has files, and a large state is held
  // only once.
  return solve_us > 0 && run.get_problem().slots_per_solve() <= 1 &&
         !has_command_model(run.get_problem()) && !is_large_blob(run.get_state_size_bytes()) &&
         solve_us <
             max_solve_time_per_hop * estimate_delegation_cost(context, run.get_problem()).count();
}

bool has_moved_after_stall(const Membership& membership, Run& run, int slice_index) {
  const auto has_stalled = [&](const pb::Member* member) {
    const pb::DeclinedSlice* decline = find_declined_slice(*member, run.get_id(), slice_index);
    return decline && !decline->stall_cause().empty();
  };
  return run.is_substitute(slice_index) && std::ranges::any_of(membership.get_nodes(), has_stalled);
}

pb::GangRole get_gang_role(const TaskSequence& sequence) {
  pb::GangRole role;
  if (!sequence.segment_begin_index) return role;
  role.set_begin_index(*sequence.segment_begin_index);
  role.set_end_index(sequence.end_index);
  return role;
}

}  // namespace

void TaskExecution::advance(const TaskConditions& conditions) {
  Scheduler& scheduler = executor_.scheduler;
  Run& run = *request_.run;
  const int slice_index = request_.task.slice_index();
  // A stalled slice's gang may be the cause, so the next owner does without it. For the former
  // owner, a late gang continues like its hedge.
  const bool may_request =
      conditions.may_start ? !has_moved_after_stall(executor_.context.membership, run, slice_index)
                           : has_gang_ && has_plain_task() && !run.is_slice_saved(slice_index);
  has_gang_ = false;
  answer_ =
      may_request && !conditions.is_repair ? request_from_gang(conditions.sequence) : GangAnswer();
  const bool is_hedge = answer_.state == Reply::STATE_LATE;
  const bool needs_plain_task = !has_gang_ || is_hedge;
  if (const ScheduledTask* task = scheduler.find_task(task_id_)) {
    // A plain task that has started gives way only to a gang that is at work and should be faster.
    // It does so once, since a gang that keeps failing would cancel it at each attempt.
    const bool is_overtaken =
        answer_.result || (is_advancing() && !task->is_hedge && !has_discarded_work_ &&
                           (answer_.gang_size > 1 || !task->has_started()));
    // A queued task would count as load, and keep this node from taking other runs' tasks.
    const bool is_withdrawn =
        task->state == ScheduledTask::State::kQueued && scheduler.is_paused(run);
    if (is_overtaken || is_withdrawn) {
      has_discarded_work_ |= task->has_started();
      scheduler.cancel(std::exchange(task_id_, 0));
    } else {
      // Later tasks that hang leave no idle slot, and keep the run's new members from starting.
      const bool is_starved = task->is_hedge && answer_.gang_size == 0 && task->is_frontier() &&
                              scheduler.may_have_hung_task(run);
      if (is_starved || (task->is_hedge && !has_gang_)) scheduler.promote_hedge(task_id_);
      scheduler.set_gang_progress(task_id_, answer_.has_recent_progress);
      scheduler.set_repair(task_id_, conditions.is_repair);
    }
  }
  if (answer_.result) {
    request_.handler({.result = answer_.result, .thief_name = {}, .message = {}});
  } else if (needs_plain_task && !task_id_ && conditions.may_start && conditions.may_run_here) {
    submit_plain_task(conditions, is_hedge);
  }
}

std::optional<TaskSequence> TaskExecution::choose_gang_sequence(
    const std::optional<TaskSequence>& requested) const {
  const Run& run = *request_.run;
  const pb::Task& task = request_.task;
  const int index = task.slice_index();
  const bool is_replay = run.is_slice_saved(index);
  if (get_max_split_count(*run.get_job(), task.kind(), task.solver_index()) == 1) {
    // The chain's gang is kept for the tasks that can use all its slots.
    if (is_replay || !requested || requested->segment_begin_index ||
        get_max_split_count(*run.get_job(), pb::TASK_KIND_FINE, 0) > 1 ||
        !should_keep_state_resident(executor_.context, run, task)) {
      return std::nullopt;
    }
    const bool ends_run = task.kind() == pb::TASK_KIND_FINE &&
                          requested->end_index == run.get_problem().slice_count();
    return TaskSequence{std::nullopt, requested->end_index - (ends_run ? 0 : kUnsplitTailCount)};
  }
  if (!requested && task.kind() != pb::TASK_KIND_FINE) return std::nullopt;
  if (is_replay) {
    // The segment's gang may have ended. The next slice may have its copies, so the chain's gang
    // does not work ahead, and has nothing to do before the input is here.
    if (!executor_.blobs.contains(task.inputs(0).digest())) return std::nullopt;
    return TaskSequence{std::nullopt, index + 1};
  }
  const TaskSequence sequence = requested.value_or(TaskSequence{index, index + 1});
  if (!sequence.segment_begin_index ||
      executor_.ledger.find(GangKey(run.get_id(), get_gang_role(sequence)))) {
    return sequence;
  }
  const Duration time = (sequence.end_index - index) * get_recent_solve_time(run);
  const bool is_short =
      time > Duration(0) && time < executor_.context.runtime.get_duration(kMinSegmentTime);
  const bool is_single_task = sequence.end_index == *sequence.segment_begin_index + 1;
  if (task_id_ || is_short ||
      (is_single_task && !executor_.ledger.has_slots_to_split_tasks(run.get_id()))) {
    return std::nullopt;
  }
  return sequence;
}

GangAnswer TaskExecution::request_from_gang(const std::optional<TaskSequence>& requested) {
  NodeContext& context = executor_.context;
  Run& run = *request_.run;
  const int slice_index = request_.task.slice_index();
  const std::optional<TaskSequence> sequence = choose_gang_sequence(requested);
  if (!sequence || sequence->end_index <= slice_index ||
      !context.runtime.get_environment().get_gang_environment() ||
      !can_solve(context.membership, context.runtime.get_name(), run.get_problem()) ||
      executor_.ledger.is_obsolete(GangKey(run.get_id(), get_gang_role(*sequence)))) {
    return {};
  }
  pb::SweepRequest request;
  *request.mutable_task() = request_.task;
  *request.mutable_role() = get_gang_role(*sequence);
  request.set_sweep_end_index(sequence->end_index);
  request.set_has_input(executor_.blobs.contains(request_.task.inputs(0).digest()));
  executor_.leaders.announce_run(request_.run, slice_index);
  GangAnswer answer = executor_.gangs.request_task(request_.run, request, advance_call_);
  has_gang_ = answer.state != Reply::STATE_DECLINED;
  return answer;
}

void TaskExecution::submit_plain_task(const TaskConditions& conditions, bool is_hedge) {
  CHECK(task_id_ == 0, "run_id={} slice_index={} would get a second plain task beside task_id={}",
        request_.run->get_id(), request_.task.slice_index(), task_id_);
  executor_.leaders.announce_run(request_.run, request_.task.slice_index());
  ScheduledTask task;
  task.run = request_.run;
  task.task = request_.task;
  task.is_hedge = is_hedge;
  task.is_repair = conditions.is_repair;
  task.is_stealable = !conditions.is_repair && !is_hedge;
  task.can_be_hedged = true;
  task.sequential_work = conditions.sequential_work;
  task.earlier_solve_count = conditions.earlier_solve_count;
  // The destructor cancels the task.
  task.handler = [this](const TaskOutcome& outcome) {
    task_id_ = 0;
    request_.handler(outcome);
  };
  task_id_ = executor_.scheduler.submit(std::move(task));
}

void TaskExecution::describe_phase(Activity& activity) const {
  const ScheduledTask* task = executor_.scheduler.find_task(task_id_);
  if (!has_gang_ && !task) return;
  activity.set_gang_size(answer_.gang_size);
  const bool is_gang_queued = answer_.state == Reply::STATE_QUEUED;
  if (is_gang_queued && !executor_.blobs.contains(request_.task.inputs(0).digest())) return;
  if (task ? task->is_waiting_for_slot() && answer_.gang_size == 0 : is_gang_queued) {
    activity.set_phase(Activity::PHASE_QUEUED);
    activity.set_blocking_run_id(executor_.ledger.find_blocking_run(
        request_.run->get_id(), request_.run->get_precedence().get_rank()));
  } else {
    activity.set_phase(!has_gang_ && task->is_chain() ? Activity::PHASE_CORRECTING
                                                      : Activity::PHASE_SOLVING);
  }
}

}  // namespace parareal
