// The one way in which a slice gets a task computed: here, on a thief, or on a gang.
#pragma once

#include <memory>
#include <optional>

#include "protocol/gangs/gang_client.h"
#include "protocol/scheduling/scheduler.h"

namespace parareal {

// The slices up to `end_index` apply one solver, each to its predecessor's output.
struct TaskSequence {
  std::optional<int> segment_begin_index;  // Absent on the run's chain.
  int end_index = 0;
};

struct TaskRequest {
  std::shared_ptr<Run> run;
  pb::Task task;
  // Gets each result or failure. It must not destroy the execution.
  std::function<void(const TaskOutcome& outcome)> handler;
};

struct TaskConditions {
  bool may_start = false;       // Without it, a plain task in progress continues.
  bool may_run_here = false;    // Its inputs are here, and it has not just failed.
  bool is_repair = false;       // It uses only slots that nothing else needs.
  double sequential_work = 0;   // As in ScheduledTask.
  int earlier_solve_count = 0;  // Likewise.
  std::optional<TaskSequence> sequence{};
};

struct TaskExecutor {
  NodeContext& context;
  const BlobTable& blobs;
  SlotLedger& ledger;
  Scheduler& scheduler;
  LeaderTable& leaders;
  GangClient& gangs;
};

// Destroying it abandons the task.
class TaskExecution {
 public:
  // `advance_call` is requested when `advance` should be called again.
  TaskExecution(TaskExecutor& executor, TaskRequest request, DeferredCall& advance_call)
      : executor_(executor), request_(std::move(request)), advance_call_(advance_call) {}
  TaskExecution(const TaskExecution&) = delete;
  TaskExecution& operator=(const TaskExecution&) = delete;
  ~TaskExecution() { executor_.scheduler.cancel(task_id_); }

  // Level-triggered. After an outcome, it computes the task again.
  void advance(const TaskConditions& conditions);

  bool has_plain_task() const { return task_id_ != 0; }
  // Whether a gang reports that the task advances, however long it takes.
  bool is_advancing() const { return answer_.state == pb::SweepReply::STATE_SOLVING; }
  bool lacks_space_for_output() const { return answer_.lacks_space_for_output; }
  // Sets the phase, and the gang or the run for which the task waits. Does nothing if the task has
  // not been started.
  void describe_phase(pb::SliceActivity& activity) const;

 private:
  std::optional<TaskSequence> choose_gang_sequence(
      const std::optional<TaskSequence>& requested) const;
  GangAnswer request_from_gang(const std::optional<TaskSequence>& requested);
  void submit_plain_task(const TaskConditions& conditions, bool is_hedge);

  TaskExecutor& executor_;
  const TaskRequest request_;
  DeferredCall& advance_call_;
  TaskId task_id_ = 0;
  bool has_gang_ = false;
  bool has_discarded_work_ = false;
  GangAnswer answer_;
};

}  // namespace parareal
