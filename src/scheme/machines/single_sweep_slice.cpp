#include "scheme/machines/single_sweep_slice.h"

#include <algorithm>
#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/machines/sweep_control.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

// A jump may use the remaining budget of this many slices or segments. Beyond that, a second fine
// solve costs less than the more accurate chain that the later segments would need.
constexpr double kMaxJumpSliceCount = 64;
constexpr double kMaxJumpSegmentCount = 8;

pb::SliceMessage make_window_message(int level_index, int window_end) {
  pb::SliceMessage message;
  message.set_level_index(level_index);
  message.set_window_end(window_end);
  return message;
}

}  // namespace

bool SingleSweepSlice::handle_iterate(const pb::SliceMessage& message, TaskContext& context) {
  const int level_index = message.level_index();
  if (level_index < 0 || level_index >= get_problem().scheme().single_sweep().levels_size())
    return true;
  if (!begins_segment()) {
    send_to_next_segment(message);
    return true;
  }
  if (get_iterate() && !coarse_) {
    send_to_next_segment(make_window_message(level_index, message.window_end()));
    return true;
  }
  if (!message.blobs().empty()) start_message_ = message;
  if (!start_message_ || get_slice_index() >= message.window_end()) return true;
  if (!get_iterate()) start_iterate(start_message_->blobs(0), /*jump=*/0, context);
  return advance_chain(level_index, message.window_end(), context);
}

bool SingleSweepSlice::handle_jump(const pb::SliceMessage& message, double jump,
                                   pb::WindowHistory& history) {
  const pb::Problem& problem = get_problem();
  const int slice_index = get_slice_index();
  pb::SweepControl& control = *history.mutable_sweep_control();
  if (start_message_)
    record_coarse_solve(problem, slice_index, start_message_->relative_cost(), control);
  if (!get_iterate()) {
    control.clear_miss_count();
    if (begins_segment())
      opening_level_index_ = open_window(problem, slice_index, message.error_bound(), control);
    return false;
  }
  const double max_share = std::min(
      1.0,
      std::max(kMaxJumpSliceCount / (problem.slice_count() - slice_index),
               kMaxJumpSegmentCount / count_segments(problem, slice_index, problem.slice_count())));
  const bool is_kept =
      jump <= max_share * (get_budget(problem, slice_index) - message.error_bound());
  control.set_miss_count(is_kept ? 0 : control.miss_count() + 1);
  if (!is_kept) record_miss(problem, control);
  if (!begins_segment()) return is_kept;
  record_measurement(problem, start_message_->level_index(), jump, start_message_->relative_cost(),
                     control);
  const double error_bound = message.error_bound() + (is_kept ? jump : 0);
  if (const std::optional<int> level_index =
          extend_window(problem, slice_index, error_bound, control)) {
    send_to_next_segment(make_window_message(*level_index, control.window_end()));
  }
  return is_kept;
}

std::optional<int> SingleSweepSlice::find_sequential_end(const pb::WindowHistory& history) const {
  const pb::SweepControl& control = history.sweep_control();
  if (!get_iterate()) {
    if (control.opening_index() <= get_slice_index()) return std::nullopt;
    return control.opening_index();
  }
  // As many slices are expected to miss as have missed in a row.
  return std::min(control.window_end(), get_slice_index() + std::max(1, control.miss_count()));
}

bool SingleSweepSlice::handle_frontier(const pb::SliceMessage& /*message*/,
                                       pb::WindowHistory& history, TaskContext& context) {
  return !opening_level_index_ ||
         advance_chain(*opening_level_index_, history.sweep_control().window_end(), context);
}

bool SingleSweepSlice::advance_chain(int level_index, int window_end, TaskContext& context) {
  if (!has_next_segment()) return true;
  const pb::Problem& problem = get_problem();
  const pb::Task task =
      make_segment_coarse_task(problem, get_slice_index(), get_iterate()->get_start_state(),
                               problem.scheme().single_sweep().levels(level_index).solver_index());
  // The last segment has no coarse solve.
  if (!coarse_)
    coarse_.emplace(
        task, std::min(window_end, get_segment(problem, problem.slice_count() - 1).begin_index));
  if (!coarse_->poll(context)) return false;
  if (const pb::Blob* output = coarse_->get_output()) {
    pb::SliceMessage message = make_window_message(level_index, window_end);
    *message.add_blobs() = *output;
    message.set_relative_cost(coarse_->get_work() /
                              static_cast<double>(get_task_steps(problem, task).step_count));
    send_iterate(std::move(message));
  }
  coarse_.reset();
  return true;
}

void SingleSweepSlice::send_to_next_segment(pb::SliceMessage message) {
  if (has_next_segment()) send_iterate(std::move(message));
}

void SingleSweepSlice::append_schedule_blobs(std::vector<pb::Blob>& blobs) const {
  if (start_message_ && !get_iterate()) blobs.push_back(start_message_->blobs(0));
}

}  // namespace parareal
