#include "worker/task_runner.h"

#include <unistd.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <cmath>

#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

// The repetitions of a sample count towards solve_timeout_s.
constexpr double kRepetitionTimeoutFraction = 0.1;

bool is_valid_task_response(const pb::WorkerResponse& response) {
  return response.output_checksums_size() == response.result().outputs_size() &&
         std::isfinite(response.result().work()) &&
         std::ranges::all_of(response.result().outputs(), [](const pb::Blob& blob) {
           return blob.digest().size() == kDigestSizeBytes;
         });
}

TaskFailure classify_error(const Error& error) {
  const bool is_local = error.code == ErrorCode::kNotFound || error.code == ErrorCode::kDataLoss ||
                        error.code == ErrorCode::kIo ||
                        error.code == ErrorCode::kResourceExhausted ||
                        error.code == ErrorCode::kUnavailable;
  return is_local ? TaskFailure::kLocal : TaskFailure::kWorkerDied;
}

bool has_full_state_output(const pb::Task& task) {
  return task.kind() == pb::TASK_KIND_COARSE || task.kind() == pb::TASK_KIND_CORRECTION ||
         task.kind() == pb::TASK_KIND_LIFT || task.kind() == pb::TASK_KIND_SECANT_STEP;
}

// Blocks.
void remove_output_files(const std::string& output_path_prefix) {
  int output_index = 0;
  while (unlink(get_output_path(output_path_prefix, output_index).c_str()) == 0) ++output_index;
}

// Consumes every output file, also after a failure. Blocks.
std::vector<Result<BlobHandle>> commit_output_files(BlobStore& store,
                                                    const std::string& output_path_prefix,
                                                    const pb::WorkerResponse& response) {
  // A failed value leaves its spare file.
  if (response.result().outputs().empty()) remove_output_files(output_path_prefix);
  std::vector<Result<BlobHandle>> outputs;
  for (int index = 0; index < response.result().outputs_size(); ++index) {
    const pb::Blob& blob = response.result().outputs(index);
    outputs.push_back(store.commit({get_output_path(output_path_prefix, index), blob.digest(),
                                    blob.size_bytes(), response.output_checksums(index)}));
  }
  return outputs;
}

}  // namespace

// Only the event loop holds or releases one: the file executor gets a weak pointer.
struct TaskRunner::ActiveTask {
  TaskId task_id;
  std::shared_ptr<const pb::Job> job;
  SuspendableTimer timer;  // First the timeout, then the artificial cost.
  std::shared_ptr<WorkerProcess> worker{};
  std::vector<BlobHandle> inputs{};  // Those of the task, then those of the job.
  int64_t state_size_bytes = 0;      // The largest of the problem's and those of the task's blobs.
  std::string output_path_prefix{};
  std::shared_ptr<const void> refill_pause{};
  pb::TaskResult result{};
  std::vector<Result<BlobHandle>> outputs{};
  // After the worker's response, the commit of the outputs overlaps the artificial cost.
  int pending_stage_count = 0;
  bool has_ended = false;
};

TaskRunner::TaskRunner(asio::any_io_executor event_loop, FileExecutors file_executors,
                       BlobStore& store, WorkerPool& pool, double cost_scale, Handlers handlers)
    : event_loop_(std::move(event_loop)),
      file_executors_(std::move(file_executors)),
      store_(store),
      pool_(pool),
      cost_scale_(cost_scale),
      handlers_(std::move(handlers)) {}

TaskRunner::~TaskRunner() {
  while (!tasks_.empty()) cancel_task(tasks_.begin()->first);
}

void TaskRunner::start_task(TaskId task_id, std::shared_ptr<const pb::Job> job,
                            const pb::Task& task, OutputSink output_sink) {
  const auto active_task =
      std::make_shared<ActiveTask>(task_id, std::move(job), SuspendableTimer(event_loop_));
  CHECK(tasks_.emplace(task_id, active_task).second, "task_id={} was started twice", task_id);
  if (const auto outcome = dispatch_task(active_task, task); !outcome) {
    asio::post(event_loop_, [this, active_task, message = outcome.error().message] {
      fail_task(active_task, TaskFailure::kLocal, message);
    });
  }
  if (active_task->worker) active_task->worker->get_output().begin_capture(std::move(output_sink));
}

Result<void> TaskRunner::dispatch_task(const TaskPointer& task, const pb::Task& description) {
  const pb::Problem& problem = task->job->problem();
  task->state_size_bytes = problem.state_size_bytes();
  for (const pb::Blob& input : description.inputs())
    task->state_size_bytes = std::max(task->state_size_bytes, input.size_bytes());
  RETURN_IF_ERROR(store_.check_free_space(task->state_size_bytes));
  for (const pb::Blob& input : description.inputs()) {
    const auto blob = store_.find_expected(input.digest());
    RETURN_IF_ERROR(blob);
    task->inputs.push_back(*blob);
  }
  pb::WorkerRequest request;
  *request.mutable_run_task()->mutable_task() = description;
  add_worker_inputs(store_, task->inputs, *request.mutable_run_task()->mutable_inputs());

  const auto problem_inputs = find_problem_inputs(store_, problem);
  RETURN_IF_ERROR(problem_inputs);
  task->inputs.insert(task->inputs.end(), problem_inputs->begin(), problem_inputs->end());
  const auto worker =
      pool_.acquire_worker(*task->job, /*first_request=*/nullptr, description.needs_new_process());
  RETURN_IF_ERROR(worker);
  task->worker = *worker;
  choose_output_path(*task, description);
  request.mutable_run_task()->set_output_path_prefix(task->output_path_prefix);
  if (description.needs_new_process()) {
    const double timeout_s = task->job->solve_timeout_s();
    request.mutable_run_task()->set_max_repetition_s(
        timeout_s > 0 ? kRepetitionTimeoutFraction * timeout_s : HUGE_VAL);
  }
  task->worker->send_request(request, std::bind_front(&TaskRunner::handle_response, this, task));

  const auto start_timeout = [weak_task = std::weak_ptr(task)](int slice_count) {
    const TaskPointer task = weak_task.lock();
    if (task == nullptr || task->has_ended || task->worker == nullptr) return;
    const double timeout_s = task->job->solve_timeout_s();
    task->worker->start_timeout(
        task->timer, timeout_s > 0 ? Seconds(timeout_s * slice_count) : Seconds::max(),
        fmt::format("computed for longer than solve_timeout_s={}", timeout_s));
  };
  task->worker->call_after_creation(std::bind_front(start_timeout, 1));
  // The split check adds launches to a command model's task, and each has its own timeout.
  if (problem.model().has_command()) task->worker->set_launch_handler(start_timeout);
  return {};
}

// Only the chain waits for every write, so the spare files are kept for it.
void TaskRunner::choose_output_path(ActiveTask& task, const pb::Task& description) {
  SpareFiles& spare_files = store_.get_spare_files();
  if (description.is_chain()) task.refill_pause = spare_files.pause_refill();
  task.output_path_prefix = description.is_chain() && has_full_state_output(description)
                                ? spare_files.take_path(task.job->problem().state_size_bytes())
                                : store_.make_temporary_path();
}

void TaskRunner::handle_response(const TaskPointer& task, Result<pb::WorkerResponse> response) {
  task->timer.cancel();
  if (task->worker) task->worker->get_output().end_capture();
  if (response && !is_valid_task_response(*response)) {
    response = make_error(ErrorCode::kModelFailure, "the model corrupted its worker's response");
  }
  if (!response) return diagnose_failure(task, response.error());
  task->result = response->result();
  for (const pb::Blob& output : task->result.outputs())
    task->state_size_bytes = std::max(task->state_size_bytes, output.size_bytes());
  commit_outputs(task, *response);
  charge_cost(task, *response);
}

void TaskRunner::commit_outputs(const TaskPointer& task, const pb::WorkerResponse& response) {
  ++task->pending_stage_count;
  asio::post(file_executors_.select_executor(task->state_size_bytes),
             [this, weak_task = std::weak_ptr(task), response,
              output_path_prefix = task->output_path_prefix] {
               auto outputs = commit_output_files(store_, output_path_prefix, response);
               asio::post(event_loop_, [this, weak_task, outputs = std::move(outputs)] {
                 if (const TaskPointer task = weak_task.lock()) {
                   task->outputs = outputs;
                   complete_stage(task);
                 }
               });
             });
}

// Only the computation counts toward the cost, so the service's own overhead stays visible. The
// worker pays the rest. The timer, which stops during suspensions, keeps a model with several
// threads or a suspended sleep from ending early.
void TaskRunner::charge_cost(const TaskPointer& task, const pb::WorkerResponse& response) {
  const Seconds cost(task->result.work() * task->job->step_cost_us() * 1e-6 * cost_scale_);
  const Seconds computation_time =
      std::min(Seconds(response.wall_time_s()), task->timer.get_elapsed_time());
  if (cost > computation_time) {
    ++task->pending_stage_count;
    task->timer.start(cost - computation_time, [this, weak_task = std::weak_ptr(task)] {
      complete_stage(weak_task.lock());
    });
  }
  if (cost.count() <= response.cpu_time_s()) return release_worker(*task);
  ++task->pending_stage_count;
  pb::WorkerRequest request;
  request.mutable_pay_cost()->set_cost_s(cost.count() - response.cpu_time_s());
  request.mutable_pay_cost()->set_must_spin(task->job->cost_mode() == pb::COST_MODE_SPIN);
  task->worker->send_request(request, [this, task](const Result<pb::WorkerResponse>& outcome) {
    if (!outcome) return fail_task(task, classify_error(outcome.error()), outcome.error().message);
    release_worker(*task);
    complete_stage(task);
  });
}

void TaskRunner::release_worker(ActiveTask& task) {
  pool_.release_worker(std::exchange(task.worker, nullptr));
}

void TaskRunner::complete_stage(const TaskPointer& task) {
  if (task->has_ended || --task->pending_stage_count > 0) return;
  std::vector<BlobHandle> outputs;
  for (const Result<BlobHandle>& output : task->outputs) {
    if (!output) return fail_task(task, TaskFailure::kLocal, output.error().message);
    outputs.push_back(*output);
  }
  if (!store_.publish(outputs)) {
    return fail_task(task, TaskFailure::kLocal, "an output was lost from the store");
  }
  end_task(*task);
  handlers_.handle_finished(task->task_id, task->result);
}

// A damaged input can also kill a worker, with SIGBUS, so every failure checks the inputs.
void TaskRunner::diagnose_failure(const TaskPointer& task, const Error& error) {
  if (error.code == ErrorCode::kIo || error.code == ErrorCode::kResourceExhausted) {
    store_.record_write_failure(task->state_size_bytes);
  }
  // Idle workers can share the cause, such as a damaged layer of the bundle.
  if (error.code == ErrorCode::kModelFailure || error.code == ErrorCode::kDataLoss)
    pool_.end_idle_workers(task->job->problem());
  if (task->worker) {
    task->worker->terminate();
    if (const BlobHandle& input = task->worker->get_provided_input()) task->inputs.push_back(input);
  }
  asio::post(file_executors_.select_executor(task->state_size_bytes),
             [this, weak_task = std::weak_ptr(task), error, inputs = task->inputs,
              output_path_prefix = task->output_path_prefix] {
               remove_output_files(output_path_prefix);
               if (weak_task.expired()) return;
               Error cause = error;
               for (const BlobHandle& input : inputs) {
                 if (const auto outcome = store_.verify(input); !outcome) cause = outcome.error();
               }
               asio::post(event_loop_, [this, weak_task, cause] {
                 if (const TaskPointer task = weak_task.lock()) {
                   fail_task(task, classify_error(cause), cause.message);
                 }
               });
             });
}

void TaskRunner::fail_task(const TaskPointer& task, TaskFailure failure,
                           const std::string& message) {
  if (end_task(*task)) handlers_.handle_failed(task->task_id, failure, message);
}

bool TaskRunner::end_task(ActiveTask& task) {
  if (std::exchange(task.has_ended, true)) return false;
  task.timer.cancel();
  if (task.worker) task.worker->get_output().end_capture();
  // The worker's response handler holds the task, so keeping the worker would form a cycle.
  if (task.worker) std::exchange(task.worker, nullptr)->terminate();
  tasks_.erase(task.task_id);
  return true;
}

void TaskRunner::suspend_task(TaskId task_id) {
  if (const auto entry = tasks_.find(task_id); entry != tasks_.end()) {
    entry->second->timer.suspend();
    if (entry->second->worker) entry->second->worker->suspend();
  }
}

void TaskRunner::resume_task(TaskId task_id) {
  if (const auto entry = tasks_.find(task_id); entry != tasks_.end()) {
    entry->second->timer.resume();
    if (entry->second->worker) entry->second->worker->resume();
  }
}

void TaskRunner::cancel_task(TaskId task_id) {
  if (const auto entry = tasks_.find(task_id); entry != tasks_.end()) {
    const TaskPointer task = entry->second;
    end_task(*task);
  }
}

}  // namespace parareal
