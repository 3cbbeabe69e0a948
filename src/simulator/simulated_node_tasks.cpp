// The workers of a SimulatedNode. Results come from the job's ReferenceRun.
#include "simulator/message_format.h"
#include "simulator/simulated_node.h"

namespace parareal::simulator {

Duration SimulatedNode::create_model(const pb::Job& job) {
  const Instant now = loop_.get_time();
  const auto entry =
      model_ready_times_.try_emplace(job.name(), now + get_model_costs(job).create_duration).first;
  return std::max(entry->second - now, Duration(0));
}

void SimulatedNode::prepare_model(const std::shared_ptr<const pb::Job>& job) {
  create_model(*job);
  if (context_.preparation_observer) context_.preparation_observer(index_);
}

void SimulatedNode::start_task(TaskId task_id, const std::string& run_id,
                               const std::shared_ptr<const pb::Job>& job, const pb::Task& task) {
  if (loop_.is_logging()) {
    loop_.log("{} starts task {} of run {}: {}", get_name(), task_id, run_id, format_message(task));
  }
  loop_.require(!processor_.has_task(task_id), "environment: {} reuses task_id={}", get_name(),
                task_id);
  if (!read_task_inputs(*job, task)) {
    return fail_task(task_id, TaskFailure::kLocal, "an input is missing or corrupt");
  }
  if (worker_defect_ == WorkerDefect::kCannotStart) {
    return fail_task(task_id, TaskFailure::kLocal, "cannot start a worker");
  }
  const pb::TaskResult* result =
      context_.references.has_reference(job->problem())
          ? context_.references.get_reference(job->problem()).find_task_result(task)
          : nullptr;
  if (!loop_.require(result != nullptr, "guarantee 4: {} starts a task of slice {} of run {} {}",
                     get_name(), task.slice_index(), run_id, "that has no reference result")) {
    return;
  }
  double work_s = result->work() * job->step_cost_us() * 1e-6 *
                  get_model_costs(*job).get_slice_factor(task.slice_index());
  context_.report_task_start({index_, run_id, task, work_s, task_id});
  for (const pb::Blob& output : result->outputs()) {
    work_s += output.size_bytes() * properties_.blob_byte_cost_s;
  }
  Random& random = loop_.get_random();
  // A worker can also hang in a task that counts no work.
  if (worker_defect_ == WorkerDefect::kHangs) work_s = std::max(work_s, 1e-3);
  work_s *= get_worker_slowdown();
  work_s += to_seconds(create_model(*job));
  if (draw_worker_death(task)) {
    return processor_.start_task(task_id, work_s * random.draw_fraction(), [=, this] {
      context_.checker.record_worker_death(run_id, index_);
      fail_task(task_id, TaskFailure::kWorkerDied, "the worker was killed");
    });
  }
  processor_.start_task(task_id, work_s, [=, this] { finish_task(task_id, *result); });
}

bool SimulatedNode::draw_worker_death(const pb::Task& task) {
  return loop_.get_random().draw_boolean(faults_.worker_death_probability) ||
         worker_defect_ == WorkerDefect::kDies ||
         (worker_defect_ == WorkerDefect::kOutOfMemory && task.kind() == pb::TASK_KIND_FINE);
}

double SimulatedNode::get_worker_slowdown() const {
  if (worker_defect_ == WorkerDefect::kHangs) return 1e7;
  return worker_defect_ == WorkerDefect::kSlow ? 30 : 1;
}

bool SimulatedNode::read_task_inputs(const pb::Job& job, const pb::Task& task) {
  bool is_intact = true;
  for (const pb::Blob& input : task.inputs()) is_intact &= read_blob(input.digest()) != nullptr;
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    is_intact &= read_blob(input.blob().digest()) != nullptr;
  }
  return is_intact;
}

void SimulatedNode::finish_task(TaskId task_id, const pb::TaskResult& result) {
  for (const pb::Blob& output : result.outputs()) {
    if (!disk_.write_blob(output)) {
      return fail_task(task_id, TaskFailure::kLocal, "the disk is full");
    }
  }
  post(draw_notification_delay(), [this, task_id, &result] {
    if (loop_.is_logging()) {
      loop_.log("{} finishes task {}: {}", get_name(), task_id, format_message(result));
    }
    node_->handle_task_finished(task_id, result);
  });
}

void SimulatedNode::fail_task(TaskId task_id, TaskFailure failure, const std::string& message) {
  loop_.log("{} fails task {}: {}", get_name(), task_id, message);
  post(draw_notification_delay(),
       [=, this] { node_->handle_task_failed(task_id, failure, message); });
}

void SimulatedNode::suspend_task(TaskId task_id) {
  loop_.log("{} suspends task {}", get_name(), task_id);
  processor_.set_task_suspended(task_id, true);
}

void SimulatedNode::resume_task(TaskId task_id) {
  loop_.log("{} resumes task {}", get_name(), task_id);
  processor_.set_task_suspended(task_id, false);
}

void SimulatedNode::cancel_task(TaskId task_id) {
  loop_.log("{} cancels task {}", get_name(), task_id);
  processor_.cancel_task(task_id);
}

}  // namespace parareal::simulator
