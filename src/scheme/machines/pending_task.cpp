#include "scheme/machines/pending_task.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace parareal {

void WorkLog::add_result(const pb::Task& task, const pb::TaskResult& result) {
  // Floating-point addition is not associative, so the terms are kept sorted.
  task_works_.insert(std::ranges::upper_bound(task_works_, result.work()), result.work());
  if (task.kind() == pb::TASK_KIND_FINE) ++fine_solve_count_;
}

double WorkLog::compute_total_work() const {
  return std::accumulate(task_works_.begin(), task_works_.end(), 0.0);
}

const pb::TaskResult* PendingTask::request_result(TaskSource& source) const {
  if (const int* end_index = std::get_if<int>(&sequence_))
    return source.request_sweep_task(task_, *end_index);
  if (const Segment* segment = std::get_if<Segment>(&sequence_))
    return source.request_segment_task(task_, segment->begin_index, segment->end_index);
  return source.request_task(task_);
}

bool PendingTask::poll(TaskContext& context) {
  if (result_) return true;
  const pb::TaskResult* result = request_result(context.source);
  if (result == nullptr) return false;
  result_ = *result;
  context.work_log.add_result(task_, *result);
  return true;
}

const pb::Blob* PendingTask::get_output(int output_index) const {
  if (!result_ || output_index >= result_->outputs_size()) return nullptr;
  return &result_->outputs(output_index);
}

double PendingTask::get_scalar(int scalar_index) const {
  return result_ && result_->scalars_size() > scalar_index ? result_->scalars(scalar_index)
                                                           : std::nan("");
}

std::string PendingTask::get_failure() const { return result_ ? result_->failure() : ""; }

void PendingTask::append_live_blobs(std::vector<pb::Blob>& blobs) const {
  const auto& live_blobs = result_ ? result_->outputs() : task_.inputs();
  blobs.insert(blobs.end(), live_blobs.begin(), live_blobs.end());
}

}  // namespace parareal
