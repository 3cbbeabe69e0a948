// Decides which tasks occupy this node's solve slots.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "protocol/runs/run_directory.h"
#include "protocol/scheduling/fair_share.h"

namespace parareal {

// A task preempts those of a later class, except that an urgent latency run's solves directly
// follow kUrgentChain. The numbers are part of the wire format.
enum class TaskClass {
  kUrgentChain,
  kChain,
  kLowChain,
  kUrgentSolve,
  kSolve,
  kLowSolve,
  kSpare,  // Hedges, and tasks that may be hung.
};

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
  // Called once, unless the task is cancelled.
  std::function<void(const TaskOutcome& outcome)> handler;
  bool is_stealable = true;
  bool is_hedge = false;
  // The work per slice that the run does sequentially, in fine steps; 0 if it is the fine solve.
  double sequential_work = 0;

  // Set by the Scheduler.
  State state = State::kQueued;
  TaskClass task_class = TaskClass::kSolve;
  // Whether the task preempts solves. Otherwise it is one.
  bool is_chain = false;
  std::shared_ptr<const pb::Job> job;
  // The sequential time that the run needs after this slice. The largest goes first: within a run
  // that is the slice nearest the frontier, and between runs it makes all finish together.
  double urgency = 0;
  Instant started_at{};
  Instant resumed_at{};
  Duration earlier_active_time{};

  // The grants that were pushed to neighbours, whether they were accepted or not.
  int push_count = 0;

  // Unlike the other chain tasks, a coarse solve can be long enough to be worth a transfer.
  bool is_chain_solve() const { return is_chain && task.kind() == pb::TASK_KIND_COARSE; }
  // The expected durations on a fast node: of the run's fine solve, and of its chain solve.
  Duration estimate_fine_solve_time() const;
  Duration estimate_chain_solve_time() const;
  bool has_started() const { return state == State::kRunning || state == State::kSuspended; }
  Duration get_active_time(Instant now) const {
    return earlier_active_time + (state == State::kRunning ? now - resumed_at : Duration(0));
  }
};

class Scheduler {
 public:
  Scheduler(NodeContext& context, BlobTable& blobs);

  // The inputs of the task and of its job are in the store.
  TaskId submit(ScheduledTask task);
  // Both do nothing for an unknown ID.
  void cancel(TaskId task_id);
  void finish(TaskId task_id, const TaskOutcome& outcome);
  // A queued task that is delegated to another node does not start here.
  void set_delegated(TaskId task_id, bool is_delegated);
  void forbid_stealing(TaskId task_id) { tasks_.at(task_id).is_stealable = false; }

  const std::map<TaskId, ScheduledTask>& get_tasks() const { return tasks_; }
  const ScheduledTask* find_task(TaskId task_id) const;
  int get_running_count() const;
  // This node's time for a fine solve, relative to the fastest node's.
  double get_solve_time_ratio() const { return std::max(solve_time_ratio_, 1.0); }
  // The same, but 0 before the first fine solve.
  double get_measured_solve_time_ratio() const { return solve_time_ratio_; }
  FairShare& get_shares() { return shares_; }
  // Lower sorts first: class, then owners within their share, then urgency.
  using Rank = std::tuple<TaskClass, bool, double>;
  Rank get_rank(TaskClass task_class, const std::string& owner, double urgency) const;
  // The order in which tasks get slots. Within a class, short chain tasks and started solves go
  // first.
  bool has_precedence(const ScheduledTask& first, const ScheduledTask& second) const;
  // `listener` is called after each scheduling pass.
  void set_listener(Callback listener) { listener_ = std::move(listener); }
  // A queued solve does not start while `predicate` says that a better one is about to arrive.
  void set_yield_predicate(std::function<bool(const ScheduledTask&)> predicate) {
    yield_predicate_ = std::move(predicate);
  }
  // `delegator` may delegate a queued chain solve, which would otherwise start after `queue_delay`.
  // It returns whether it did.
  void set_chain_delegator(std::function<bool(TaskId, Duration queue_delay)> delegator) {
    chain_delegator_ = std::move(delegator);
  }
  void request_schedule() { schedule_call_.request(); }

  void handle_finished(TaskId task_id, const pb::TaskResult& result);
  void handle_failed(TaskId task_id, TaskFailure failure, const std::string& message);
  void handle_tick();

 private:
  using TaskEntry = std::pair<const TaskId, ScheduledTask>;
  struct SlotSurvey {
    TaskEntry* best_waiting = nullptr;
    TaskEntry* worst_running = nullptr;
    int running_count = 0;
  };

  bool is_stalled(const ScheduledTask& task) const;
  SlotSurvey survey_slots();
  Duration estimate_queue_delay(const ScheduledTask& task) const;
  void delegate_chain_solves();
  void schedule();
  void vacate_slot(TaskId task_id, ScheduledTask& task);
  void occupy_slot(TaskId task_id, ScheduledTask& task);
  void record_solve_time(const ScheduledTask& task);

  NodeContext& context_;
  BlobTable& blobs_;
  std::map<TaskId, ScheduledTask> tasks_;
  TaskId last_task_id_ = 0;
  FairShare shares_;
  double solve_time_ratio_ = 0;
  Callback listener_;
  std::function<bool(const ScheduledTask&)> yield_predicate_;
  std::function<bool(TaskId, Duration)> chain_delegator_;
  DeferredCall schedule_call_;
};

}  // namespace parareal
