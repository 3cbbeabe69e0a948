#include "scheme/machines/secant_slice.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>
#include <utility>

#include "scheme/machines/reuse.h"
#include "scheme/machines/window.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

// After a solve that the estimate has demanded, the map serves at most this many segments before a
// solve tests it. Each test multiplies that number by the same factor.
constexpr int kTestIntervalFactor = 4;
// Once a sweep has waited for its solves for this share of the serial time, a further sweep ends
// the run sooner than an accurate map. The map then only has to keep the iteration converging.
constexpr double kMaxSweepCost = 0.07;
constexpr double kConvergentRelativeError = 0.02;

const pb::Blob* find_blob(const std::optional<pb::Blob>& blob) { return blob ? &*blob : nullptr; }

// Decides whether the map in `step` replaces G, and updates the schedule of its tests.
bool choose_prediction(const pb::SecantParameters& parameters, SecantStep& step, double change,
                       double residual_norm, int later_segment_count) {
  if (change == 0) return true;
  pb::SecantStep& fields = step.get_mutable_fields();
  const double relative_error =
      std::max(parameters.relative_error(),
               step.header.relative_cost() > kMaxSweepCost ? kConvergentRelativeError : 0);
  const bool is_accurate =
      !step.pairs.empty() && fields.error_factor() * residual_norm <=
                                 std::max(parameters.absolute_error(), relative_error * change);
  // Near the run's end, a test delays it and protects few segments.
  if (is_accurate &&
      (fields.prediction_credit() > 0 || later_segment_count < fields.test_interval())) {
    fields.set_prediction_credit(std::max(fields.prediction_credit() - 1, 0));
    return true;
  }
  fields.set_test_interval(kTestIntervalFactor * (is_accurate ? fields.test_interval() : 1));
  fields.set_prediction_credit(fields.test_interval());
  return false;
}

}  // namespace

bool SecantSlice::handle_iterate(const pb::SliceMessage& message, TaskContext& context) {
  if (steps_.empty()) {
    SecantStep step = decode_secant_step(message);
    if (!begins_segment()) {
      steps_.push_back(std::move(step));
    } else if (!step.state) {
      return true;
    } else if (step.get_kind() == pb::SECANT_STEP_KIND_GUESS) {
      plan_guess(std::move(step));
    } else if (!plan_start(message, context)) {
      return false;
    }
  }
  return execute_steps(context);
}

// A jump inside the segment would use budget without reducing the jump after it.
bool SecantSlice::handle_jump(const pb::SliceMessage& /*message*/, double jump,
                              pb::WindowHistory& /*history*/) {
  return begins_segment() || jump == 0;
}

bool SecantSlice::handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                                  TaskContext& context) {
  if (!begins_segment()) return true;
  const Window window = choose_window(get_problem(), get_slice_index(), message.window_history());
  history = window.history;
  if (steps_.empty()) {
    SecantStep step{{}, message.blobs(0), {}, {}};
    step.header.set_window_end(window.end);
    step.header.set_error_bound(message.error_bound());
    if (!visit_ && reaches_next_segment(step))
      steps_.emplace_back(step).get_mutable_fields().set_kind(pb::SECANT_STEP_KIND_GUESS);
    if (!plan_correction(std::move(step), context)) return false;
  }
  return execute_steps(context);
}

void SecantSlice::plan_guess(SecantStep step) {
  if (!reaches_next_segment(step)) return;
  steps_.push_back(step);
  if (visit_) return;
  visit_ = {*step.state, std::nullopt, /*has_coarse_solve=*/true};
  plan_coarse_solve(pb::SECANT_STEP_KIND_GUESS_SOLVE, *step.state, step.header.window_end());
}

bool SecantSlice::plan_start(const pb::SliceMessage& message, TaskContext& context) {
  SecantStep step = decode_secant_step(message);
  if (!has_started_iterate_) {
    const std::optional<double> jump = measure_jump(*step.state, context);
    if (!jump) return false;
    if (get_iterate() && can_reuse(get_problem(), get_slice_index(), message, *jump)) {
      if (!wait_for_iterate(*get_iterate(), context)) return false;
      if (get_iterate()->get_output() != nullptr) {
        step.header.set_error_bound(
            project_error_bound(get_problem(), get_slice_index(), message, *jump));
        step.state.reset();
        step.get_mutable_fields().set_kind(pb::SECANT_STEP_KIND_REUSE);
        step.get_mutable_fields().set_fine_index(fine_visit_count_ - 1);
        if (reaches_next_segment(step)) steps_.push_back(std::move(step));
        return true;
      }
    }
    start_iterate(*step.state, *jump, context);
    has_started_iterate_ = true;
  }
  if (!plan_correction(std::move(step), context)) return false;
  has_started_iterate_ = false;
  return true;
}

bool SecantSlice::plan_correction(SecantStep step, TaskContext& context) {
  const pb::SecantParameters& parameters = get_problem().scheme().secant();
  const int later_segment_count =
      count_segments(get_problem(), get_segment_end(), get_problem().slice_count());
  Visit visit{*step.state, fine_visit_count_};
  if (reaches_next_segment(step)) {
    // An earlier sweep's larger map replaces this sweep's, and must first pass a fit.
    if (largest_map_.size() > step.pairs.size()) {
      step.pairs = largest_map_;
      step.get_mutable_fields().set_error_factor(std::numeric_limits<double>::infinity());
    }
    largest_map_ = step.pairs;
    if (visit_) {
      if (!sketch_) {
        sketch_.emplace(
            make_map_task(pb::TASK_KIND_SKETCH, {*step.state, visit_->start_state}, step.pairs));
      }
      if (!sketch_->poll(context)) return false;
      if (const pb::Blob* sketch = sketch_->get_output()) step.sketch = *sketch;
      if (visit_->fine_index) step.get_mutable_fields().set_fine_index(*visit_->fine_index);
    }
    if (step.sketch &&
        choose_prediction(parameters, step, /*change=*/sketch_->get_scalar(0),
                          /*residual_norm=*/sketch_->get_scalar(1), later_segment_count)) {
      step.state.reset();
      step.get_mutable_fields().set_kind(pb::SECANT_STEP_KIND_PREDICTION);
    } else {
      if (visit_ && !visit_->has_coarse_solve) {
        plan_coarse_solve(pb::SECANT_STEP_KIND_PREVIOUS_SOLVE, visit_->start_state,
                          step.header.window_end());
      }
      if (std::ssize(step.pairs) >= parameters.max_pair_count()) step.pairs.clear();
      visit.has_coarse_solve = true;
      step.get_mutable_fields().set_kind(pb::SECANT_STEP_KIND_SOLVE);
    }
    steps_.push_back(std::move(step));
    sketch_.reset();
  }
  visit_ = std::move(visit);
  ++fine_visit_count_;
  return true;
}

void SecantSlice::plan_coarse_solve(pb::SecantStepKind kind, const pb::Blob& state,
                                    int window_end) {
  SecantStep& step = steps_.emplace_back();
  step.header.set_window_end(window_end);
  step.get_mutable_fields().set_kind(kind);
  step.state = state;
}

bool SecantSlice::execute_steps(TaskContext& context) {
  for (; !steps_.empty(); steps_.pop_front()) {
    if (!execute_step(steps_.front(), context)) return false;
    coarse_.reset();
    correction_.reset();
    fit_.reset();
  }
  return true;
}

bool SecantSlice::execute_step(SecantStep step, TaskContext& context) {
  const bool is_guess = step.get_kind() == pb::SECANT_STEP_KIND_GUESS;
  if (step.state && !is_guess) {
    if (!coarse_) {
      pb::Task task = make_chain_task(pb::TASK_KIND_COARSE, get_slice_index(), {*step.state},
                                      get_problem().scheme().coarse_solver_index());
      task.set_is_chain(step.get_kind() != pb::SECANT_STEP_KIND_GUESS_SOLVE);
      coarse_.emplace(std::move(task));
    }
    if (!coarse_->poll(context)) return false;
    step.set_state(coarse_->get_output());
    step.header.set_relative_cost(step.header.relative_cost() +
                                  coarse_->get_work() /
                                      static_cast<double>(get_problem().step_count()));
  }
  if (ends_segment() && !is_guess) {
    if (step.get_kind() == pb::SECANT_STEP_KIND_GUESS_SOLVE ||
        step.get_kind() == pb::SECANT_STEP_KIND_PREVIOUS_SOLVE) {
      previous_coarse_output_ = step.state;
      return true;
    }
    if (!finish_segment(step, context)) return false;
    // A failed value ends the sweep.
    if (!step.state) return true;
  }
  if (has_successor()) send_iterate(encode_secant_step(step));
  return true;
}

bool SecantSlice::finish_segment(SecantStep& step, TaskContext& context) {
  const pb::Blob* output = find_blob(previous_coarse_output_);
  if (step.get_fields().has_fine_index()) {
    first_live_fine_index_ = step.get_fields().fine_index();
    if (!wait_for_iterate_outputs(first_live_fine_index_ + size_t{1}, context)) return false;
    const pb::SliceMessage& fine = get_iterate_outputs()[first_live_fine_index_];
    output = fine.blobs().empty() ? nullptr : &fine.blobs(0);
  }
  const bool is_reused = step.get_kind() == pb::SECANT_STEP_KIND_REUSE;
  if (is_reused) {
    step.set_state(output);
  } else {
    const std::optional<pb::Blob> coarse_output = step.state;
    if (!correct_output(output, step, context)) return false;
    previous_coarse_output_ = coarse_output;
  }
  step.header.set_is_reused(is_reused);
  step.get_mutable_fields().clear_kind();
  step.get_mutable_fields().clear_fine_index();
  step.sketch.reset();
  return true;
}

bool SecantSlice::correct_output(const pb::Blob* output, SecantStep& step, TaskContext& context) {
  if (step.get_kind() == pb::SECANT_STEP_KIND_PREDICTION) {
    if (!correction_ && step.sketch && output != nullptr) {
      correction_.emplace(
          make_map_task(pb::TASK_KIND_SECANT_STEP, {*step.sketch, *output}, step.pairs));
    }
  } else if (!fit_ && step.state && step.sketch && previous_coarse_output_) {
    fit_.emplace(make_map_task(pb::TASK_KIND_SECANT_FIT,
                               {*step.sketch, *step.state, *previous_coarse_output_}, step.pairs));
    if (step.get_fields().has_fine_index() && output != nullptr) {
      correction_.emplace(make_chain_task(pb::TASK_KIND_CORRECTION, get_slice_index(),
                                          {*output, *step.state, *previous_coarse_output_}));
    }
  }
  const bool is_fitted = !fit_ || fit_->poll(context);
  if ((correction_ && !correction_->poll(context)) || !is_fitted) return false;
  if (correction_) step.set_state(correction_->get_output());
  if (!fit_) return true;
  // A failed fit gives NaN, so the next segment solves G too.
  step.get_mutable_fields().set_error_factor(fit_->get_scalar());
  if (const pb::Blob* pair = fit_->get_output()) step.pairs.push_back(*pair);
  return true;
}

pb::Task SecantSlice::make_map_task(pb::TaskKind kind, std::initializer_list<pb::Blob> inputs,
                                    const std::vector<pb::Blob>& pairs) const {
  pb::Task task = make_chain_task(kind, get_slice_index(), inputs);
  task.mutable_inputs()->Add(pairs.begin(), pairs.end());
  return task;
}

void SecantSlice::append_schedule_blobs(std::vector<pb::Blob>& blobs) const {
  if (visit_) blobs.push_back(visit_->start_state);
  blobs.insert(blobs.end(), largest_map_.begin(), largest_map_.end());
  if (previous_coarse_output_) blobs.push_back(*previous_coarse_output_);
  for (const SecantStep& step : steps_)
    std::ranges::copy(encode_secant_step(step).blobs(), std::back_inserter(blobs));
  for (const std::optional<PendingTask>* task : {&sketch_, &coarse_, &correction_, &fit_}) {
    if (*task) (*task)->append_live_blobs(blobs);
  }
  if (!ends_segment()) return;
  for (const pb::SliceMessage& output :
       get_iterate_outputs() | std::views::drop(first_live_fine_index_)) {
    if (!output.blobs().empty()) blobs.push_back(output.blobs(0));
  }
}

}  // namespace parareal
