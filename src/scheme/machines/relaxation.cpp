#include "scheme/machines/relaxation.h"

#include <utility>

#include "scheme/problem/task.h"

namespace parareal {

bool Relaxation::relax(const pb::Blob& start_state, TaskContext& context) {
  if (!prepare_reference(context)) return false;
  if (!coarse_) coarse_.emplace(make_coarse_task(start_state));
  if (!coarse_->poll(context)) return false;
  const pb::Blob* output = coarse_->get_output();
  if (output != nullptr && reference_ && reference_->coarse.get_output() != nullptr) {
    if (!correction_) {
      correction_.emplace(
          make_chain_task(pb::TASK_KIND_CORRECTION, slice_index_,
                          {reference_->output, *output, *reference_->coarse.get_output()}));
    }
    if (!correction_->poll(context)) return false;
    output = correction_->get_output();
  }
  if (output != nullptr && !poll_reduced_defect(start_state, *output, context)) return false;
  if (output != nullptr && estimate_) {
    if (!change_) {
      change_.emplace(
          make_chain_task(pb::TASK_KIND_DISTANCE, slice_index_, {*output, estimate_->output}));
    }
    if (!change_->poll(context)) return false;
    changes_.push_back(change_->get_scalar());
  }
  previous_coarse_ = coarse_;
  previous_start_digest_ = start_state.digest();
  finish_update(output);
  return true;
}

bool Relaxation::prepare_reference(TaskContext& context) {
  return !reference_ || reference_->coarse.poll(context);
}

bool Relaxation::set_reference(const pb::Blob& start_state, const pb::Blob* output,
                               TaskContext& context) {
  if (output == nullptr) return true;
  if (!poll_reduced_defect(start_state, *output, context)) return false;
  const bool is_relaxed = previous_coarse_ && previous_start_digest_ == start_state.digest();
  reference_ = {*output,
                is_relaxed ? *previous_coarse_ : PendingTask(make_coarse_task(start_state))};
  previous_coarse_.reset();
  changes_.clear();
  finish_update(output);
  return true;
}

pb::Task Relaxation::make_coarse_task(const pb::Blob& start_state) const {
  return make_chain_task(pb::TASK_KIND_COARSE, slice_index_, {start_state},
                         scheme_.latency().relaxation_solver_index());
}

bool Relaxation::poll_reduced_defect(const pb::Blob& start_state, const pb::Blob& output,
                                     TaskContext& context) {
  if (!reduced_defect_) {
    reduced_defect_.emplace(make_chain_task(pb::TASK_KIND_REDUCED_DEFECT, slice_index_,
                                            {start_state, output},
                                            scheme_.latency().reduced_solver_index()));
  }
  return reduced_defect_->poll(context);
}

void Relaxation::finish_update(const pb::Blob* output) {
  estimate_.reset();
  if (output != nullptr && reduced_defect_->get_output() != nullptr) {
    estimate_ = {*output, *reduced_defect_->get_output()};
  }
  for (auto* task : {&coarse_, &correction_, &reduced_defect_, &change_}) task->reset();
}

void Relaxation::append_live_blobs(std::vector<pb::Blob>& blobs) const {
  if (estimate_) blobs.insert(blobs.end(), {estimate_->output, estimate_->reduced_defect});
  if (reference_) {
    blobs.push_back(reference_->output);
    reference_->coarse.append_live_blobs(blobs);
  }
  for (const auto* task : {&previous_coarse_, &coarse_, &correction_, &reduced_defect_}) {
    if (*task) (*task)->append_live_blobs(blobs);
  }
}

}  // namespace parareal
