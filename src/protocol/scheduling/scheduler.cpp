#include "protocol/scheduling/scheduler.h"

#include <algorithm>
#include <limits>

#include "common/check.h"
#include "protocol/membership/run_control.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/placement.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

using State = ScheduledTask::State;

// Of a queued solve, per fine solve of waiting. One that is older by half a solve is worth
// stealing.
constexpr double kPriorityGainPerSolve = 0.2;
// Of the time until its deadline, a run without a timing or a sample is assumed to have this share
// to spare.
constexpr double kUntimedWaitShare = 0.05;
// A chain with a deadline starts as if it were this much longer, since each of its solves may wait.
constexpr double kChainTimeMargin = 1.1;
// A resident run leaves its slots to one whose remaining time is this many times longer.
constexpr double kResidencyMargin = 1.1;
// The queue delay on a node whose slots all belong to gangs.
constexpr Duration kUnboundedDelay = std::chrono::hours(10000);
// A repair waits this long for an idle slot. Promoted repairs then use this share of one slot's
// time.
constexpr Intervals kRepairPromotionDelay{30};
constexpr double kRepairTimeShare = 0.125;
// A stopped member's model may compute for another second before it is killed.
constexpr Duration kMemberStopTime = std::chrono::milliseconds(1100);
// Longer than the time between two polls of repeats_local_failures.
constexpr Duration kRecentSuccessTime = std::chrono::seconds(2);

bool launches_command(const ScheduledTask& task) {
  return task.task.kind() == pb::TASK_KIND_FINE && has_command_model(task.job->problem());
}

}  // namespace

Scheduler::Scheduler(NodeContext& context, BlobTable& blobs, SlotLedger& ledger,
                     DeferredCall& schedule_call)
    : context_(context), blobs_(blobs), ledger_(ledger), schedule_call_(schedule_call) {}

TaskId Scheduler::submit(ScheduledTask task) {
  CHECK(task.run->has_definition(), "run_id={} has a task but no definition", task.run->get_id());
  if (const TaskId task_id = find_unclaimed_solve(task.run->get_id(), task.task)) {
    claim_solve(task_id, std::move(task));
    return task_id;
  }
  if (!task.job) task.job = task.run->get_job();
  const NodeConfig& config = context_.runtime.get_config();
  task.node_slot_count =
      count_solve_slots(task.job->problem(), config.solve_slot_count, config.memory_bytes);
  task.submitted_at = context_.runtime.get_time();
  shares_.record_demand(task.job->owner());
  tasks_.emplace(++last_task_id_, std::move(task));
  schedule_call_.request();
  return last_task_id_;
}

void Scheduler::cancel(TaskId task_id) {
  const auto entry = tasks_.extract(task_id);
  if (!entry) return;
  schedule_call_.request();
  const ScheduledTask& task = entry.mapped();
  if (!task.has_started()) return;
  Environment& environment = context_.runtime.get_environment();
  if (!task.is_member()) return environment.cancel_task(task_id);
  if (!list_started_gangs().contains(task.get_gang()))
    stopping_memory_bytes_.emplace(context_.runtime.get_time() + kMemberStopTime,
                                   get_memory_bytes(task));
  environment.get_gang_environment()->stop_member(task.member_id);
}

void Scheduler::finish(TaskId task_id, const TaskOutcome& outcome) {
  const ScheduledTask* task = find_task(task_id);
  if (!task) return;
  // The handler goes first, so that the tasks that it causes compete for the slot.
  const auto handler = task->handler;
  handler(outcome);
  cancel(task_id);
}

void Scheduler::handle_overtaken(TaskId task_id, Duration other_time) {
  const auto entry = tasks_.find(task_id);
  if (entry == tasks_.end()) return;
  const Runtime& runtime = context_.runtime;
  ScheduledTask& task = entry->second;
  const Duration active_time = task.get_active_time(runtime.get_time());
  // A probe can only show a model fault. A node that has one needs its slots for its own slices.
  if (!task.has_started() ||
      !TaskDeadline(runtime, *task.run, other_time).has_expired(active_time) ||
      !context_.membership.can_compute_despite_links(runtime.get_name(),
                                                     get_model_id(task.run->get_problem()))) {
    return cancel(task_id);
  }
  task.handler = [](const TaskOutcome&) {};
  task.is_stealable = task.can_be_hedged = false;
  task.probe_end_time = active_time + get_probe_timeout(runtime, *task.run, other_time);
}

void Scheduler::abandon_tasks(Instant deadline) {
  const Instant now = context_.runtime.get_time();
  std::vector<TaskId> task_ids;
  for (const auto& [task_id, task] : tasks_) {
    if (task.is_member()) continue;
    const Duration expected_time =
        task.has_started() ? limit_estimate(get_solve_time_ratio() * task.estimate_time().count())
                           : Duration(0);
    const Duration remaining_time =
        std::max(expected_time - task.get_active_time(now), Duration(0));
    if (task.state == State::kQueued || now + remaining_time >= deadline)
      task_ids.push_back(task_id);
  }
  for (const TaskId task_id : task_ids)
    finish(task_id, {.result = {}, .thief_name = {}, .message = "the node is leaving"});
}

void Scheduler::promote_hedge(TaskId task_id) {
  ScheduledTask& task = tasks_.at(task_id);
  task.is_hedge = false;
  task.is_stealable = true;
}

void Scheduler::set_delegated(TaskId task_id, bool is_delegated) {
  ScheduledTask& task = tasks_.at(task_id);
  // The thief may refuse the task, so it waits until a report says otherwise.
  if (task.state == State::kQueued) task.is_waiting_on_thief = true;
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

int Scheduler::get_busy_slot_count() const {
  int slot_count = 0;
  for (const auto& [task_id, task] : tasks_) {
    if (task.state == State::kRunning) slot_count += task.get_slot_count();
  }
  return slot_count;
}

std::vector<uint32_t> Scheduler::list_task_run_hashes() const {
  std::vector<uint32_t> hashes;
  for (const auto& [task_id, task] : tasks_) {
    // A delegated task is listed by its thief.
    if (!task.is_member() && !is_arithmetic(task.task) && task.state != State::kDelegated &&
        ledger_.needs_task_reports(*task.job, task.run->get_precedence().get_rank())) {
      hashes.push_back(compute_short_hash(task.run->get_id()));
    }
  }
  std::ranges::sort(hashes);
  return hashes;
}

bool Scheduler::is_testing_node(const Run* run) const {
  return std::ranges::any_of(tasks_, [&](const auto& entry) {
    const ScheduledTask& task = entry.second;
    return task.probe_end_time || (task.is_self_test && task.run.get() == run);
  });
}

bool Scheduler::repeats_local_failures() const {
  const Instant now = context_.runtime.get_time();
  return local_failures_.has_repeated_failure() && now - succeeded_at_ > kRecentSuccessTime &&
         std::ranges::all_of(tasks_, [&](const auto& entry) {
           const ScheduledTask& task = entry.second;
           return !task.has_started() || local_failures_.is_expected_to_fail(
                                             task.run->get_id(), task.get_active_time(now));
         });
}

int Scheduler::get_unreserved_slot_count() const {
  return context_.runtime.get_config().solve_slot_count -
         std::ranges::count_if(tasks_, [](const auto& entry) { return entry.second.is_member(); });
}

PriorityKey Scheduler::get_key(const ScheduledTask& task) const {
  PriorityKey key{.task_class = task.get_class(),
                  .is_unstarted_solve = !task.is_chain() && !task.has_started()};
  if (task.is_member() || task.goes_first || task.is_promoted_repair || is_arithmetic(task.task)) {
    key.deadline_us = -std::numeric_limits<double>::infinity();
    return key;
  }
  if (task.run->get_precedence().deadline_at_ms > 0) apply_deadline(task, key);
  key.is_owner_over_share = shares_.is_over_share(task.job->owner());
  if (!has_split_chain(*task.job)) {
    key.deadline_us =
        -task.estimate_remaining_chain_us() * (task.is_unclaimed() ? kResidencyMargin : 1);
    return key;
  }
  // Gangs pace all such chains to end with the night, so the oldest of their solves goes first.
  const Duration age = context_.runtime.get_time() - task.submitted_at + task.earlier_queued_time;
  const double solve_count = age.count() / std::max(task.run->estimate_fine_solve_us(), 1.0);
  key.deadline_us = -ledger_.get_horizon_us() * (1 + kPriorityGainPerSolve * solve_count);
  return key;
}

void Scheduler::apply_deadline(const ScheduledTask& task, PriorityKey& key) const {
  const auto now_ms = static_cast<double>(context_.runtime.get_environment().get_wall_time_ms());
  const auto deadline_ms = static_cast<double>(task.run->get_precedence().deadline_at_ms);
  const double timed_us = task.run->estimate_fine_solve_us();
  const pb::RunSummary* summary = context_.catalog.find(task.run->get_id());
  const double step_s =
      summary ? get_sampled_step_s(*summary, *task.job) : task.job->sampled_step_s();
  const double solve_ms =
      timed_us > 0 ? 1e-3 * timed_us : 1e3 * step_s * task.run->get_steps_per_slice();
  if (!(solve_ms > 0) || !std::isfinite(solve_ms)) {
    key.latest_start_ms =
        std::min(deadline_ms, now_ms + kUntimedWaitShare * (deadline_ms - now_ms));
    return;
  }
  const double chain_ms =
      has_split_chain(*task.job) ? 0 : kChainTimeMargin * task.estimate_critical_work() * solve_ms;
  key.latest_start_ms = std::max(deadline_ms - chain_ms, 1.0);
  const double time_ms = get_solve_time_ratio() * task.get_cost_ratio() * solve_ms;
  if (task.is_unclaimed()) key.latest_start_ms -= time_ms;
  key.yield_limit_ms = std::min(now_ms + 2 * time_ms, key.latest_start_ms - 2 * time_ms);
}

Duration Scheduler::estimate_queue_delay(const ScheduledTask& task) const {
  const int slot_count = get_unreserved_slot_count() + task.is_member();
  if (slot_count < task.get_slot_count()) return kUnboundedDelay;
  const PriorityKey key = get_key(task);
  int blocked_slot_count = 0;
  std::chrono::duration<double> total_time{};
  for (const auto& [task_id, other] : tasks_) {
    const bool is_blocking = other.state == State::kRunning
                                 ? !can_preempt(key, get_key(other))
                                 : other.state != State::kDelegated && get_key(other) < key;
    if (other.is_member() || is_arithmetic(other.task) || !is_blocking) continue;
    blocked_slot_count += other.get_slot_count();
    // A task that is overdue, or has no estimate, is expected to take its excess again.
    total_time += std::chrono::abs(get_solve_time_ratio() * other.estimate_time() -
                                   other.get_active_time(context_.runtime.get_time()));
  }
  if (blocked_slot_count + task.get_slot_count() <= slot_count) return estimate_memory_delay(task);
  // The first of n slots becomes free after about 1 / n of their mean remaining time.
  total_time /= slot_count * slot_count;
  return total_time < kUnboundedDelay ? std::chrono::duration_cast<Duration>(total_time)
                                      : kUnboundedDelay;
}

void Scheduler::schedule(const std::function<bool(const ScheduledTask&)>& has_better_solve) {
  const int slot_count = context_.runtime.get_config().solve_slot_count;
  SlotActions actions = choose_actions(take_snapshot(/*of_arithmetic=*/false), slot_count,
                                       get_free_memory_bytes(list_started_gangs()));
  if (!actions.started_ids.empty() && actions.suspended_ids.empty() &&
      actions.free_slot_count == 0) {
    const ScheduledTask& last = tasks_.at(actions.started_ids.back());
    if (!last.has_started() && !last.is_chain() && !last.is_member() && has_better_solve(last)) {
      actions.started_ids.pop_back();
    }
  }
  apply_actions(actions);
  // Arithmetic runs beside the solves, in as many workers again. A gang may be waiting for it.
  apply_actions(
      choose_actions(take_snapshot(/*of_arithmetic=*/true), slot_count, get_free_memory_bytes({})));
}

// A task that exceeds the node's memory runs alone, and its failure moves it.
int64_t Scheduler::get_memory_bytes(const ScheduledTask& task) const {
  return std::min(get_required_memory_bytes(task.job->problem()),
                  context_.runtime.get_config().memory_bytes);
}

Scheduler::GangMemory Scheduler::list_started_gangs() const {
  GangMemory gangs;
  for (const auto& [task_id, task] : tasks_) {
    if (task.is_member() && task.has_started())
      gangs.emplace(task.get_gang(), get_memory_bytes(task));
  }
  return gangs;
}

int64_t Scheduler::get_additional_memory_bytes(const ScheduledTask& task,
                                               const GangMemory& gangs) const {
  const bool has_memory = task.is_member() ? gangs.contains(task.get_gang()) : task.has_started();
  return has_memory ? 0 : get_memory_bytes(task);
}

int64_t Scheduler::get_free_memory_bytes(const GangMemory& gangs) const {
  int64_t free_bytes = context_.runtime.get_config().memory_bytes - reserved_memory_bytes_;
  for (const auto& [task_id, task] : tasks_) {
    if (task.has_started() && !task.is_member()) free_bytes -= get_memory_bytes(task);
  }
  for (const auto& [gang, size_bytes] : gangs) free_bytes -= size_bytes;
  for (const auto& [free_time, size_bytes] : stopping_memory_bytes_) free_bytes -= size_bytes;
  return std::max<int64_t>(free_bytes, 0);
}

int64_t Scheduler::count_missing_memory_bytes(const ScheduledTask& task) const {
  const GangMemory gangs = list_started_gangs();
  int64_t size_bytes = get_additional_memory_bytes(task, gangs);
  if (size_bytes == 0 || (!task.is_member() && is_arithmetic(task.task))) return 0;
  for (const auto& [gang, gang_bytes] : gangs) size_bytes += gang_bytes;
  return std::max<int64_t>(size_bytes - context_.runtime.get_config().memory_bytes, 0);
}

// A lower bound, and positive if the task lacks memory.
Duration Scheduler::estimate_memory_delay(const ScheduledTask& task) const {
  const GangMemory gangs = list_started_gangs();
  if (get_additional_memory_bytes(task, gangs) <= get_free_memory_bytes(gangs)) return Duration(0);
  if (count_missing_memory_bytes(task) > 0) return kUnboundedDelay;
  std::optional<Duration> delay;
  for (const auto& [task_id, other] : tasks_) {
    if (other.is_member() || other.state != State::kRunning) continue;
    const Duration time =
        std::chrono::abs(limit_estimate(get_solve_time_ratio() * other.estimate_time().count()) -
                         other.get_active_time(context_.runtime.get_time()));
    delay = std::min(delay.value_or(time), time);
  }
  return std::max(delay.value_or(Duration(0)), Duration(1));
}

bool Scheduler::reserve_memory(int64_t size_bytes) {
  if (size_bytes > get_free_memory_bytes(list_started_gangs())) return false;
  reserved_memory_bytes_ += size_bytes;
  return true;
}

void Scheduler::apply_actions(const SlotActions& actions) {
  for (const TaskId task_id : actions.suspended_ids) vacate_slots(task_id);
  for (const TaskId task_id : actions.started_ids) occupy_slots(task_id);
}

void Scheduler::handle_finished(TaskId task_id, const pb::TaskResult& result) {
  for (const pb::Blob& output : result.outputs()) blobs_.handle_added(output.digest());
  const auto task = tasks_.find(task_id);
  if (task == tasks_.end()) return;
  if (!task->second.is_self_test) {
    local_failures_.record_success(task->second.run->get_id());
    succeeded_at_ = context_.runtime.get_time();
  }
  if (launches_command(task->second))
    launch_limit_.record_success(context_.runtime.get_config().solve_slot_count);
  if (!result.outputs().empty())
    task->second.run->record_state_size(result.outputs(0).size_bytes());
  if (result.failure().empty()) record_solve_time(task->second, result.work());
  task->second.earlier_active_time = task->second.get_active_time(context_.runtime.get_time());
  task->second.state = State::kQueued;
  if (task->second.is_unclaimed()) {
    task->second.state = State::kDelegated;
    task->second.unclaimed_result = result;
    return schedule_call_.request();
  }
  continue_run(task->second, result);
  finish(task_id, {.result = result, .thief_name = {}, .message = {}});
}

bool Scheduler::should_pause(const Run& run) const {
  const pb::RunSummary* summary = context_.catalog.find(run.get_id());
  if (!summary || !is_active(*summary)) return false;
  if (has_only_failed_nodes(context_.membership, *summary)) return true;
  // The queue demotes no run for the sake of one that has started.
  const auto waits_behind_run = [&](const auto& entry) {
    return entry.second.is_waiting_for_slot() &&
           entry.second.get_rank() > run.get_precedence().get_rank();
  };
  return std::ranges::any_of(tasks_, waits_behind_run) &&
         is_due_for_demotion(context_.membership, run.get_id(), run.get_problem());
}

void Scheduler::handle_failed(TaskId task_id, TaskFailure failure, const std::string& message) {
  const auto task = tasks_.find(task_id);
  if (task == tasks_.end()) return;
  context_.runtime.write_log(LogLevel::kWarning, "task failed: run_id={} slice_index={}: {}",
                             task->second.run->get_id(), task->second.task.slice_index(), message);
  if (failure == TaskFailure::kWorkerDied && !task->second.run->awaits_part()) {
    const Run& run = *task->second.run;
    const bool has_succeeded =
        run.get_progress().fastest_solve_us() > 0 || run.get_progress().saved_count() > 0;
    context_.health.record_worker_death(run.get_id(), get_model_id(run.get_problem()),
                                        has_succeeded, message);
    if (should_pause(run)) {
      pauses_.record_death(context_.runtime, run.get_id(),
                           task->second.get_active_time(context_.runtime.get_time()));
    }
  }
  if (failure == TaskFailure::kLocal && !task->second.run->awaits_part()) {
    local_failures_.record_failure(task->second.run->get_id(),
                                   task->second.get_active_time(context_.runtime.get_time()));
  }
  if (failure == TaskFailure::kLocal && launches_command(task->second))
    launch_limit_.record_failure(context_.runtime, count_started_launches(),
                                 task->second.get_active_time(context_.runtime.get_time()));
  task->second.state = State::kQueued;
  finish(task_id, {.result = {}, .thief_name = {}, .failure = failure, .message = message});
}

void Scheduler::handle_tick(Duration pause) {
  const Instant now = context_.runtime.get_time();
  std::vector<TaskId> ended_probe_ids;
  for (auto& [task_id, task] : tasks_) {
    for (const pb::Blob& input : task.task.inputs()) blobs_.touch(input.digest());
    task.run->record_input_use();
    task.resumed_at = std::min(task.resumed_at + pause, now);
    const Duration active_time = task.get_active_time(now);
    // It may also be merely long, so it gets half the time while others wait.
    task.must_yield = may_be_hung(task) && 2 * active_time > now - task.started_at;
    task.has_yielded |= task.must_yield;
    if (!task.probe_end_time) continue;
    task.is_probe_refuted |= task.run->awaits_part();
    const bool is_faulty = !task.is_probe_refuted && active_time > *task.probe_end_time;
    if (is_faulty || task.is_probe_refuted || context_.catalog.has_ended(task.run->get_id()))
      ended_probe_ids.push_back(task_id);
    if (!is_faulty) continue;
    context_.health.record_model_fault(
        task.run->get_id(), get_model_id(task.run->get_problem()),
        fmt::format("a task of slice_index={} has run for {:.0f} s, over eight times as long as "
                    "on another node",
                    task.task.slice_index(), 1e-6 * active_time.count()));
  }
  for (const TaskId task_id : ended_probe_ids) cancel(task_id);
  local_failures_.erase_ended_runs(context_.catalog);
  launch_limit_.handle_tick(context_.runtime, context_.runtime.get_config().solve_slot_count);
  stopping_memory_bytes_.erase(stopping_memory_bytes_.begin(),
                               stopping_memory_bytes_.upper_bound(now));
  maintain_unclaimed_solves();
  promote_repair();
  schedule_call_.request();
}

// Each turn of a task is twice as long as its last, so that a long solve displaces a gang rarely.
void Scheduler::promote_repair() {
  const Runtime& runtime = context_.runtime;
  const Instant now = runtime.get_time();
  ScheduledTask* oldest_repair = nullptr;
  for (auto& [task_id, task] : tasks_) {
    if (!(task.is_repair || task.is_promoted_repair)) continue;
    const auto allowed_time = kRepairTimeShare * (now - task.submitted_at);
    if (task.is_promoted_repair) {
      if (task.state == State::kRunning) {
        next_repair_promotion_time_ += runtime.get_duration({kTickPeriod.count / kRepairTimeShare});
      }
      task.is_promoted_repair = task.get_active_time(now) < allowed_time;
      return;
    }
    if (!oldest_repair && !task.is_hedge && 2 * task.get_active_time(now) < allowed_time &&
        task.get_slot_count() <= runtime.get_config().solve_slot_count &&
        runtime.has_elapsed(task.submitted_at, kRepairPromotionDelay)) {
      oldest_repair = &task;
    }
  }
  if (!oldest_repair || now < next_repair_promotion_time_) return;
  oldest_repair->is_promoted_repair = true;
  next_repair_promotion_time_ = now;
}

bool Scheduler::may_be_hung(const ScheduledTask& task) const {
  const Runtime& runtime = context_.runtime;
  return task.has_started() && !task.is_member() &&
         task.get_deadline(runtime, get_solve_time_ratio())
             .has_expired(task.get_active_time(runtime.get_time()), kYieldExpiryCount);
}

bool Scheduler::may_have_hung_task(const Run& run) const {
  return std::ranges::any_of(tasks_, [&](const auto& entry) {
    return entry.second.run.get() == &run && may_be_hung(entry.second);
  });
}

std::vector<TaskSnapshot> Scheduler::take_snapshot(bool of_arithmetic) const {
  // A run whose tasks hang must not fill the node with more of them. Its frontier's tasks start,
  // since the stall defence ignores a task that is queued.
  std::map<std::pair<const Run*, bool>, int> stalled_counts;
  for (const auto& [task_id, task] : tasks_) {
    if (is_arithmetic(task.task) == of_arithmetic && may_be_hung(task))
      ++stalled_counts[{task.run.get(), task.is_chain()}];
  }
  const GangMemory gangs = list_started_gangs();
  std::vector<TaskSnapshot> snapshot;
  for (const auto& [task_id, task] : tasks_) {
    if (is_arithmetic(task.task) != of_arithmetic) continue;
    const bool may_start =
        task.state == State::kQueued && !is_paused(*task.run) &&
        (task.is_frontier() || stalled_counts[{task.run.get(), task.is_chain()}] <
                                   context_.runtime.get_config().solve_slot_count);
    if (!may_start && !task.has_started()) continue;
    snapshot.push_back({task_id, get_key(task), std::max(task.get_slot_count(), 1),
                        task.state == State::kRunning, get_additional_memory_bytes(task, gangs)});
  }
  apply_launch_limit(snapshot);
  return snapshot;
}

int Scheduler::count_started_launches() const {
  return static_cast<int>(std::ranges::count_if(tasks_, [](const auto& entry) {
    return entry.second.has_started() && launches_command(entry.second);
  }));
}

void Scheduler::apply_launch_limit(std::vector<TaskSnapshot>& snapshot) const {
  if (std::cmp_less(tasks_.size(), launch_limit_.get_limit())) return;
  int free_count = launch_limit_.get_limit() - count_started_launches();
  const auto get_rank = [](const ScheduledTask& task) {
    return get_priority_rank(task.run->get_precedence().priority);
  };
  // The best task may exceed the limit if it has a higher priority than all started ones.
  int best_rank = std::numeric_limits<int>::max();
  for (const auto& [task_id, task] : tasks_) {
    if (task.has_started() && launches_command(task))
      best_rank = std::min(best_rank, get_rank(task));
  }
  std::ranges::stable_sort(snapshot, std::less(), &TaskSnapshot::key);
  for (const TaskSnapshot& entry : std::exchange(snapshot, {})) {
    const ScheduledTask& task = tasks_.at(entry.task_id);
    if (!task.has_started() && launches_command(task)) {
      if (free_count-- <= 0 && get_rank(task) >= best_rank) continue;
      best_rank = std::min(best_rank, get_rank(task));
    }
    snapshot.push_back(entry);
  }
}

void Scheduler::vacate_slots(TaskId task_id) {
  ScheduledTask& task = tasks_.at(task_id);
  task.earlier_active_time = task.get_active_time(context_.runtime.get_time());
  task.state = State::kSuspended;
  ++context_.statistics.preemption_total;
  context_.runtime.get_environment().suspend_task(task_id);
}

void Scheduler::occupy_slots(TaskId task_id) {
  ScheduledTask& task = tasks_.at(task_id);
  Environment& environment = context_.runtime.get_environment();
  task.resumed_at = context_.runtime.get_time();
  if (std::exchange(task.state, State::kRunning) == State::kSuspended)
    return environment.resume_task(task_id);
  task.started_at = task.resumed_at;
  if (launches_command(task)) launch_limit_.record_start(count_started_launches());
  if (task.is_member()) {
    // The gang's other members need no further memory.
    schedule_call_.request();
    return environment.get_gang_environment()->start_member(task.member_id, task.run->get_id(),
                                                            task.job);
  }
  if (!task.is_chain()) {
    const double weight = task.task.is_chain() ? std::min(task.get_chain_cost_ratio(), 1.0) : 1;
    shares_.record_solve(task.job->owner(), weight);
  }
  environment.start_task(task_id, task.run->get_id(), task.job, task.task);
}

void Scheduler::record_solve_time(const ScheduledTask& task, double work) {
  Duration time = std::max(task.get_active_time(context_.runtime.get_time()), Duration(1));
  // A command model's checks take more launches in its first task, and fewer in its last. This
  // gives the time of a task with the usual number.
  const pb::Problem& problem = task.job->problem();
  const double work_ratio = std::max(problem.scheme().predicted_work_ratio(), 1.0);
  if (const double step_count = task.run->get_steps_per_slice();
      has_command_model(problem) && (work > step_count + 1 || (work >= 1 && work_ratio > 1))) {
    time = std::max(limit_estimate(time.count() * work_ratio * step_count / work), Duration(1));
    work = step_count;
  }
  task.run->record_task_time(task.task, work, time, /*is_split=*/false);
  if (task.task.kind() != pb::TASK_KIND_FINE) return;
  const std::string model_id = get_model_id(task.run->get_problem());
  context_.health.record_fine_solve(model_id);
  for (auto& [task_id, other] : tasks_) {
    other.is_probe_refuted |= other.probe_end_time && other.started_at < task.started_at &&
                              get_model_id(other.run->get_problem()) == model_id;
  }
  record_solve_time_ratio(static_cast<double>(time.count()) /
                          task.run->get_progress().fastest_solve_us());
}

void Scheduler::record_solve_time_ratio(double ratio) {
  if (!std::isfinite(ratio) || ratio <= 0) return;
  // The weight of the latest solve in the moving average.
  const double weight = solve_time_ratio_ > 0 ? 0.5 : 1;
  solve_time_ratio_ += weight * (ratio - solve_time_ratio_);
}

}  // namespace parareal
