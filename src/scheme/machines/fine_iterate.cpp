#include "scheme/machines/fine_iterate.h"

#include <fmt/format.h>

#include <utility>

#include "scheme/problem/task.h"

namespace parareal {

FineIterate::FineIterate(const pb::Problem& problem, pb::Task fine_task,
                         std::shared_ptr<FineIterate> previous, double jump, TaskSequence sequence)
    : slice_index_(fine_task.slice_index()),
      growth_(get_growth_bound(problem, slice_index_)),
      start_state_(fine_task.inputs(0)),
      solve_(std::move(fine_task), sequence),
      previous_(std::move(previous)),
      previous_jump_(jump) {}

bool FineIterate::poll(TaskContext& context) {
  const bool is_previous_finished = !previous_ || previous_->poll(context);
  if (!solve_.poll(context) || !is_previous_finished) return false;
  if (previous_ && !test_growth_bound(context)) return false;
  previous_.reset();
  return true;
}

bool FineIterate::test_growth_bound(TaskContext& context) {
  contradiction_ = previous_->contradiction_;
  if (contradiction_ || get_output() == nullptr || previous_->get_output() == nullptr) return true;
  if (!output_distance_) {
    output_distance_.emplace(make_chain_task(pb::TASK_KIND_DISTANCE, slice_index_,
                                             {*get_output(), *previous_->get_output()}));
  }
  if (!output_distance_->poll(context)) return false;
  if (contradicts_growth_bound(growth_, previous_jump_, output_distance_->get_scalar())) {
    contradiction_ = fmt::format(
        "slice_index={}: two start states that differ by {:.6g} gave outputs that differ by "
        "{:.6g}, which contradicts the model's lipschitz_bound={} and rounding_bound={}",
        slice_index_, previous_jump_, output_distance_->get_scalar(), growth_.lipschitz_bound,
        growth_.rounding_bound);
  }
  return true;
}

std::optional<double> FineIterate::measure_jump(const pb::Blob& state, TaskContext& context) {
  if (state.digest() == start_state_.digest()) return 0;
  if (!start_distance_ || state.digest() != measured_digest_) {
    measured_digest_ = state.digest();
    start_distance_.emplace(
        make_chain_task(pb::TASK_KIND_DISTANCE, slice_index_, {start_state_, state}));
  }
  if (!start_distance_->poll(context)) return std::nullopt;
  return compute_jump(start_distance_->get_scalar());
}

void FineIterate::append_live_blobs(std::vector<pb::Blob>& blobs) const {
  blobs.push_back(start_state_);
  solve_.append_live_blobs(blobs);
  if (previous_) previous_->solve_.append_live_blobs(blobs);
  if (previous_ && previous_->previous_) previous_->previous_->append_live_blobs(blobs);
}

}  // namespace parareal
