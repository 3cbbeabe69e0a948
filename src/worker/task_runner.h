// Runs tasks in workers, with their timeout and artificial cost.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/node.h"
#include "worker/file_executors.h"
#include "worker/process/suspendable_timer.h"
#include "worker/process/worker_pool.h"

namespace parareal {

// Implements the task functions of Environment. Use it on `event_loop` only.
class TaskRunner {
 public:
  // Called on `event_loop`, never from within a member function, and not for a cancelled task.
  struct Handlers {
    // The outputs are published.
    std::function<void(TaskId task_id, const pb::TaskResult& result)> handle_finished;
    std::function<void(TaskId task_id, TaskFailure failure, const std::string& message)>
        handle_failed;
  };

  TaskRunner(boost::asio::any_io_executor event_loop, FileExecutors file_executors,
             BlobStore& store, WorkerPool& pool, double cost_scale, Handlers handlers);
  // Cancels every task.
  ~TaskRunner();

  void start_task(TaskId task_id, std::shared_ptr<const pb::Job> job, const pb::Task& task,
                  OutputSink output_sink = nullptr);
  // All three ignore a task that has ended.
  void suspend_task(TaskId task_id);
  void resume_task(TaskId task_id);
  void cancel_task(TaskId task_id);

 private:
  struct ActiveTask;
  using TaskPointer = std::shared_ptr<ActiveTask>;

  Result<void> dispatch_task(const TaskPointer& task, const pb::Task& description);
  void choose_output_path(ActiveTask& task, const pb::Task& description);
  void handle_response(const TaskPointer& task, Result<pb::WorkerResponse> response);
  void commit_outputs(const TaskPointer& task, const pb::WorkerResponse& response);
  void charge_cost(const TaskPointer& task, const pb::WorkerResponse& response);
  void release_worker(ActiveTask& task);
  void complete_stage(const TaskPointer& task);
  void diagnose_failure(const TaskPointer& task, const Error& error);
  void fail_task(const TaskPointer& task, TaskFailure failure, const std::string& message);
  // Returns false if the task has ended before.
  bool end_task(ActiveTask& task);

  const boost::asio::any_io_executor event_loop_;
  const FileExecutors file_executors_;
  BlobStore& store_;
  WorkerPool& pool_;
  const double cost_scale_;
  const Handlers handlers_;
  std::map<TaskId, TaskPointer> tasks_;
};

}  // namespace parareal
