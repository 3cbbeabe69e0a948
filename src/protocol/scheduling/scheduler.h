// This node's tasks. Applies the policy to them, and measures their times.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "protocol/scheduling/fair_share.h"
#include "protocol/scheduling/launch_limit.h"
#include "protocol/scheduling/local_failures.h"
#include "protocol/scheduling/run_pauses.h"
#include "protocol/scheduling/scheduled_task.h"
#include "protocol/slots/slot_ledger.h"

namespace parareal {

class Scheduler {
 public:
  // `schedule_call` is requested whenever `schedule` should be called.
  Scheduler(NodeContext& context, BlobTable& blobs, SlotLedger& ledger,
            DeferredCall& schedule_call);

  // The inputs of the task and of its job are in the store. Claims an equal, unclaimed solve.
  TaskId submit(ScheduledTask task);
  // Both do nothing for an unknown ID.
  void cancel(TaskId task_id);
  // Another node has finished the task in `other_time`. If it is late here, it continues without
  // its handler, to show whether this node is faulty. Otherwise it is cancelled.
  void handle_overtaken(TaskId task_id, Duration other_time);
  // Ends, without a result, each plain task that is queued or should not finish before `deadline`.
  void abandon_tasks(Instant deadline);
  // A queued task that is delegated to another node does not start here.
  void set_delegated(TaskId task_id, bool is_delegated);
  void set_repair(TaskId task_id, bool is_repair) { tasks_.at(task_id).is_repair = is_repair; }
  void forbid_stealing(TaskId task_id) { tasks_.at(task_id).is_stealable = false; }
  void count_push(TaskId task_id) { ++tasks_.at(task_id).push_count; }
  // No gang computes the task any more.
  void promote_hedge(TaskId task_id);
  void set_gang_progress(TaskId task_id, bool has_progress) {
    tasks_.at(task_id).has_gang_progress = has_progress;
  }
  void count_hedge(TaskId task_id) { ++tasks_.at(task_id).hedge_count; }
  void set_waiting_on_thief(TaskId task_id, bool is_waiting) {
    tasks_.at(task_id).is_waiting_on_thief = is_waiting;
  }

  const std::map<TaskId, ScheduledTask>& get_tasks() const { return tasks_; }
  const ScheduledTask* find_task(TaskId task_id) const;
  // Returns 0 unless this node has queued, started or finished `task` unasked.
  TaskId find_unclaimed_solve(const std::string& run_id, const pb::Task& task) const;
  int get_running_count() const;
  int get_busy_slot_count() const;
  // As in pb::LoadSample.
  std::vector<uint32_t> list_task_run_hashes() const;
  // Whether an overtaken task, or a self-test with `run`, has yet to show that this node works.
  bool is_testing_node(const Run* run = nullptr) const;
  bool may_have_hung_task(const Run& run) const;
  // While this holds, none of the run's queued tasks starts.
  bool is_paused(const Run& run) const { return pauses_.is_paused(context_.runtime, run.get_id()); }
  // Whether all of this node's recent and current tasks repeat failures that are its own fault.
  bool repeats_local_failures() const;
  // The slots that no gang member holds or waits for.
  int get_unreserved_slot_count() const;
  // That of one solve. The members of a gang on this node need it once, since their tiles may be
  // the whole domain.
  int64_t get_memory_bytes(const ScheduledTask& task) const;
  // The memory that the unstarted `task` lacks even once all plain tasks have ended.
  int64_t count_missing_memory_bytes(const ScheduledTask& task) const;
  // For a launch of a model that is no task. Returns false, and reserves nothing, unless it fits.
  bool reserve_memory(int64_t size_bytes);
  // Tasks get the memory at the next tick.
  void release_memory(int64_t size_bytes) { reserved_memory_bytes_ -= size_bytes; }
  // This node's time for a fine solve, relative to the fastest node's.
  double get_solve_time_ratio() const { return std::max(solve_time_ratio_, 1.0); }
  // The same, but 0 before the first fine solve.
  double get_measured_solve_time_ratio() const { return solve_time_ratio_; }
  // Ignores a value that is not positive and finite.
  void record_solve_time_ratio(double ratio);
  FairShare& get_shares() { return shares_; }
  PriorityKey get_key(const ScheduledTask& task) const;
  // The time for which other tasks would keep the queued `task` from a slot.
  Duration estimate_queue_delay(const ScheduledTask& task) const;

  void request_schedule() { schedule_call_.request(); }
  // A queued solve does not take the last free slot while `has_better_solve` says that a better one
  // is about to arrive.
  void schedule(const std::function<bool(const ScheduledTask&)>& has_better_solve);

  void handle_finished(TaskId task_id, const pb::TaskResult& result);
  void handle_failed(TaskId task_id, TaskFailure failure, const std::string& message);
  // The process has not run for `pause`.
  void handle_tick(Duration pause);

 private:
  void apply_deadline(const ScheduledTask& task, PriorityKey& key) const;
  void finish(TaskId task_id, const TaskOutcome& outcome);
  // Queues the solve that follows `finished`, if its run is resident.
  void continue_run(const ScheduledTask& finished, const pb::TaskResult& result);
  void claim_solve(TaskId task_id, ScheduledTask claim);
  void maintain_unclaimed_solves();
  void promote_repair();
  // After a death of the run's worker.
  bool should_pause(const Run& run) const;
  bool may_be_hung(const ScheduledTask& task) const;
  std::vector<TaskSnapshot> take_snapshot(bool of_arithmetic) const;
  int count_started_launches() const;
  // Removes the unstarted tasks of command models that exceed launch_limit_.
  void apply_launch_limit(std::vector<TaskSnapshot>& snapshot) const;
  // The memory of each gang that has a started member.
  using GangMemory = std::map<std::pair<const Run*, int>, int64_t>;
  GangMemory list_started_gangs() const;
  // 0 for a task that has started, or whose gang has.
  int64_t get_additional_memory_bytes(const ScheduledTask& task, const GangMemory& gangs) const;
  // Without `gangs` too. A suspended task keeps its memory.
  int64_t get_free_memory_bytes(const GangMemory& gangs) const;
  Duration estimate_memory_delay(const ScheduledTask& task) const;
  void apply_actions(const SlotActions& actions);
  void vacate_slots(TaskId task_id);
  void occupy_slots(TaskId task_id);
  void record_solve_time(const ScheduledTask& task, double work);

  NodeContext& context_;
  BlobTable& blobs_;
  SlotLedger& ledger_;
  DeferredCall& schedule_call_;
  std::map<TaskId, ScheduledTask> tasks_;
  TaskId last_task_id_ = 0;
  FairShare shares_;
  LocalFailures local_failures_;
  LaunchLimit launch_limit_;
  RunPauses pauses_;
  Instant succeeded_at_ = kDistantPast;  // Of the latest task other than a self-test.
  double solve_time_ratio_ = 0;
  int64_t reserved_memory_bytes_ = 0;
  // The memory of the gangs whose last members were stopped, by the time at which it is free.
  std::multimap<Instant, int64_t> stopping_memory_bytes_;
  Instant next_repair_promotion_time_ = kDistantPast;
};

}  // namespace parareal
