#include "protocol/scheduling/scheduler.h"

#include <algorithm>
#include <compare>

#include "scheme/problem/problem.h"

namespace parareal {
namespace {

using State = ScheduledTask::State;

// A task is stalled after this many times its expected duration, plus kLingerTime.
constexpr double kStallFactor = 8;
// The weight of the latest solve in the moving average of the solve_time_ratio.
constexpr double kSolveTimeRatioSmoothing = 0.5;
// A chain waits for a middle-level solve, whereas usually only the acceptance waits for a fine one.
// The former therefore counts as this fraction of the run further left (journal/scheduling.md).
constexpr double kNonFinePriorityOffset = 0.05;
// A chain solve preempts another of its class if it is this many times more urgent.
constexpr double kChainPreemptionMargin = 1.05;

// A chain solve is pushed to at most this many neighbours, one after another.
constexpr int kMaxPushCount = 3;

// The latency schedule runs these on all slices at once, so together they can fill the cluster.
bool is_parallel_coarse_solve(const pb::Problem& problem, const pb::Task& task) {
  if (task.kind() != pb::TASK_KIND_COARSE || !problem.scheme().has_latency()) return false;
  const pb::LatencyParameters& latency = problem.scheme().latency();
  return task.solver_index() == latency.relaxation_solver_index() ||
         (latency.has_middle_solver_index() &&
          task.solver_index() == latency.middle_solver_index());
}

// Only an urgent run may preempt solves on every node (journal/scheduling.md).
bool is_chain_task(const pb::Job& job, const pb::Task& task) {
  return task.is_chain() &&
         (job.priority() == pb::PRIORITY_URGENT || !is_parallel_coarse_solve(job.problem(), task));
}

TaskClass get_task_class(const ScheduledTask& task) {
  if (task.is_hedge) return TaskClass::kSpare;
  const bool is_chain = task.is_chain;
  switch (task.job->priority()) {
    case pb::PRIORITY_URGENT:
      return is_chain ? TaskClass::kUrgentChain : TaskClass::kUrgentSolve;
    case pb::PRIORITY_LOW:
      return is_chain ? TaskClass::kLowChain : TaskClass::kLowSolve;
    default:
      return is_chain ? TaskClass::kChain : TaskClass::kSolve;
  }
}

double get_steps_per_slice(const pb::Problem& problem) {
  return static_cast<double>(problem.step_count()) / problem.slice_count();
}

// The cost of the run's coarse solve relative to its fine solve; 1 if it is not known.
double get_chain_cost_ratio(const ScheduledTask& task) {
  return task.sequential_work > 0 ? task.sequential_work / get_steps_per_slice(task.job->problem())
                                  : 1;
}

// A task preempts those of a higher level. An urgent latency run waits for the slowest of its
// solves on all nodes, so these go before other runs' chains (journal/scheduling.md).
std::pair<TaskClass, bool> get_preemption_level(const ScheduledTask& task) {
  if (task.task_class == TaskClass::kUrgentSolve && task.job->problem().scheme().has_latency()) {
    return {TaskClass::kUrgentChain, true};
  }
  return {task.task_class, false};
}

bool can_preempt(const ScheduledTask& task, const ScheduledTask& running) {
  const auto level_order = get_preemption_level(task) <=> get_preemption_level(running);
  if (std::is_neq(level_order)) return std::is_lt(level_order);
  if (!running.is_chain_solve() || task.task_class == TaskClass::kSpare) return false;
  return !task.is_chain_solve() || task.urgency > kChainPreemptionMargin * running.urgency;
}

double compute_urgency(const ScheduledTask& scheduled) {
  const pb::Job& job = *scheduled.job;
  const pb::Task& task = scheduled.task;
  const double slice_count = job.problem().slice_count();
  double remaining_slice_count = slice_count - task.slice_index();
  if (task.kind() != pb::TASK_KIND_FINE)
    remaining_slice_count += kNonFinePriorityOffset * slice_count;
  const double work = get_chain_cost_ratio(scheduled) * get_steps_per_slice(job.problem());
  return remaining_slice_count * work * std::max(job.step_cost_us(), 1.0);
}

// The estimates come from jobs and peers, so they may be NaN or exceed the range of Duration.
Duration limit_estimate(double duration_us) {
  constexpr double kMaxEstimateUs = 1e13;
  return Duration(duration_us > 0 ? static_cast<int64_t>(std::min(duration_us, kMaxEstimateUs))
                                  : 0);
}

}  // namespace

Duration ScheduledTask::estimate_fine_solve_time() const {
  return limit_estimate(run->estimate_fine_solve_us());
}

Duration ScheduledTask::estimate_chain_solve_time() const {
  return limit_estimate(get_chain_cost_ratio(*this) * estimate_fine_solve_time().count());
}

Scheduler::Scheduler(NodeContext& context, BlobTable& blobs)
    : context_(context), blobs_(blobs), schedule_call_(context.runtime, [this] { schedule(); }) {}

TaskId Scheduler::submit(ScheduledTask task) {
  task.job = task.run->get_job();
  task.is_chain = is_chain_task(*task.job, task.task);
  task.task_class = get_task_class(task);
  task.urgency = compute_urgency(task);
  shares_.record_demand(task.job->owner());
  tasks_.emplace(++last_task_id_, std::move(task));
  schedule_call_.request();
  return last_task_id_;
}

void Scheduler::cancel(TaskId task_id) {
  const auto task = tasks_.extract(task_id);
  if (!task) return;
  if (task.mapped().has_started()) context_.runtime.get_environment().cancel_task(task_id);
  schedule_call_.request();
}

void Scheduler::finish(TaskId task_id, const TaskOutcome& outcome) {
  const ScheduledTask* task = find_task(task_id);
  if (!task) return;
  // The handler goes first, so that the tasks that it causes compete for the slot.
  const auto handler = task->handler;
  handler(outcome);
  cancel(task_id);
}

void Scheduler::set_delegated(TaskId task_id, bool is_delegated) {
  ScheduledTask& task = tasks_.at(task_id);
  if (!task.has_started()) task.state = is_delegated ? State::kDelegated : State::kQueued;
  schedule_call_.request();
}

const ScheduledTask* Scheduler::find_task(TaskId task_id) const {
  const auto task = tasks_.find(task_id);
  return task == tasks_.end() ? nullptr : &task->second;
}

int Scheduler::get_running_count() const {
  return std::ranges::count(tasks_, State::kRunning,
                            [](const auto& entry) { return entry.second.state; });
}

Scheduler::Rank Scheduler::get_rank(TaskClass task_class, const std::string& owner,
                                    double urgency) const {
  return {task_class, shares_.is_over_share(owner), -urgency};
}

bool Scheduler::has_precedence(const ScheduledTask& first, const ScheduledTask& second) const {
  const auto level_order = get_preemption_level(first) <=> get_preemption_level(second);
  if (std::is_neq(level_order)) return std::is_lt(level_order);
  if (first.task_class < TaskClass::kUrgentSolve) {
    if (first.is_chain_solve() != second.is_chain_solve()) return second.is_chain_solve();
  } else if (first.has_started() != second.has_started()) {
    return first.has_started();
  }
  return get_rank(first.task_class, first.job->owner(), first.urgency) <
         get_rank(second.task_class, second.job->owner(), second.urgency);
}

void Scheduler::handle_finished(TaskId task_id, const pb::TaskResult& result) {
  for (const pb::Blob& output : result.outputs()) blobs_.handle_added(output.digest());
  const auto task = tasks_.find(task_id);
  if (task == tasks_.end()) return;
  if (task->second.task.kind() == pb::TASK_KIND_FINE && result.failure().empty()) {
    record_solve_time(task->second);
  }
  task->second.state = State::kQueued;
  finish(task_id, {.result = result, .thief_name = {}, .message = {}});
}

void Scheduler::handle_failed(TaskId task_id, TaskFailure failure, const std::string& message) {
  const auto task = tasks_.find(task_id);
  if (task == tasks_.end()) return;
  context_.runtime.write_log(LogLevel::kWarning, "task failed: run_id={} slice_index={}: {}",
                             task->second.run->get_id(), task->second.task.slice_index(), message);
  task->second.state = State::kQueued;
  finish(task_id, {.result = {}, .thief_name = {}, .failure = failure, .message = message});
}

void Scheduler::handle_tick() {
  const Instant now = context_.runtime.get_time();
  for (auto& [task_id, task] : tasks_) {
    for (const pb::Blob& input : task.task.inputs()) blobs_.touch(input.digest());
    // A stalled task may be hung or merely long, so it gets half the time while others wait.
    const bool must_yield =
        is_stalled(task) && 2 * task.get_active_time(now) > now - task.started_at;
    task.task_class = must_yield ? TaskClass::kSpare : get_task_class(task);
  }
  schedule_call_.request();
}

bool Scheduler::is_stalled(const ScheduledTask& task) const {
  if (!task.has_started()) return false;
  const Duration excess = task.get_active_time(context_.runtime.get_time()) -
                          context_.runtime.get_duration(kLingerTime);
  return excess > kStallFactor * task.estimate_fine_solve_time();
}

Scheduler::SlotSurvey Scheduler::survey_slots() {
  const int slot_count = context_.runtime.get_config().solve_slot_count;
  // A run whose tasks hang must not fill the node with more of them.
  std::map<std::pair<const Run*, bool>, int> stalled_counts;
  for (const auto& [task_id, task] : tasks_) {
    if (is_stalled(task)) ++stalled_counts[{task.run.get(), task.is_chain}];
  }
  const auto is_waiting = [&](const ScheduledTask& task) {
    if (task.state != State::kQueued) return task.state == State::kSuspended;
    const auto stalled = stalled_counts.find({task.run.get(), task.is_chain});
    return stalled == stalled_counts.end() || stalled->second < slot_count;
  };

  SlotSurvey survey;
  for (TaskEntry& entry : tasks_) {
    const ScheduledTask& task = entry.second;
    if (task.state == State::kRunning) {
      if (survey.running_count++ == 0 || has_precedence(survey.worst_running->second, task)) {
        survey.worst_running = &entry;
      }
    } else if (is_waiting(task) &&
               (!survey.best_waiting || has_precedence(task, survey.best_waiting->second))) {
      survey.best_waiting = &entry;
    }
  }
  return survey;
}

// The time for which other chain solves would keep `task` from a slot.
Duration Scheduler::estimate_queue_delay(const ScheduledTask& task) const {
  const int slot_count = context_.runtime.get_config().solve_slot_count;
  int blocking_count = 0;
  Duration total_time{};
  for (const auto& [task_id, other] : tasks_) {
    const bool is_blocking = other.state == State::kRunning
                                 ? !can_preempt(task, other)
                                 : other.state != State::kDelegated && has_precedence(other, task);
    if (!other.is_chain_solve() || !is_blocking) continue;
    ++blocking_count;
    const Duration duration =
        limit_estimate(get_solve_time_ratio() * other.estimate_chain_solve_time().count());
    total_time +=
        std::max(duration - other.get_active_time(context_.runtime.get_time()), Duration(0));
  }
  // The first of n slots becomes free after about 1 / n of their mean remaining time.
  return blocking_count < slot_count ? Duration(0) : total_time / (slot_count * slot_count);
}

void Scheduler::delegate_chain_solves() {
  for (auto& [task_id, task] : tasks_) {
    if (task.is_chain_solve() && task.state == State::kQueued && task.is_stealable &&
        task.push_count < kMaxPushCount) {
      task.push_count += chain_delegator_(task_id, estimate_queue_delay(task));
    }
  }
}

void Scheduler::schedule() {
  delegate_chain_solves();
  const int slot_count = context_.runtime.get_config().solve_slot_count;
  for (SlotSurvey survey = survey_slots(); survey.best_waiting; survey = survey_slots()) {
    auto& [task_id, task] = *survey.best_waiting;
    const bool is_new_solve = task.state == State::kQueued && !task.is_chain;
    if (is_new_solve && survey.running_count + 1 == slot_count && yield_predicate_(task)) break;
    if (survey.running_count >= slot_count) {
      if (!can_preempt(task, survey.worst_running->second)) break;
      vacate_slot(survey.worst_running->first, survey.worst_running->second);
    }
    occupy_slot(task_id, task);
  }
  listener_();
}

void Scheduler::vacate_slot(TaskId task_id, ScheduledTask& task) {
  task.earlier_active_time = task.get_active_time(context_.runtime.get_time());
  task.state = State::kSuspended;
  context_.runtime.get_environment().suspend_task(task_id);
  ++context_.statistics.preemption_total;
}

void Scheduler::occupy_slot(TaskId task_id, ScheduledTask& task) {
  Environment& environment = context_.runtime.get_environment();
  task.resumed_at = context_.runtime.get_time();
  if (std::exchange(task.state, State::kRunning) == State::kSuspended) {
    environment.resume_task(task_id);
    return;
  }
  task.started_at = task.resumed_at;
  if (!task.is_chain) {
    const double weight = task.task.is_chain() ? std::min(get_chain_cost_ratio(task), 1.0) : 1;
    shares_.record_solve(task.job->owner(), weight);
  }
  environment.start_task(task_id, task.run->get_id(), task.job, task.task);
}

void Scheduler::record_solve_time(const ScheduledTask& task) {
  pb::RunProgress progress;
  progress.set_fastest_solve_us(
      std::max<int64_t>(task.get_active_time(context_.runtime.get_time()).count(), 1));
  task.run->merge_progress(progress);
  const double ratio = static_cast<double>(progress.fastest_solve_us()) /
                       task.run->get_progress().fastest_solve_us();
  solve_time_ratio_ +=
      (solve_time_ratio_ > 0 ? kSolveTimeRatioSmoothing : 1) * (ratio - solve_time_ratio_);
}

}  // namespace parareal
