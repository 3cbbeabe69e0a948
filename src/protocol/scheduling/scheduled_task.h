// A task in a node's scheduler, with its class and its expected durations.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "protocol/core/gang_environment.h"
#include "protocol/core/task_properties.h"
#include "protocol/runs/task_deadline.h"
#include "protocol/scheduling/policy.h"

namespace parareal {

// A chain solve is pushed to at most this many peers, one after another.
inline constexpr int kMaxPushCount = 3;

struct TaskOutcome {
  std::optional<pb::TaskResult> result;
  std::string thief_name;  // The node that has the outputs, unless they are here.
  // Without a result.
  TaskFailure failure = TaskFailure::kLocal;
  std::string message;
};

struct ScheduledTask {
  enum class State { kQueued, kRunning, kSuspended, kDelegated };

  std::shared_ptr<Run> run;
  pb::Task task;
  // Unless it is 0, this is a gang member, which has no `task` and runs until it is cancelled.
  GangMemberId member_id = 0;
  int gang_end_index = 0;  // Of a member's pb::GangRole. It tells the gangs of one run apart.
  // Called once, unless the task is cancelled.
  std::function<void(const TaskOutcome& outcome)> handler;
  bool is_stealable = true;
  bool can_be_hedged = false;
  bool is_hedge = false;    // It needs an idle slot.
  bool goes_first = false;  // Within its class.
  bool is_self_test = false;
  // Recomputes a lost copy, for which neither a client nor a run's progress waits.
  bool is_repair = false;
  // The work per slice that the run does sequentially, in fine steps; 0 if it is the fine solve.
  double sequential_work = 0;
  int node_slot_count = 0;         // That of count_solve_slots, once the task is submitted.
  int earlier_solve_count = 0;     // The slice's finished fine solves, if it is on this node.
  Duration earlier_queued_time{};  // On the node from which it was stolen.

  // Set by the Scheduler.
  State state = State::kQueued;
  // The task may be hung, and has had half of the time since its start.
  bool must_yield = false;
  bool has_yielded = false;
  // A repair that has found no idle slot, and preempts all but urgent tasks.
  bool is_promoted_repair = false;
  std::shared_ptr<const pb::Job> job;
  Instant submitted_at{};
  Instant started_at{};
  Instant resumed_at{};
  Duration earlier_active_time{};
  // The grants that were pushed to other nodes, whether they were accepted or not.
  int push_count = 0;
  int hedge_count = 0;
  // Of a hedge: its gang's latest SweepReply.has_recent_progress.
  bool has_gang_progress = false;
  bool is_waiting_on_thief = false;
  // Of a task that another node has finished. Beyond this active time, this node is faulty.
  std::optional<Duration> probe_end_time;
  // This node has since finished another fine solve of the model, so only this task is slow.
  bool is_probe_refuted = false;

  // Of a resident run's solve that this node has queued unasked, until its owner claims it.
  std::optional<Instant> claim_expiry_time;
  // Of such a solve that has finished. Its state is kDelegated, so that it holds no slot.
  std::optional<pb::TaskResult> unclaimed_result;

  bool is_unclaimed() const { return claim_expiry_time.has_value(); }
  bool is_member() const { return member_id != 0; }
  std::pair<const Run*, int> get_gang() const { return {run.get(), gang_end_index}; }
  // Whether the run's next saved slice, or an earlier one, needs the task.
  bool is_frontier() const {
    return !is_member() && task.slice_index() <= run->get_progress().saved_count();
  }
  // Whether the task preempts solves. Otherwise it is one.
  bool is_chain() const;
  // Unlike the other chain tasks, a coarse solve can be long enough to be worth a transfer.
  bool is_chain_solve() const { return is_chain() && task.kind() == pb::TASK_KIND_COARSE; }
  TaskClass get_class() const;
  // 0 for arithmetic.
  int get_slot_count() const;
  bool needs_idle_slot() const { return is_hedge || (is_repair && !is_promoted_repair); }
  // The run's, but a promoted repair ranks with the first runs of normal priority at least.
  int get_rank() const;
  bool can_move() const { return is_stealable && !has_started() && push_count < kMaxPushCount; }

  // The cost of the run's coarse solve relative to its fine solve; 1 if it is not known.
  double get_chain_cost_ratio() const;
  // The expected cost of this task, in fine solves.
  double get_cost_ratio() const;
  // On a fast node. 0 if the run has no timing yet.
  Duration estimate_time() const;
  TaskDeadline get_deadline(const Runtime& runtime, double solve_time_ratio) const;
  // In fine solves: the rest of the task's segment, that segment's later sweeps, and the chain.
  double estimate_critical_work() const;
  // The time of the solves that must run in sequence from this task's start to the run's end.
  double estimate_remaining_chain_us() const;

  bool has_started() const { return state == State::kRunning || state == State::kSuspended; }
  // A task that may be hung alternates between running and yielding, which is no wait.
  bool is_waiting_for_slot() const {
    return state == State::kQueued || (state == State::kSuspended && !has_yielded) ||
           (state == State::kDelegated && is_waiting_on_thief);
  }
  Duration get_active_time(Instant now) const {
    return earlier_active_time + (state == State::kRunning ? now - resumed_at : Duration(0));
  }
};

}  // namespace parareal
